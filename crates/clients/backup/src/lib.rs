//! Incremental backups of a cluster, to object storage or a directory, and their restore.
//!
//! Invariants:
//! - An object never changes. A backup exists from the moment its root is written, which is last.
//! - A page version is identified by its tenant, page number and LSN, and is stored once. A rollback of the
//!   log reuses LSNs, so a backup builds only on one whose pin the log contains.
//! - Each object is checked when it is read, and each page against its writer's checksum.
//! - A verification and a restore compare each live head and fork point with a digest that the source's storage
//!   nodes computed.
//! - A new backup shares only objects that exist in full length, and that were written or verified within its
//!   verification interval.
//! - A backup expires only if a newer, intact one continues the history of each of its tenants, or shows
//!   that a user deleted the tenant.
//! - A follower extends a backup with points. No rollback or forced recovery lies between two points of one backup.

mod archive;
mod blocks;
mod cluster;
mod create;
mod delete;
mod digests;
mod encryption;
mod erase;
mod erasures;
mod expiry;
mod follow;
mod format;
mod job;
mod listing;
mod lock;
mod object_sizes;
mod omitted_tenants;
mod pass;
mod pin;
mod previous;
mod repository;
mod restore;
mod restore_markers;
mod restore_receipts;
mod revocations;
mod segment_backup;
mod segment_plan;
mod segment_verification;
mod selection;
mod staged_files;
mod tenant_backup;
mod tenant_restore;
mod tokens;
mod tree;
mod upload;
mod verify;
mod version_listing;

use std::sync::{
    Mutex,
    atomic::{AtomicU64, Ordering},
};

use anyhow::Result;
pub use create::{CreateOptions, CreateReport, TenantFailure, create_backup};
pub use delete::{DeleteReport, delete_backups};
pub use encryption::EncryptionKey;
pub use erase::{EraseReport, ErasedTenants, erase_tenants, find_tenants_to_erase};
pub use expiry::{ExpiredBackups, list_expired_backups};
pub use follow::{FollowEvent, FollowOptions, follow_cluster};
pub use listing::{BackupSummary, BackupTenant};
pub use repository::{Repository, open_location};
pub use restore::{RestoreOptions, RestoreReport, restore_backup};
pub use selection::BackupSelector;
use tokio_util::task::AbortOnDropHandle;
pub use verify::{VerifyReport, verify_backup};

#[derive(Default)]
pub struct Counter(AtomicU64);

impl Counter {
    fn add_value(&self, value: usize) {
        self.0.fetch_add(value as u64, Ordering::Relaxed);
    }

    pub fn get_value(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

#[derive(Default)]
pub struct MessageList(Mutex<Vec<String>>);

impl MessageList {
    fn add_message(&self, message: String) {
        self.0.lock().expect("no holder panics").push(message);
    }

    pub fn take_messages(&self) -> Vec<String> {
        std::mem::take(&mut self.0.lock().expect("no holder panics"))
    }
}

/// Starts `future` at once, on any thread. Dropping the result cancels it.
fn spawn_task<T: Send + 'static>(
    future: impl Future<Output = Result<T>> + Send + 'static,
) -> impl Future<Output = Result<T>> + Send {
    let task = AbortOnDropHandle::new(tokio::spawn(future));
    async move { task.await? }
}

/// Rounds down to a second.
fn convert_time(time: pagefork_types::Timestamp) -> jiff::Timestamp {
    jiff::Timestamp::from_second((time.0 / 1_000_000) as i64).unwrap_or(jiff::Timestamp::MAX)
}
