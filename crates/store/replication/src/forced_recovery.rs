//! The operator override: continues a group from the longest surviving log.
//!
//! Invariant: no timeout takes part in the decision. It needs a response from every survivor, and a
//! survivor with the override starts no Raft instance before it has decided. All survivors therefore
//! compare the same logs, however they are paused or partitioned, and at most one becomes the only voter.
//!
//! The file `override-<group ID>` holds the survivors that were last named for the group, in a metadata
//! file, version 1. A list applies once, because later members are not among the lost ones that it omits.
//! A start without the override removes the file. A leader writes it again while it has too few voters, because it needs those nodes' clocks.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::atomic::Ordering,
    time::Duration,
};

use pagefork_platform::{FileSystem, MetadataFormat};
use pagefork_types::{Result, Timestamp};

use crate::{
    admission::{self, Poller},
    background_io::DISK_RETRY_DELAY,
    config::ReplicationConfig,
    fence,
    group_state::GroupState,
    identity::Identity,
    messages::{CheckRemoval, ReplicaStatus, Statuses, Trust},
    raft_types::{CommandBatch, Payload, Vote},
    replica::Replica,
};

/// The batch ID of the entry that marks a recovery. Directory formats 1 and 2 used 0.
pub(crate) const MARKER_ID: u64 = 1;

const MARKER_PREFIX: &str = "override-";
const MARKER_FORMAT: MetadataFormat = MetadataFormat { magic: *b"PFOVERRI", version: 1 };
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
/// Correct clocks in one round of statuses differ by less than this.
const MAX_CLOCK_DIFFERENCE: Duration = Duration::from_secs(1);

pub(crate) enum Decision {
    /// The group can elect a leader by the ordinary rules, or has one.
    StartNormally,
    ForceRecovery {
        latest_term: u64,
        time: Timestamp,
    },
}

/// What the markers held when the node started.
#[derive(Default)]
pub(crate) struct Markers {
    /// The groups to which the node's list of survivors has been applied.
    pub recovered_group_ids: BTreeSet<u32>,
    /// Each group's last list, if the node has no override.
    pub former_survivors: BTreeMap<u32, Vec<String>>,
}

/// Removes the markers of any other list than that of `config`. Blocks.
pub(crate) fn load_markers(
    file_system: &dyn FileSystem,
    config: &ReplicationConfig,
) -> Result<Markers> {
    let (directory, survivor_addresses) = (&config.directory, config.get_named_survivors());
    let mut markers = Markers::default();
    for name in file_system.list_directory(directory)? {
        let Some(Ok(group_id)) = name.strip_prefix(MARKER_PREFIX).map(str::parse) else { continue };
        let path = directory.join(name);
        if config.force_recovery.is_none()
            && let Ok(Some(addresses)) = MARKER_FORMAT.read_file(file_system, &path)
        {
            markers.former_survivors.insert(group_id, addresses);
        }
        let is_other_list = |list: Option<Vec<String>>| list.as_deref() != Some(survivor_addresses);
        if survivor_addresses.is_empty()
            || MARKER_FORMAT.read_file(file_system, &path).is_ok_and(is_other_list)
        {
            file_system.remove_file(&path)?;
        } else {
            tracing::warn!(
                group_id,
                "force-recovery has already been applied, and is ignored until a start without it"
            );
            markers.recovered_group_ids.insert(group_id);
        }
    }
    Ok(markers)
}

fn get_marker_path(group: &GroupState) -> PathBuf {
    group.node.config.directory.join(format!("{MARKER_PREFIX}{}", group.id))
}

pub(crate) async fn remove_marker(group: &GroupState) -> Result<()> {
    let (file_system, path) = (group.node.environment.file_system.clone(), get_marker_path(group));
    Ok(group.node.environment.run_blocking(move || file_system.remove_file(&path)).await?)
}

pub(crate) async fn write_marker(group: &GroupState, addresses: &[String]) -> Result<()> {
    if addresses.is_empty() {
        return Ok(());
    }
    let (node, addresses) = (group.node.clone(), addresses.to_vec());
    let path = get_marker_path(group);
    let write_file =
        move || MARKER_FORMAT.write_file(&*node.environment.file_system, &path, &addresses);
    group.node.environment.run_blocking(write_file).await
}

/// Keeps the override from applying to the group again.
pub(crate) async fn end_override(group: &GroupState) {
    while group.is_override_pending.load(Ordering::Relaxed) {
        match write_marker(group, group.node.config.get_named_survivors()).await {
            Ok(()) => group.is_override_pending.store(false, Ordering::Relaxed),
            Err(error) => {
                tracing::warn!(%error, group_id = group.id, "cannot record the override; retrying");
                tokio::time::sleep(DISK_RETRY_DELAY).await;
            }
        }
    }
}

/// Waits until the survivors' statuses decide. Raft must not be running.
pub(crate) async fn wait_for_decision(group: &GroupState, replica: &Replica) -> Decision {
    let mut poller = Poller::new(group.id);
    while group.is_override_pending.load(Ordering::Relaxed) && replica.get_identity().has_data() {
        let named_addresses = group.node.config.get_named_survivors();
        let statuses = admission::collect_all_statuses(group, replica, named_addresses).await;
        if has_confirmed_leader(group, replica, &statuses).await {
            break;
        }
        let mut survivor_addresses: BTreeSet<_> = named_addresses.iter().cloned().collect();
        if survivor_addresses.is_empty() {
            let membership = fence::find_latest_membership(&statuses);
            survivor_addresses.extend(membership.into_iter().flat_map(admission::list_addresses));
            survivor_addresses.extend(group.list_members());
            survivor_addresses.extend(statuses.keys().cloned());
        }
        match decide_recovery(group, replica, &survivor_addresses, statuses) {
            Ok(decision) => return decision,
            Err(reason) => {
                let reason = format!("force-recovery {reason}");
                *replica.wait_reason.lock() = Some(reason.clone());
                poller.wait_for_next_poll(&reason).await;
            }
        }
    }
    Decision::StartNormally
}

async fn has_confirmed_leader(group: &GroupState, replica: &Replica, statuses: &Statuses) -> bool {
    let Some((address, _)) = statuses.iter().find(|(_, status)| status.is_leader) else {
        return false;
    };
    // A leader answers this request only after a quorum has confirmed it.
    let request = CheckRemoval(replica.get_key());
    group.node.control_rpc.call(address, &request, CONFIRMATION_TIMEOUT).await.is_ok()
}

/// The error is the reason to wait.
fn decide_recovery(
    group: &GroupState,
    replica: &Replica,
    survivor_addresses: &BTreeSet<String>,
    statuses: Statuses,
) -> Result<Decision, String> {
    if let Some(address) = survivor_addresses.iter().find(|it| !statuses.contains_key(*it)) {
        return Err(format!(
            "needs a response from node {address}; if it is lost for good, list the other nodes \
             of its role as --force-recovery=ADDRESS,ADDRESS on each of them"
        ));
    }
    let latest_term = statuses.values().map(|status| status.term).max().unwrap_or_default();
    let (survivors, others): (Statuses, Statuses) =
        statuses.into_iter().partition(|(address, _)| survivor_addresses.contains(address));
    if fence::has_verified_quorum(&survivors)
        || fence::compute_fence(replica.id, &survivors).is_ok()
    {
        return Ok(Decision::StartNormally);
    }
    let may_vote =
        |status: &ReplicaStatus| status.origin.has_data() && status.trust != Trust::Stale;
    if let Some((address, _)) = others.iter().find(|(_, status)| may_vote(status)) {
        return Err(format!("does not list node {address}, which responds; list it or stop it"));
    }
    if let Some((address, _)) =
        survivors.iter().find(|(_, status)| may_vote(status) && !status.is_override_pending)
    {
        return Err(format!("must also be given to node {address}"));
    }
    let longest_log = (survivors.iter().filter(|(_, status)| status.origin.has_data()))
        .max_by_key(|&(address, status)| (status.last_log_id, may_vote(status), address));
    match longest_log {
        Some((address, _)) if *address != group.node.config.address => {
            Err(format!("takes effect on node {address}, which has the longest log"))
        }
        _ => Ok(Decision::ForceRecovery { latest_term, time: find_majority_time(&survivors)? }),
    }
}

/// Returns the earliest clock of a majority of `survivors` that agree. The error is the reason to wait.
fn find_majority_time(survivors: &Statuses) -> Result<Timestamp, String> {
    let mut times: Vec<_> = survivors.values().map(|status| status.time).collect();
    times.sort();
    let mut majorities = times.windows(times.len() / 2 + 1);
    let majority = majorities.find(|it| it[it.len() - 1] <= it[0] + MAX_CLOCK_DIFFERENCE);
    majority.map(|times| times[0]).ok_or_else(|| {
        format!(
            "needs a majority of the clocks of {:?} to agree to within {MAX_CLOCK_DIFFERENCE:?}; correct them",
            survivors.keys()
        )
    })
}

/// Makes the stopped replica the only voter. As leader it then replaces the other members' data.
pub(crate) async fn force_recovery(
    group: &GroupState,
    replica: &Replica,
    latest_term: u64,
    time: Timestamp,
) {
    let last_log_id = replica.log.get_last_log_id();
    tracing::warn!(group_id = group.id, ?last_log_id, "forcing recovery: later commits are lost");
    let term = latest_term.max(replica.log.get_term()) + 1;
    let voter = (replica.id, group.node.config.address.as_str());
    replica.log.write_vote(Vote::new_committed(term, replica.id)).await;
    let upgrade_commands =
        replica.application.with_application(|it| Ok(it.encode_upgrade_commands()));
    if let Ok(Some(commands)) = upgrade_commands {
        // The time must not advance before the recovery, because a lost entry may have cancelled a deadline.
        let batch = CommandBatch { id: 0, time: Timestamp(0), commands: commands.into() };
        replica.log.write_entry(term, Payload::Normal(batch)).await;
    }
    let marker = CommandBatch { id: MARKER_ID, time, commands: Default::default() };
    replica.log.write_entry(term, Payload::Normal(marker)).await;
    let membership = admission::create_membership([voter].into_iter());
    replica.log.write_entry(term, Payload::Membership(membership)).await;
    if replica.snapshots.get_current().is_none() {
        replica.snapshots.remove_corrupt_file().await;
    }
    let trust_replica = |identity: &mut Identity| {
        identity.is_stale = false;
        identity.verified_boot_token = group.node.wal.boot_token;
        identity.format_version = Some(group.format_version);
    };
    group.update_identity(replica, trust_replica).await;
    end_override(group).await;
}
