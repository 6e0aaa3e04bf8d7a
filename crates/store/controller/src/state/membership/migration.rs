//! Converts the membership of earlier snapshot formats.

use std::{collections::BTreeMap, sync::Arc};

use pagefork_protocol::cluster::{ClusterMap, LegacyClusterMap};
use pagefork_types::{BootstrapId, NodeId, PartitionId};
use serde::Deserialize;

use crate::state::membership::{ClusterSettings, Membership};

/// The layout of [`Membership`] in format version 1. Version 2 has another `Map`, and appends
/// `max_lost_partition_id`.
#[derive(Deserialize)]
pub(crate) struct LegacyMembership<Map = LegacyClusterMap> {
    settings: Option<Arc<ClusterSettings>>,
    min_controller_count: usize,
    map: Map,
    node_ids: BTreeMap<String, NodeId>,
    last_node_id: NodeId,
    removals: BTreeMap<u64, NodeId>,
    min_delta_base_version: u64,
}

impl Membership {
    pub(crate) fn from_legacy(legacy: LegacyMembership) -> Self {
        let mut membership = Self::from_older_layout(legacy, None);
        let map = Arc::make_mut(&mut membership.map);
        map.unfounded_partition_ids = map.partitions.iter().map(|partition| partition.id).collect();
        if membership.settings.is_none() {
            map.bootstrap_id = BootstrapId::Unknown;
        }
        membership
    }

    pub(crate) fn from_older_layout(
        legacy: LegacyMembership<impl Into<ClusterMap>>,
        max_lost_partition_id: Option<PartitionId>,
    ) -> Self {
        Self {
            settings: legacy.settings,
            min_controller_count: legacy.min_controller_count,
            map: Arc::new(legacy.map.into()),
            node_ids: legacy.node_ids.into_iter().collect(),
            last_node_id: legacy.last_node_id,
            removals: legacy.removals.into_iter().collect(),
            min_delta_base_version: legacy.min_delta_base_version,
            max_lost_partition_id,
        }
    }
}
