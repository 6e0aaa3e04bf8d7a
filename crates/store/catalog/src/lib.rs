//! The catalog: the replicated state machine of one log partition.
//!
//! Invariants:
//! - It is deterministic and performs no I/O. Time enters only with the entries.
//! - A rejected record changes no tenant.
//! - A clone costs O(1) and is isolated from later changes, so a snapshot never stalls the log.
//! - A [`RetentionSnapshot`](pagefork_protocol::retention::RetentionSnapshot) contains every position
//!   that any later record or lookup accepts.

mod access;
mod backup_restore;
mod branches;
mod bulk_purge;
mod catalog;
mod command;
mod commits;
mod deadlines;
mod head_index;
mod history;
mod idempotency;
mod invariants;
mod lookups;
mod migrations;
mod name_history;
mod nested_names;
mod optional_id;
mod outages;
mod ownership;
mod packed_map;
mod packed_timelines;
mod pins;
mod placement;
mod preconditions;
mod quotas;
mod recovery;
mod recovery_stages;
mod recovery_tail;
mod release_archive;
mod replaced_timelines;
mod restorable_index;
mod retention;
mod retention_updates;
mod rules;
mod segments;
mod sessions;
mod stages;
mod storage_account;
mod tenant;
mod time_index;
mod timelines;
mod token_rotation;
mod ttl;
mod written_pages;

pub use catalog::Catalog;
pub use command::{
    Command, Effects, LegacyRecordCommand, PartitionSettings, PlacementChange, RecordCommand,
    StorageNode, TrimPoint,
};
pub use migrations::FORMAT_VERSION;
pub use placement::PlannedChange;
pub use quotas::UsageUpdate;
pub use rules::RulesVersion;
pub use segments::Segment;
pub use tenant::Tenant;
