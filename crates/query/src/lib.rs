//! The query node and its REST API.
