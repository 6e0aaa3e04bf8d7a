//! Decodes the snapshots of earlier format versions.

use std::collections::BTreeMap;

use imbl::Vector;
use pagefork_protocol::{cluster::ClusterMapV2, keys::TokenKey, ticket::Ticket};
use pagefork_types::{PartitionId, Result, Timestamp, codec};
use serde::Deserialize;

use super::{
    ControllerState, Directory, Membership, audit_log, membership::migration::LegacyMembership,
};

/// The layout of [`ControllerState`] in format version 2.
#[derive(Deserialize)]
struct ControllerStateV2 {
    time: Timestamp,
    membership: LegacyMembership<ClusterMapV2>,
    max_lost_partition_id: Option<PartitionId>,
    directory: Directory,
    audit_log: audit_log::AuditLog,
    ticket_results: BTreeMap<Ticket, Result<()>>,
    recent_keys: Vector<TokenKey>,
}

impl ControllerState {
    /// Decodes format version 1, to the state that a replay of the snapshot's entries gives.
    pub fn decode_legacy_snapshot(bytes: &[u8]) -> Result<Self> {
        let (time, membership, directory, audit_log) = codec::decode_version(bytes, 1)?;
        let membership = Membership::from_legacy(membership);
        Ok(Self { time, membership, directory, audit_log, ..Self::default() })
    }

    pub fn decode_version_2_snapshot(bytes: &[u8]) -> Result<Self> {
        let state: ControllerStateV2 = codec::decode_version(bytes, 2)?;
        Ok(Self {
            time: state.time,
            membership: Membership::from_older_layout(
                state.membership,
                state.max_lost_partition_id,
            ),
            directory: state.directory,
            audit_log: state.audit_log,
            ticket_results: state.ticket_results.into_iter().collect(),
            recent_keys: state.recent_keys,
            ..Self::default()
        })
    }
}
