//! The controller node.
