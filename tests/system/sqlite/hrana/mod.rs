//! The Hrana protocol on real clusters with two query nodes.

mod aborts;
mod bad_input;
mod batons;
mod branch_changes;
mod client_comparison;
mod consecutive_writes;
mod contended_writes;
mod control_statements;
mod cursors;
mod cut_link;
mod deferred_transactions;
mod equivalence;
mod fixture;
mod forwarded_replies;
mod isolation;
mod overload;
mod pipelines;
mod pooled_connections;
mod refused_requests;
mod session_urls;
mod shutdown;
mod socket;
mod stock_clients;
mod terminations;
mod tokens;
mod websockets;
