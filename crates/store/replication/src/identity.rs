//! The file `group-<ID>` that names a group's replica on this node, and says how far it is trusted.
//!
//! Format: an [`Identity`] in a metadata file, version 2. The WAL's records and the snapshot belong to
//! a replica ID, so replacing the identity discards them atomically.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use pagefork_platform::{Environment, FileSystem, MetadataFormat};
use pagefork_types::{ErrorCode, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    background_io::{DISK_RETRY_DELAY, scrub_metadata_file},
    node::Node,
    raft_types::{LogId, Membership, ReplicaId},
    wal::is_corrupt,
};

const IDENTITY_PREFIX: &str = "group-";
const IDENTITY_FORMAT: MetadataFormat = MetadataFormat { magic: *b"PFGROUPI", version: 2 };
const LEGACY_IDENTITY_FORMAT: MetadataFormat = MetadataFormat { version: 1, ..IDENTITY_FORMAT };
/// The history of every group that was founded with version 1 of the file.
const LEGACY_HISTORY_ID: u64 = 0;

/// How a replica came to be part of its group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Origin {
    /// This disk has never held the group.
    Unassigned,
    /// The replica is one of this initial membership.
    Founder(Membership),
    /// A leader created the replica to add it as a learner.
    Learner,
    /// This disk held the group, and dropped it after its removal.
    Removed,
}

impl Origin {
    pub fn has_data(&self) -> bool {
        matches!(self, Self::Founder(_) | Self::Learner)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub replica_id: ReplicaId,
    pub origin: Origin,
    /// The latest `StateMachine::FORMAT_VERSION` that opened the replica, unless the previous file was corrupt.
    pub format_version: Option<u32>,
    /// The WAL's boot token when the replica was last known to have forgotten nothing.
    pub verified_boot_token: u64,
    /// The replica is known to have lost synced data.
    pub is_stale: bool,
    /// The random ID of the group's founding. Absent while unassigned, and after a corrupt file.
    pub history_id: Option<u64>,
    /// The committed membership on whose evidence this disk erased its previous replica.
    pub tombstone: Option<LogId>,
}

impl Identity {
    pub fn new(node: &Node, origin: Origin, format_version: u32) -> Self {
        Self {
            replica_id: node.environment.random.generate_u64(),
            origin,
            format_version: Some(format_version),
            verified_boot_token: node.wal.boot_token,
            is_stale: false,
            history_id: None,
            tombstone: None,
        }
    }

    pub fn has_data(&self) -> bool {
        self.origin.has_data()
    }

    /// Blocks.
    pub fn write_file(
        &self,
        file_system: &dyn FileSystem,
        directory: &Path,
        group_id: u32,
    ) -> Result<()> {
        IDENTITY_FORMAT.write_file(file_system, &get_identity_path(directory, group_id), self)
    }

    /// Also succeeds on a full disk, because the node cannot start without it. Blocks.
    pub fn write_upgraded_file(
        &self,
        file_system: &dyn FileSystem,
        directory: &Path,
        group_id: u32,
    ) -> Result<()> {
        IDENTITY_FORMAT.replace_small_file(
            file_system,
            &get_identity_path(directory, group_id),
            self,
        )
    }
}

fn get_identity_path(directory: &Path, group_id: u32) -> PathBuf {
    directory.join(format!("{IDENTITY_PREFIX}{group_id}"))
}

/// Reads either version of the file. Blocks.
fn read_identity(file_system: &dyn FileSystem, path: &Path) -> Result<Option<Identity>> {
    let fields = match LEGACY_IDENTITY_FORMAT.read_file(file_system, path) {
        Err(error) if error.code == ErrorCode::InvalidArgument => {
            return IDENTITY_FORMAT.read_file(file_system, path);
        }
        result => result?,
    };
    Ok(fields.map(|(replica_id, origin, format_version, verified_boot_token, is_stale)| Identity {
        history_id: (origin != Origin::Unassigned).then_some(LEGACY_HISTORY_ID),
        tombstone: None,
        replica_id,
        origin,
        format_version,
        verified_boot_token,
        is_stale,
    }))
}

/// Returns the identities by group ID. A corrupt file yields a stale replica without data. Blocks.
pub(crate) fn read_identities(
    environment: &Environment,
    directory: &Path,
) -> Result<BTreeMap<u32, Identity>> {
    let file_system = &*environment.file_system;
    let mut identities = BTreeMap::new();
    for name in file_system.list_directory(directory)? {
        let Some(Ok(group_id)) = name.strip_prefix(IDENTITY_PREFIX).map(str::parse) else {
            continue;
        };
        let identity = match read_identity(file_system, &directory.join(name)) {
            Err(error) if is_corrupt(&error) => {
                tracing::error!(%error, group_id, "the replica's identity is corrupt");
                Some(Identity {
                    replica_id: environment.random.generate_u64(),
                    origin: Origin::Learner,
                    format_version: None,
                    verified_boot_token: 0,
                    is_stale: true,
                    history_id: None,
                    tombstone: None,
                })
            }
            result => result?,
        };
        identities.extend(identity.map(|identity| (group_id, identity)));
    }
    Ok(identities)
}

/// Writes one group's identity. A write that was abandoned never overwrites a later one.
#[derive(Default)]
pub(crate) struct IdentityWriter {
    last_started_write: AtomicU64,
    /// The write's number and content.
    last_executed_write: Arc<Mutex<(u64, Option<Identity>)>>,
}

impl IdentityWriter {
    /// Replaces a damaged file with the last write, or with `loaded_identity` if there was none.
    pub async fn scrub_file(&self, node: &Arc<Node>, group_id: u32, loaded_identity: Identity) {
        let (job_node, last_executed_write) = (node.clone(), self.last_executed_write.clone());
        let scrub = move || {
            let last_executed_write = last_executed_write.lock();
            let identity = last_executed_write.1.as_ref().unwrap_or(&loaded_identity);
            let path = get_identity_path(&job_node.config.directory, group_id);
            scrub_metadata_file(
                &*job_node.environment.file_system,
                IDENTITY_FORMAT,
                &path,
                identity,
            )
        };
        node.environment.run_blocking(scrub).await
    }

    /// Retries until the identity is durable.
    pub async fn write_identity(&self, node: &Arc<Node>, group_id: u32, identity: &Identity) {
        let write_number = self.last_started_write.fetch_add(1, Ordering::Relaxed) + 1;
        loop {
            let (job_node, identity) = (node.clone(), identity.clone());
            let last_executed_write = self.last_executed_write.clone();
            let write = move || {
                let mut last_executed_write = last_executed_write.lock();
                if last_executed_write.0 > write_number {
                    return Ok(());
                }
                *last_executed_write = (write_number, Some(identity.clone()));
                let file_system = &*job_node.environment.file_system;
                identity.write_file(file_system, &job_node.config.directory, group_id)
            };
            match node.environment.run_blocking(write).await {
                Ok(()) => return,
                Err(error) => {
                    tracing::warn!(%error, group_id, "cannot write the identity; retrying")
                }
            }
            tokio::time::sleep(DISK_RETRY_DELAY).await;
        }
    }
}
