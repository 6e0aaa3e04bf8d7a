//! The catalog: the replicated state machine of one log partition.
//!
//! Invariants:
//! - It is deterministic and performs no I/O. Time enters only with the entries.
//! - A rejected record changes no tenant.
//! - A clone costs O(1) and is isolated from later changes, so a snapshot never stalls the log.
//! - A [`RetentionSnapshot`](pagefork_protocol::retention::RetentionSnapshot) contains every position
//!   that any later record or lookup accepts.
//!
//! A [`Command`] enters at [`Catalog::apply_command`]. `records` passes a tenant's record to one of these modules:
//!
//! | Module | Purpose |
//! |---|---|
//! | `branches` | The timeline tree, and the names, TTLs and deletion of branches |
//! | `commits` | Commits, the stages of large ones, and the owner that may write a branch |
//! | `retention` | The positions that stay readable: the retention window, leases and pins |
//! | `placement` | Segments, their replicas and their backlogs |
//! | `quotas` | The limits on branches and storage |
//! | `recovery` | Forced recovery, and the restore from a backup |
//!
//! `moves` transfers a tenant to the catalog of another partition.
//! `rules` and `migrations` keep the logs and snapshots of earlier releases valid.

mod access;
mod branches;
mod catalog;
mod command;
mod commits;
mod deadlines;
mod idempotency;
mod instance_settings;
mod invariants;
mod lookups;
mod metering;
mod migrations;
mod moves;
mod placement;
mod quotas;
mod records;
mod recovery;
mod retention;
mod rules;
mod sessions;
mod tenant;
mod token_list;
mod tokens;

pub use catalog::Catalog;
pub use command::{
    Command, Effects, LegacyRecordCommand, MoveStep, PartitionSettings, PlacementChange,
    RecordCommand, StorageNode, TrimPoint, UsageUpdate,
};
pub use migrations::FORMAT_VERSION;
pub use moves::state::IncomingCopy;
pub use placement::{PlannedChange, segment::Segment};
pub use rules::RulesVersion;
pub use tenant::Tenant;
pub use tokens::TokenSnapshot;
