//! The REST API and the client commands, on real clusters with two query nodes.

mod branches;
mod client_commands;
mod fixture;
mod fork_points;
mod idempotency;
mod malformed_requests;
mod nested_names;
mod preconditions;
mod quotas;
mod restore;
mod tenant_moves;
mod tenants;
mod tokens;
mod usage_export;
