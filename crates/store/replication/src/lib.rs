//! Raft groups on a shared write-ahead log (WAL).
//!
//! A [`ReplicationHost`] owns a node's WAL and runs one *replica* of each [`Group`] that is opened on
//! it. Consensus is `openraft`. Members are addresses, while a replica's Raft ID belongs to one
//! incarnation of its data.
//!
//! Invariants:
//! - A proposal is acknowledged only after a majority has synced it and this node has applied it.
//! - A replica that may have forgotten a vote or an entry takes no part in Raft until its peers have
//!   shown what it can have promised (`admission`), or it has a new ID (`convergence`).
//! - A replica's data is deleted only on the word of a leader of its own history that has just confirmed its quorum.

mod admission;
mod background_io;
mod compaction;
mod config;
mod convergence;
mod disk_space;
mod erasure;
mod fence;
mod forced_recovery;
mod generations;
mod group;
mod group_state;
mod group_status;
mod handlers;
mod history;
mod host;
mod identity;
mod link_latency;
mod log_store;
mod low_space_peers;
mod messages;
mod node;
mod open_groups;
mod peer_clocks;
mod peer_latency;
mod proposals;
mod quorum_time;
mod raft_runtime;
mod raft_types;
mod reachability;
mod reads;
mod replica;
mod scrubbing;
mod slow_leader;
mod slow_period;
mod snapshot_reserve;
mod snapshot_store;
mod state_machine;
mod supervisor;
mod wal;

pub use config::ReplicationConfig;
pub use group::Group;
pub use group_state::RequiredPeers;
pub use host::ReplicationHost;
pub use proposals::MAX_COMMAND_BYTES;
pub use state_machine::StateMachine;
