use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id! {
    /// Assigned by the controller to one role at one advertised address.
    NodeId(u32)
}
define_id! {
    /// A group of storage nodes, with the partitions and query nodes that use them.
    CellId(u32)
}
define_id! {
    /// One Raft group of the log service.
    PartitionId(u32)
}
define_id! {
    /// Never reused. The upper 32 bits are the log partition in which the tenant was created.
    TenantId(u64)
}
define_id! {
    /// A position in one tenant's log. Each fork, commit or staged chunk takes a new value, from 1.
    Lsn(u64)
}
define_id! {
    /// The LSN of the record that created the timeline. It is therefore never reused, greater than
    /// the ID of every ancestor, and less than the LSN of every commit on the timeline.
    TimelineId(u64)
}
define_id! {
    /// The ID of a branch's first timeline. A reset keeps it; a branch that reuses a name does not.
    BranchId(u64)
}
define_id! {
    /// The LSN of the record that began a staged transaction. It never equals a `TimelineId`.
    StageId(u64)
}
define_id! {
    /// Identifies a token, for revocation: its tenant's token generation in the high 16 bits, and 48
    /// random bits.
    TokenId(u64)
}

impl TokenId {
    pub fn new(generation: u16, random_bits: u64) -> Self {
        Self(u64::from(generation) << 48 | random_bits >> 16)
    }

    pub fn get_generation(self) -> u16 {
        (self.0 >> 48) as u16
    }
}

define_id! {
    /// `page_number / pages_per_segment`.
    SegmentIndex(u32)
}

impl TenantId {
    pub fn new(partition_id: PartitionId, sequence_number: u32) -> Self {
        Self(u64::from(partition_id.0) << 32 | u64::from(sequence_number))
    }

    pub fn get_initial_partition_id(self) -> PartitionId {
        PartitionId((self.0 >> 32) as u32)
    }

    pub fn get_initial_location(self) -> TenantLocation {
        TenantLocation { epoch: 0, reclaim_count: 0, partition_id: self.get_initial_partition_id() }
    }
}

/// The log partition that holds a tenant. Of two locations of one tenant, the greater is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TenantLocation {
    /// The `directory_version` of the move to the partition, or 0 for the initial location.
    pub epoch: u64,
    /// How often a forced recovery has returned the tenant to an earlier partition since that move.
    pub reclaim_count: u32,
    pub partition_id: PartitionId,
}

impl Lsn {
    /// Precedes every record.
    pub const ZERO: Self = Self(0);
    pub const MAX: Self = Self(u64::MAX);
}

/// A fixed range of one tenant's page numbers across all its timelines: the unit of placement,
/// replication and repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentKey {
    pub tenant_id: TenantId,
    pub index: SegmentIndex,
}

impl fmt::Display for SegmentKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.tenant_id, self.index)
    }
}

/// The SplitMix64 finalizer. Replicas replay placement, so it must not change between releases.
pub fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
