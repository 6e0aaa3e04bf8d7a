//! The requests with which `backup follow` finds the tenants that have changed.

use std::collections::BTreeMap;

use pagefork_types::{PartitionId, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{backup::TenantStatus, define_request};

/// The detail of the audit event that reports a follower's progress. Each such event replaces the previous one.
pub const ARCHIVE_PROGRESS_DETAIL: &str = "extend the archive";

/// A position in the changes that one leader has applied. It is not stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeCursor {
    pub term_nonce: u64,
    pub change_number: u64,
}

/// A linearizable read of the tenants whose status may have changed after `cursor`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListPartitionChanges {
    pub partition_id: PartitionId,
    pub cursor: Option<ChangeCursor>,
}
define_request!(461, ListPartitionChanges => PartitionChanges);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartitionChanges {
    pub cursor: ChangeCursor,
    /// `None` if any tenant may have changed: the request had no cursor of this leader's term, or a tenant has
    /// moved or has been purged.
    pub statuses: Option<Vec<(TenantId, TenantStatus)>>,
}

/// A linearizable read of `ClusterMap::version`, and of a number that changes with the set of live tenants.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetDirectoryVersion;
define_request!(462, GetDirectoryVersion => (u64, u64));

/// Over HTTP: sends [`GetDirectoryVersion`], and [`ListPartitionChanges`] to every partition.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ListClusterChanges {
    pub cursors: BTreeMap<PartitionId, ChangeCursor>,
}
define_request!(463, ListClusterChanges => ClusterChanges);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterChanges {
    pub map_version: u64,
    pub directory_version: u64,
    /// Omits the partitions that have not answered.
    pub partitions: BTreeMap<PartitionId, PartitionChanges>,
}

/// Reads the clock of the controller's leader, and over HTTP that of the query node too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadClocks;
define_request!(464, ReadClocks => Vec<Timestamp>);
