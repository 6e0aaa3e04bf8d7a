//! One tenant's state. The modules that define its parts do not know the tenant, and those that change it import it.

use std::{sync::Arc, time::Duration};

use arcstr::ArcStr;
use imbl::{OrdMap, OrdSet};
use pagefork_protocol::{
    backup::{PinHistory, PinId, RestoreSource},
    policy::TenantPolicy,
    record::RecordOutcome,
    retention::LeaseId,
    tenant::{Engine, TenantInfo, TenantSettings, TenantUsage},
};
use pagefork_types::{
    BranchId, Lsn, Result, StageId, TenantId, TenantLayout, TimelineId, Timestamp, TokenId, ensure,
};
use serde::{Deserialize, Serialize};

use crate::{
    Effects, PartitionSettings, RulesVersion,
    branches::{
        name_history::state::NameHistory, packed_timelines::PackedTimelines,
        restorable_index::RestorableIndex, timeline::Timeline,
    },
    commits::stage::{Stage, StagedCommit},
    placement::segment::Segments,
    quotas::storage_account::StorageAccount,
    retention::{
        state::{Pin, RetentionState},
        time_index::TimeIndex,
    },
};

/// The longest TTL and retention period: ten years.
const MAX_DURATION_SECONDS: u64 = 10 * 366 * 24 * 60 * 60;

/// What a record or deadline sees of the partition while it is applied.
pub(crate) struct ApplyContext<'a> {
    pub now: Timestamp,
    pub rules_version: RulesVersion,
    pub settings: &'a PartitionSettings,
    pub effects: &'a mut Effects,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Tenant {
    pub(crate) id: TenantId,
    pub(crate) engine: Engine,
    pub(crate) layout: TenantLayout,
    pub(crate) settings: TenantSettings,
    pub(crate) created_at: Timestamp,
    pub(crate) last_lsn: Lsn,
    pub(crate) usage: TenantUsage,
    pub(crate) storage: StorageAccount,
    pub(crate) lifecycle: Lifecycle,
    /// Orders the controller's deletions and restores.
    pub(crate) directory_version: u64,

    /// Lacks `packed_timelines`. `find_timeline` and `list_timelines` cover both.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub(crate) timelines: OrdMap<TimelineId, Arc<Timeline>>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub(crate) live_branches: OrdMap<ArcStr, TimelineId>,
    /// Empty, except in a snapshot from before format version 5. See `restorable_index`.
    pub(crate) legacy_restorable_branches: OrdSet<(ArcStr, TimelineId)>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub(crate) stages: OrdMap<StageId, Stage>,
    pub(crate) segments: Segments,
    pub(crate) retention: RetentionState,
    pub(crate) time_index: TimeIndex,
    pub(crate) deadlines: OrdSet<(Timestamp, Deadline)>,
    pub(crate) token_generation: u16,
    pub(crate) revoked_tokens: OrdSet<TokenId>,
    /// The request hash and outcome for each recent idempotency key. Empty since `RulesVersion::PartitionOutcomes`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub(crate) idempotent_outcomes: OrdMap<u64, (u64, RecordOutcome)>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub(crate) pins: OrdMap<PinId, Pin>,
    /// The source and the attempt of the restore that built the tenant, or is building it.
    pub(crate) last_restore: Option<(RestoreSource, Lsn)>,
    /// The restorable timelines that resets replaced, each with the branch that had it.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    pub(crate) replaced_timelines: OrdSet<(BranchId, TimelineId)>,
    /// Distinguishes a repeated `CreateTenant` from one that reuses the ID.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    pub(crate) creation_nonce: Option<u64>,
    /// Like `legacy_restorable_branches`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    pub(crate) legacy_deletion_order: OrdSet<(ArcStr, Timestamp, TimelineId)>,
    /// Whether it is certain that no forced recovery has lost a rotation since `token_generation` began.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    pub(crate) is_token_generation_latest: bool,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    pub(crate) name_history: NameHistory,
    /// No leader can have superseded a record up to this LSN. See `Command::ConfirmLsns`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<3, _, _>")]
    pub(crate) confirmed_lsn: Lsn,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<3, _, _>")]
    pub(crate) pin_history: PinHistory,
    /// At least the sum of `CommitState::count_charged_pages`. It is 0 before `RulesVersion::PartitionOutcomes`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<3, _, _>")]
    pub(crate) charged_page_count: usize,
    /// The staged commits after `confirmed_lsn`, in order. Empty before `RulesVersion::OutageDetection`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<4, _, _>")]
    pub(crate) unconfirmed_staged_commits: Vec<StagedCommit>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<5, _, _>")]
    pub(crate) restorable_index: RestorableIndex,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<5, _, _>")]
    pub(crate) packed_timelines: PackedTimelines,
    /// The last LSN before the latest forced recovery, or zero. See `recovery/mod.rs`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<5, _, _>")]
    pub(crate) last_surviving_lsn: Lsn,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Lifecycle {
    Live,
    /// It has a `Deadline::PurgeTenant`, unless a forced recovery has left the deletion unconfirmed.
    Restorable {
        until: Timestamp,
    },
    /// The catalog removes the tenant at the end of the command.
    Purged,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Deadline {
    /// A TTL or the period for restoring the branch ends. The `RestorableIndex` has those of the second kind.
    PurgeBranch(TimelineId),
    /// Continues to remove a long chain of ancestors.
    RemoveTimeline(TimelineId),
    /// Continues to purge the timelines that resets of a purged branch replaced, from this one on.
    PurgeReplacedTimelines(TimelineId),
    PurgeTenant,
    AbortStage(StageId),
    ReleaseLease(LeaseId),
    AdvanceRetention,
    ForgetIdempotencyKey(u64),
    ReleasePin(PinId),
    /// See `retention/outages.rs`.
    ProbeLog,
    EvictNameReleases,
    /// See `quotas/storage_account.rs`.
    ExpireReleasedBytes,
}

pub(crate) fn validate_duration(name: &str, seconds: u64, min_seconds: u64) -> Result<()> {
    ensure!(
        (min_seconds..=MAX_DURATION_SECONDS).contains(&seconds),
        InvalidArgument,
        "{name}={seconds} must be from {min_seconds} to {MAX_DURATION_SECONDS}"
    );
    Ok(())
}

pub(crate) fn validate_settings(settings: &TenantSettings) -> Result<()> {
    validate_duration("retention_seconds", settings.retention_seconds, 0)?;
    settings.quota.validate_values()?;
    settings
        .default_ttl_seconds
        .map_or(Ok(()), |seconds| validate_duration("default_ttl_seconds", seconds, 1))
}

impl Tenant {
    pub(crate) fn new(
        id: TenantId,
        engine: Engine,
        layout: TenantLayout,
        settings: TenantSettings,
        context: &mut ApplyContext,
    ) -> Result<Self> {
        layout.validate()?;
        validate_settings(&settings)?;
        let mut tenant = Self {
            id,
            engine,
            layout,
            settings,
            created_at: context.now,
            last_lsn: Lsn::ZERO,
            confirmed_lsn: Lsn::ZERO,
            unconfirmed_staged_commits: Vec::new(),
            usage: TenantUsage::default(),
            storage: StorageAccount::default(),
            lifecycle: Lifecycle::Live,
            directory_version: 0,
            timelines: OrdMap::new(),
            live_branches: OrdMap::new(),
            legacy_restorable_branches: OrdSet::new(),
            restorable_index: RestorableIndex::default(),
            packed_timelines: PackedTimelines::default(),
            last_surviving_lsn: Lsn::ZERO,
            stages: OrdMap::new(),
            segments: Segments::default(),
            retention: RetentionState::new(context.rules_version),
            time_index: TimeIndex::default(),
            deadlines: OrdSet::new(),
            token_generation: 0,
            revoked_tokens: OrdSet::new(),
            idempotent_outcomes: OrdMap::new(),
            pins: OrdMap::new(),
            pin_history: PinHistory::default(),
            charged_page_count: 0,
            last_restore: None,
            replaced_timelines: OrdSet::new(),
            creation_nonce: None,
            name_history: NameHistory::default(),
            legacy_deletion_order: OrdSet::new(),
            is_token_generation_latest: context.rules_version.skips_lost_token_generations(),
        };
        tenant.time_index.add_entry(context.now, Lsn::ZERO);
        if !tenant.settings.is_restoring {
            tenant.create_main_branch(context);
        }
        Ok(tenant)
    }

    pub fn get_info(&self) -> TenantInfo {
        TenantInfo {
            id: self.id,
            engine: self.engine,
            layout: self.layout,
            settings: self.settings.clone(),
            created_at: self.created_at,
            last_lsn: self.last_lsn,
            token_generation: self.token_generation,
            usage: self.usage.clone(),
            storage_bytes: self.get_storage_bytes(),
            connection_count: 0,
            restorable_branch_count: 0,
        }
    }

    pub fn get_policy(&self) -> TenantPolicy {
        self.engine.get_policy()
    }

    pub(crate) fn get_retention_period(&self) -> Duration {
        Duration::from_secs(self.settings.retention_seconds)
    }

    pub(crate) fn allocate_lsn(&mut self) -> Lsn {
        self.retention.increment_version();
        self.last_lsn.0 += 1;
        self.last_lsn
    }
}
