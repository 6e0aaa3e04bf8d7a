//! Requests and responses between nodes, multiplexed over one connection per peer.
//!
//! The frames that accumulate while a write is in progress leave in one system call, so callers send
//! one request per operation and need no batching of their own.

mod client;
mod counters;
mod frame;
mod handshake;
mod handshake_queue;
mod join_secret;
mod outcome;
mod relayed_address;
mod self_wake;
mod server;
mod tls;

pub use client::RpcClient;
pub use counters::{ALLOCATION_COUNT, GetProcessCounters, ProcessCounters};
pub use frame::MAX_FRAME_BYTES;
pub use handshake_queue::HandshakeQueue;
pub use join_secret::JoinSecret;
pub use outcome::{Attempts, Outcome};
pub use relayed_address::{RELAY_HEADER_PREFIX, format_relayed_address, split_relayed_address};
pub use self_wake::absorb_self_wakes;
pub use server::Router;
pub use tls::TlsNetwork;
