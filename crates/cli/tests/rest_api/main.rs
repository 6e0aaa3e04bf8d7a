//! The REST API and the client commands, on real clusters with two query nodes.

mod branches;
mod client_commands;
mod fixture;
mod fork_points;
mod malformed_requests;
mod preconditions;
mod quotas;
mod restore;
mod tenants;
mod tokens;
