//! The REST API, access control and the client commands, on real clusters.

mod access;
mod operations;
mod rest_api;
