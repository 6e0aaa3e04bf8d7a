//! The log node.
