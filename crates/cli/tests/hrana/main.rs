//! The Hrana protocol on real clusters with two query nodes.

mod bad_input;
mod batons;
mod consecutive_writes;
mod cursors;
mod fixture;
mod isolation;
mod pipelines;
mod socket;
mod stock_clients;
mod websockets;
