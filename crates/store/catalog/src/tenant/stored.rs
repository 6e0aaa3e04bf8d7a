//! A tenant's format in a snapshot.
//!
//! The encoding is positional, and each release appended its fields, so those of one part are not adjacent.
//! Add a field to [`TenantExtensions`], and never reorder or remove one.

use arcstr::ArcStr;
use imbl::{OrdMap, OrdSet};
use pagefork_protocol::{
    backup::{PinHistory, PinId, RestoreSource},
    record::RecordOutcome,
    tenant::{Engine, TenantSettings, TenantUsage},
};
use pagefork_types::{
    BranchId, Lsn, StageId, TenantId, TenantLayout, TimelineId, Timestamp, TokenId,
};
use serde::{Deserialize, Serialize};

use crate::{
    Tenant,
    branches::{
        name_history::state::NameHistory,
        names::BranchNames,
        restorable_index::RestorableIndex,
        timeline::TimelineMap,
        timelines::{Timelines, packed::PackedTimelines},
    },
    commits::stage::{Stage, StagedCommit},
    placement::segment::Segments,
    quotas::storage_account::StorageAccount,
    retention::{
        state::{Pin, Retention},
        time_index::TimeIndex,
    },
    tenant::{Deadline, Lifecycle, TenantExtensions},
    token_list::TokenList,
    tokens::{RotationWindow, Tokens},
};

#[derive(Serialize, Deserialize)]
pub(super) struct StoredTenant {
    id: TenantId,
    engine: Engine,
    layout: TenantLayout,
    settings: TenantSettings,
    created_at: Timestamp,
    last_lsn: Lsn,
    usage: TenantUsage,
    storage: StorageAccount,
    lifecycle: Lifecycle,
    directory_version: u64,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    timelines: TimelineMap,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    live_branches: OrdMap<ArcStr, TimelineId>,
    /// Empty since format version 5, which has `restorable_index`.
    legacy_restorable_branches: OrdSet<(ArcStr, TimelineId)>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    stages: OrdMap<StageId, Stage>,
    segments: Segments,
    retention: Retention,
    time_index: TimeIndex,
    deadlines: OrdSet<(Timestamp, Deadline)>,
    token_generation: u16,
    revoked_tokens: OrdSet<TokenId>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    idempotent_outcomes: OrdMap<u64, (u64, RecordOutcome)>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pins: OrdMap<PinId, Pin>,
    last_restore: Option<(RestoreSource, Lsn)>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    replaced_timelines: OrdSet<(BranchId, TimelineId)>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    creation_nonce: Option<u64>,
    /// Empty since format version 5.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    legacy_deletion_order: OrdSet<(ArcStr, Timestamp, TimelineId)>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    is_token_generation_latest: bool,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    name_history: NameHistory,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<3, _, _>")]
    confirmed_lsn: Lsn,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<3, _, _>")]
    pin_history: PinHistory,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<3, _, _>")]
    charged_page_count: usize,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<4, _, _>")]
    unconfirmed_staged_commits: Vec<StagedCommit>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<5, _, _>")]
    restorable_index: RestorableIndex,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<5, _, _>")]
    packed_timelines: PackedTimelines,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<5, _, _>")]
    last_surviving_lsn: Lsn,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<6, _, _>")]
    token_list: TokenList,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map_since::<6, _, _, _, _>")]
    run_forks: OrdMap<BranchId, BranchId>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<7, _, _>")]
    has_only_move_versions: bool,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map_since::<8, _, _, _, _>")]
    restored_copies: OrdMap<BranchId, BranchId>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<8, _, _>")]
    lsn_offset: u64,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<8, _, _>")]
    recovered_timelines: OrdSet<TimelineId>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<8, _, _>")]
    undelete_lsn: Lsn,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<8, _, _>")]
    upgraded_at: Timestamp,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<8, _, _>")]
    rotation_window: RotationWindow,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<8, _, _>")]
    name: Option<ArcStr>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<9, _, _>")]
    extensions: TenantExtensions,
}

impl From<Tenant> for StoredTenant {
    fn from(tenant: Tenant) -> Self {
        let Tenant {
            id,
            engine,
            layout,
            settings,
            created_at,
            last_lsn,
            usage,
            storage,
            lifecycle,
            directory_version,
            stages,
            segments,
            deadlines,
            idempotent_outcomes,
            last_restore,
            creation_nonce,
            name_history,
            confirmed_lsn,
            unconfirmed_staged_commits,
            last_surviving_lsn,
            timelines,
            names,
            tokens,
            token_list,
            run_forks,
            has_only_move_versions,
            restored_copies,
            lsn_offset,
            recovered_timelines,
            undelete_lsn,
            upgraded_at,
            name,
            retention,
            extensions,
            change_number: _,
        } = tenant;
        let (timelines, packed_timelines, charged_page_count) = timelines.into_stored();
        let (live_branches, restorable_index, replaced_timelines) = names.into_stored();
        let (token_generation, revoked_tokens, is_token_generation_latest, rotation_window) =
            tokens.into_stored();
        let (retention, time_index, pins, pin_history) = retention.into_stored();
        Self {
            id,
            engine,
            layout,
            settings,
            created_at,
            last_lsn,
            usage,
            storage,
            lifecycle,
            directory_version,
            timelines,
            live_branches,
            legacy_restorable_branches: OrdSet::new(),
            stages,
            segments,
            retention,
            time_index,
            deadlines,
            token_generation,
            revoked_tokens,
            idempotent_outcomes,
            pins,
            last_restore,
            replaced_timelines,
            creation_nonce,
            legacy_deletion_order: OrdSet::new(),
            is_token_generation_latest,
            name_history,
            confirmed_lsn,
            pin_history,
            charged_page_count,
            unconfirmed_staged_commits,
            restorable_index,
            packed_timelines,
            last_surviving_lsn,
            token_list,
            run_forks,
            has_only_move_versions,
            restored_copies,
            lsn_offset,
            recovered_timelines,
            undelete_lsn,
            upgraded_at,
            rotation_window,
            name,
            extensions,
        }
    }
}

impl From<StoredTenant> for Tenant {
    fn from(stored: StoredTenant) -> Self {
        let names = (stored.live_branches, stored.restorable_index, stored.replaced_timelines);
        let names = BranchNames::from_stored(names, &stored.timelines);
        Self {
            id: stored.id,
            engine: stored.engine,
            layout: stored.layout,
            settings: stored.settings,
            created_at: stored.created_at,
            last_lsn: stored.last_lsn,
            usage: stored.usage,
            storage: stored.storage,
            lifecycle: stored.lifecycle,
            directory_version: stored.directory_version,
            stages: stored.stages,
            segments: stored.segments,
            deadlines: stored.deadlines,
            idempotent_outcomes: stored.idempotent_outcomes,
            last_restore: stored.last_restore,
            creation_nonce: stored.creation_nonce,
            name_history: stored.name_history,
            confirmed_lsn: stored.confirmed_lsn,
            unconfirmed_staged_commits: stored.unconfirmed_staged_commits,
            last_surviving_lsn: stored.last_surviving_lsn,
            token_list: stored.token_list,
            run_forks: stored.run_forks,
            has_only_move_versions: stored.has_only_move_versions,
            restored_copies: stored.restored_copies,
            lsn_offset: stored.lsn_offset,
            recovered_timelines: stored.recovered_timelines,
            undelete_lsn: stored.undelete_lsn,
            upgraded_at: stored.upgraded_at,
            change_number: 0,
            name: stored.name,
            extensions: stored.extensions,
            timelines: Timelines::from_stored((
                stored.timelines,
                stored.packed_timelines,
                stored.charged_page_count,
            )),
            names,
            tokens: Tokens::from_stored((
                stored.token_generation,
                stored.revoked_tokens,
                stored.is_token_generation_latest,
                stored.rotation_window,
            )),
            retention: Retention::from_stored((
                stored.retention,
                stored.time_index,
                stored.pins,
                stored.pin_history,
            )),
        }
    }
}
