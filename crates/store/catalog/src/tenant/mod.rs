//! One tenant's state. The modules that define its parts do not know the tenant, and those that change it import it.

mod stored;

use std::{sync::Arc, time::Duration};

use arcstr::ArcStr;
use imbl::{OrdMap, OrdSet};
use pagefork_protocol::{
    backup::{PinId, RestoreSource},
    directory::LiveTenant,
    instances::InstanceSettings,
    metering::Meters,
    policy::TenantPolicy,
    record::RecordOutcome,
    retention::LeaseId,
    revocations::{Revocations, TenantRevocations, TokenLineage, TokenOrigin},
    tenant::{Engine, TenantInfo, TenantSettings, TenantUsage},
};
use pagefork_types::{
    BranchId, Lsn, Result, StageId, TenantId, TenantLayout, TimelineId, Timestamp, ensure,
};
use serde::{Deserialize, Serialize};

use crate::{
    Effects, PartitionSettings, RulesVersion,
    branches::{name_history::state::NameHistory, names::BranchNames, timelines::Timelines},
    commits::stage::{Stage, StagedCommit},
    metering::state::{RestoredCounts, StorageMeter},
    placement::segment::Segments,
    quotas::storage_account::StorageAccount,
    retention::state::Retention,
    token_list::TokenList,
    tokens::{TenantOrigin, TokenSnapshot, Tokens},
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
#[serde(from = "stored::StoredTenant", into = "stored::StoredTenant")]
pub struct Tenant {
    pub(crate) id: TenantId,
    /// See `Record::SetTenantName`.
    pub(crate) name: Option<ArcStr>,
    pub(crate) engine: Engine,
    pub(crate) layout: TenantLayout,
    pub(crate) settings: TenantSettings,
    pub(crate) created_at: Timestamp,
    pub(crate) last_lsn: Lsn,
    pub(crate) usage: TenantUsage,
    pub(crate) lifecycle: Lifecycle,
    /// Orders the controller's deletions and restores.
    pub(crate) directory_version: u64,
    /// Whether moves have raised `directory_version`, and no deletion or undelete has.
    pub(crate) has_only_move_versions: bool,
    /// The request hash and outcome for each recent idempotency key. Empty since `RulesVersion::PartitionOutcomes`.
    pub(crate) idempotent_outcomes: OrdMap<u64, (u64, RecordOutcome)>,
    /// The source and the attempt of the restore that built the tenant, or is building it.
    pub(crate) last_restore: Option<(RestoreSource, Lsn)>,
    /// Distinguishes a repeated `CreateTenant` from one that reuses the ID.
    pub(crate) creation_nonce: Option<u64>,
    /// No leader can have superseded a record up to this LSN. See `Command::ConfirmLsns`.
    pub(crate) confirmed_lsn: Lsn,
    /// The staged commits after `confirmed_lsn`, in order. Empty before `RulesVersion::OutageDetection`.
    pub(crate) unconfirmed_staged_commits: Vec<StagedCommit>,
    /// The last LSN before the latest forced recovery, or zero. See `recovery/mod.rs`.
    pub(crate) last_surviving_lsn: Lsn,
    /// No LSN exceeds the time in microseconds by more. Only recoveries before `RulesVersion::PackedTimelines` cause it.
    pub(crate) lsn_offset: u64,
    /// The LSN of the tenant's last undelete, or zero. It fences every earlier timeline and owner.
    pub(crate) undelete_lsn: Lsn,
    /// When it got `RulesVersion::AcyclicParents`, or zero. See `Tenant::get_password_upgrade_time`.
    pub(crate) upgraded_at: Timestamp,
    /// See `Catalog::list_changed_tenants`. It is not stored.
    pub(crate) change_number: u64,

    pub(crate) timelines: Timelines,
    pub(crate) names: BranchNames,
    pub(crate) tokens: Tokens,
    pub(crate) token_list: TokenList,
    /// For each live or restorable fork that a `TokenScope::Run` created, the branch of that scope.
    pub(crate) run_forks: OrdMap<BranchId, BranchId>,
    /// For each branch that was undeleted from a replaced timeline, the branch whose reset had replaced it.
    pub(crate) restored_copies: OrdMap<BranchId, BranchId>,
    /// See `SnapshotInfo::has_lost_fork_point`.
    pub(crate) recovered_timelines: OrdSet<TimelineId>,
    pub(crate) retention: Retention,
    pub(crate) storage: StorageAccount,
    pub(crate) stages: OrdMap<StageId, Stage>,
    pub(crate) segments: Segments,
    pub(crate) deadlines: OrdSet<(Timestamp, Deadline)>,
    pub(crate) name_history: NameHistory,
    pub(crate) extensions: TenantExtensions,
}

pagefork_types::define_extensions! {
    pub(crate) struct TenantExtensions {
        /// See `TenantRevocations::inherited`.
        0 => pub inherited_revocations: Vec<Arc<Revocations>>,
        /// That of the tenant from whose backup this one was restored. See `Tenant::get_password_upgrade_time`.
        1 => pub password_upgrade_time: Option<Timestamp>,
        /// See `TokenLineage::origins`.
        2 => pub token_origins: Vec<TokenOrigin>,
        /// Whether a restore has kept tokens that 0.1.0 may have issued.
        3 => pub has_restored_legacy_tokens: bool,
        8 => pub instance_settings: InstanceSettings,
        /// Has the live and restorable branches that override a value of `instance_settings`.
        #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
        9 => pub branch_instance_settings: OrdMap<BranchId, InstanceSettings>,
        /// Each usually ends within one renewal of its owner's node lease.
        12 => pub name_reservations: Vec<crate::branches::pinned::NameReservation>,
        /// Present since `RulesVersion::PinnedForks`.
        16 => pub storage_meter: Option<StorageMeter>,
        17 => pub meters: Meters,
        18 => pub restored_counts: RestoredCounts,
    }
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
    /// Continues to remove the tokens of a revoked creator or a purged branch from the list.
    RemoveEndedTokens,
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
            name: None,
            extensions: TenantExtensions::default(),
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
            has_only_move_versions: false,
            last_surviving_lsn: Lsn::ZERO,
            timelines: Timelines::default(),
            names: BranchNames::default(),
            tokens: Tokens::new(context.rules_version),
            token_list: TokenList::default(),
            run_forks: OrdMap::new(),
            restored_copies: OrdMap::new(),
            recovered_timelines: OrdSet::new(),
            lsn_offset: 0,
            undelete_lsn: Lsn::ZERO,
            upgraded_at: Timestamp(0),
            change_number: 0,
            retention: Retention::new(context.rules_version),
            stages: OrdMap::new(),
            segments: Segments::default(),
            deadlines: OrdSet::new(),
            idempotent_outcomes: OrdMap::new(),
            last_restore: None,
            creation_nonce: None,
            name_history: NameHistory::default(),
        };
        tenant.retention.restart_time_index(context.now, Lsn::ZERO);
        if context.rules_version.meters_usage() {
            tenant.start_storage_meter(context.now);
        }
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
            token_generation: self.tokens.get_generation(),
            usage: self.usage.clone(),
            storage_bytes: self.get_storage_bytes(),
            connection_count: 0,
            restorable_branch_count: 0,
        }
    }

    /// Returns `None` for a deleted tenant.
    pub fn describe_live_tenant(&self) -> Option<LiveTenant> {
        (self.lifecycle == Lifecycle::Live).then(|| LiveTenant {
            id: self.id,
            name: self.name.as_ref().map(ArcStr::to_string),
            engine: self.engine,
            created_at: self.created_at,
        })
    }

    pub fn get_policy(&self) -> TenantPolicy {
        self.engine.get_policy()
    }

    pub(crate) fn get_origin(&self) -> TenantOrigin {
        TenantOrigin {
            is_legacy: self.creation_nonce.is_none() || self.extensions.has_restored_legacy_tokens,
            is_restored: self.last_restore.is_some(),
        }
    }

    pub fn capture_tokens(&self) -> TokenSnapshot {
        TokenSnapshot(self.tokens.clone(), self.get_origin())
    }

    /// Takes time proportional to the number of revoked tokens.
    pub fn describe_revocations(&self) -> TenantRevocations {
        let inherited = self.extensions.inherited_revocations.iter();
        TenantRevocations {
            own: self.tokens.describe_revocations(self.created_at, self.get_origin()),
            inherited: inherited.map(|revocations| Revocations::clone(revocations)).collect(),
            lineage: Some(TokenLineage {
                issuing_generation: self.tokens.get_issuing_generation(self.get_origin()),
                origins: self.extensions.token_origins.clone(),
            }),
        }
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
