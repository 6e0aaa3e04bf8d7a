//! The versions of the rules by which records and deadlines apply.
//!
//! Invariant: an entry has the same effect in every release that applies it. See `migrations/mod.rs`.

use pagefork_protocol::cluster_version::ClusterVersion;
use serde::{Deserialize, Serialize};

/// Selects the effects of records and deadlines. A log begins under the first version, and
/// `Command::SetRulesVersion` raises it. A version is named after its main change, and `define_rules!` lists all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RulesVersion {
    /// Version 1, of the release 0.1.0.
    #[default]
    Initial,
    /// Version 2 distinguishes a branch from others that had its name.
    BranchIdentity,
    /// Version 3 moves the outcomes of idempotency keys from the tenants to the partition.
    PartitionOutcomes,
    /// Version 4 keeps history, leases and pins through an outage of the log.
    OutageDetection,
    /// Version 5 keeps millions of deleted branches restorable.
    PackedTimelines,
    /// Version 6 keeps a moved tenant through the forced recovery of any group.
    DurableMoves,
    /// Version 7 keeps a reset from making a branch its own ancestor.
    AcyclicParents,
    /// Version 8 records with each timeline whose passwords it accepts.
    ProtectionEpochs,
    /// Version 9 keeps a pinned fork on one query node.
    PinnedForks,
}

impl RulesVersion {
    /// The newest version that this release applies.
    pub const CURRENT: Self = Self::PinnedForks;

    /// A leader commits this version before it proposes a record. Every node of such a cluster can apply it.
    pub const fn from_cluster_version(cluster_version: ClusterVersion) -> Self {
        match cluster_version.0 {
            ..=1 => Self::PinnedForks,
            _ => Self::CURRENT,
        }
    }
}

const _: () = assert!(
    RulesVersion::from_cluster_version(ClusterVersion::NEWEST) as u8 == RulesVersion::CURRENT as u8,
    "from_cluster_version must give the newest rules to the newest cluster version"
);

/// Defines a method for each rule, which returns whether a version has that rule.
macro_rules! define_rules {
    ($($version:ident { $($(#[$description:meta])+ $rule:ident,)+ })+) => {
        impl RulesVersion {
            $($(
                $(#[$description])+
                pub(crate) fn $rule(self) -> bool {
                    self >= Self::$version
                }
            )+)+
        }
    };
}

define_rules! {
    BranchIdentity {
        /// An undelete fences the timeline's earlier writers and its owner.
        fences_undeleted_timelines,
        /// A replaced timeline is purged with its branch, whatever name and TTL that has by then.
        purges_replaced_timelines_with_branch,
        /// A position before a fork's creation or an undelete is refused if the name may have had other data.
        tracks_name_history,
        /// A rotation of the tokens skips the generations that lost entries may have used.
        skips_lost_token_generations,
        /// A repeated `PinAction::Create` keeps the pin's position.
        keeps_repeated_pins,
        /// A branch records its parent's ID, and a reset from a descendant keeps the parent.
        records_parent_ids,
        /// A fork with `if_not_exists` renews an existing branch whose parent is deleted.
        renews_forks_without_parent,
        /// The generation of client sessions advances, so a late copy of a request is refused.
        expires_requests,
        /// A forced recovery replays the unconfirmed records, and suspends the purge of a deleted tenant.
        replays_recovery_tail,
    }
    PartitionOutcomes {
        /// A generated name does not count as reused because other names were released.
        tracks_generatable_names,
        /// The partition keeps the outcomes of idempotency keys, final refusals too, within a memory limit.
        stores_outcomes_in_partition,
        /// The end of a deleted branch's retention period spares the timelines that its resets replaced.
        expires_replaced_timelines_separately,
        /// A tenant's lists of written pages have a limit on their total length.
        limits_written_page_lists,
        /// A commit that may use the storage reserve has a limit on the database's size.
        limits_database_size_in_reserve,
        /// A fork's authorization precedes its quota check.
        authorizes_forks_before_quotas,
        /// A timeline records its last commit of a client's transaction.
        records_transaction_lsns,
        /// A tenant without `TenantPolicy::tolerates_io_errors` has no limit on its storage reserve.
        grants_unlimited_reserve,
        /// A forced recovery learns from `Command::ConfirmLsns` which records are committed.
        confirms_lsns,
    }
    OutageDetection {
        /// A tenant with tokens of 0.1.0 issues new ones in a separate generation.
        separates_legacy_tokens,
        /// Each tenant may keep a minimum of outcomes, even if its partition's memory for them is used up.
        guarantees_outcome_memory,
        /// A tenant's history of sizes has a limit.
        limits_size_history,
        /// A log outage or a shorter retention period postpones the cutoff and the expiry of leases and pins.
        detects_outages,
        /// A restorable tenant's leases can be renewed.
        renews_leases_of_deleted_tenants,
        /// A forced recovery drops an unconfirmed staged commit that it cannot replay.
        drops_unconfirmed_staged_commits,
        /// A delta is charged its share of an image.
        charges_deltas_for_images,
        /// A measurement beyond the charged bytes counts, and a purge lowers a measurement.
        reconciles_measurements,
        /// The TTLs of a restored tenant start when its restore ends.
        restarts_ttls_after_restore,
        /// A tenant's pin history has up to 512 terms.
        extends_pin_history,
        /// The move of the outcomes to the partition marks the tenants whose predecessors only the directory knows.
        marks_unknown_predecessors,
    }
    PackedTimelines {
        /// Only a branch that has had a TTL since its creation is purged by its expiry or deletion.
        keeps_permanent_branches,
        /// An upgrade or a restore sets only the `parent_id`s that the timeline tree proves.
        requires_proven_parents,
        /// A restorable timeline without children is packed, has a separate limit, and keeps its ID in a forced recovery.
        packs_restorable_timelines,
        /// A tenant archives the name releases of its retention period.
        archives_name_releases,
        /// A forced recovery leaves the charge for a timeline's pages with the timeline that holds them.
        keeps_charges_in_recovery,
        /// A forced recovery gives the replayed records consecutive LSNs.
        compacts_replayed_lsns,
        /// After the move of the outcomes to the partition, keys are refused until the last earlier entry is ten minutes old.
        waits_for_legacy_keys,
        /// A purge releases the whole charge of a timeline without expired history, and each release expires.
        expires_released_bytes,
    }
    DurableMoves {
        /// The entry that installs the rules applies its overdue deadlines under them.
        precedes_overdue_deadlines,
        /// Storage that is freed beyond the quota returns to the reserve for deletions.
        refills_storage_reserve,
        /// Each principal has its own idempotency keys.
        separates_keys_by_principal,
        /// Only an explicit purge deletes a tenant whose arrival a forced recovery has lost.
        keeps_pages_of_lost_tenants,
        /// A move does not mark its tenant as undeleted.
        separates_moves_from_undeletes,
        /// A `fork` or `run` token stays in the list until its branch and its forks are purged.
        lists_tokens_with_forks,
    }
    AcyclicParents {
        /// A reset finds its parent by ID, and records only a parent that cannot be a descendant.
        keeps_parents_acyclic,
        /// A new segment gets a replica on a nearly full node rather than two in one failure domain.
        places_segments_in_full_domains,
        /// A tenant's undelete fences the earlier writers and owners of all its timelines.
        fences_undeleted_tenants,
        /// A tenant whose LSNs exceed the time keeps that offset in a forced recovery.
        records_lsn_offset,
        /// A tenant records the timelines to which a forced recovery moved its branches.
        marks_recovered_timelines,
        /// A revocation or a purge removes its tokens from the list in batches.
        removes_tokens_in_batches,
        /// The source of a move keeps a copy of the tenant for its retention period.
        keeps_departed_copies,
        /// A tenant's tokens can be rotated only a limited number of times in a week.
        limits_token_rotations,
    }
    ProtectionEpochs {
        /// After the move of the outcomes to the partition, only the keys that a purge may have discarded are refused.
        marks_incomplete_outcomes,
        /// A timeline records its protection epoch and its former branch, and a pin the timelines of a forced recovery.
        records_protection_epochs,
    }
    PinnedForks {
        /// A tenant's storage is integrated over time, and its usage outlasts its purge.
        meters_usage,
    }
}
