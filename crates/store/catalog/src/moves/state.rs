//! What a catalog stores about the moves of tenants.

use std::sync::{Arc, OnceLock};

use imbl::OrdMap;
use pagefork_protocol::tenant_moves::{StoreTenantChunk, TenantMove};
use pagefork_types::{PartitionId, Result, TenantId, TenantLocation, Timestamp, codec, ensure};
use serde::{Deserialize, Serialize};

use crate::{RulesVersion, idempotency::transfer::OutcomeCopy, tenant::Tenant};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Moves {
    /// The frozen tenants.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub outgoing: OrdMap<TenantId, TenantMove>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub incoming: OrdMap<TenantMove, IncomingCopy>,
    /// The tenants that have moved here and not left, also if they are purged.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub arrivals: OrdMap<TenantId, TenantLocation>,
    /// The tombstones of the tenants that have left, and not returned.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub departures: OrdMap<TenantId, TenantLocation>,
    /// The log may have lost a move. No command reads it.
    pub needs_location_check: bool,
    /// This catalog's partition.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<7, _, _>")]
    pub partition_id: Option<PartitionId>,
    /// Each has a tombstone in `departures`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map_since::<8, _, _, _, _>")]
    pub departed_copies: OrdMap<TenantId, Arc<TenantCopy>>,
}

/// Everything that moves with a tenant.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TenantCopy {
    /// The source's time.
    pub time: Timestamp,
    pub tenant: Arc<Tenant>,
    pub outcomes: OutcomeCopy,
    /// The source's rules. `None` in format version 6, which has `RulesVersion::PackedTimelines`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<7, _, _>")]
    pub rules_version: Option<RulesVersion>,
}

/// The chunks of a [`TenantCopy`] that awaits its source's decision.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct IncomingCopy {
    /// By index.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub(crate) chunks: OrdMap<u32, StoreTenantChunk>,
    /// The time of the last forced recovery, which may have lost an activation and later records.
    pub(crate) recovery_time: Option<Timestamp>,
    /// Clones share it, so a leader can decode the chunks without holding the catalog's lock.
    #[serde(skip)]
    decoded_copy: Arc<OnceLock<Result<TenantCopy>>>,
}

impl IncomingCopy {
    pub fn is_complete(&self) -> bool {
        self.chunks.get(&0).is_some_and(|chunk| chunk.chunk_count as usize == self.chunks.len())
    }

    /// The first call takes time proportional to the tenant's size.
    pub fn decode_tenant(&self) -> Result<Arc<Tenant>> {
        Ok(self.decode_copy()?.tenant.clone())
    }

    pub(crate) fn decode_copy(&self) -> Result<&TenantCopy> {
        ensure!(self.is_complete(), Corrupt, "the copy of the tenant lacks a chunk");
        let result = self.decoded_copy.get_or_init(|| {
            let parts = Vec::from_iter(self.chunks.values().map(|chunk| &*chunk.bytes));
            codec::decode_version(&parts.concat(), self.chunks[&0].format_version)
        });
        result.as_ref().map_err(Clone::clone)
    }
}
