//! Recovers a node's directory and opens its groups.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map},
    marker::PhantomData,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
};

use pagefork_platform::{DIRECT_IO_ALIGNMENT, Environment, follow_load};
use pagefork_rpc::{Router, RpcClient};
use pagefork_types::{Result, ensure, error};
use parking_lot::{Mutex, RwLock};
use tokio::{
    runtime::Handle,
    sync::{mpsc, watch},
    time::Instant,
};

use crate::{
    Group, ReplicationConfig, StateMachine, compaction, erasure,
    forced_recovery::{Markers, load_markers},
    group_state::GroupState,
    handlers,
    identity::{Identity, Origin, read_identities},
    node::Node,
    open_groups::OpenGroups,
    peer_latency,
    proposals::Proposer,
    scrubbing, snapshot_reserve,
    snapshot_store::{SNAPSHOT_PREFIX, get_snapshot_name, is_partial_snapshot},
    supervisor::Supervisor,
    wal::{LogContent, QUARANTINE_PREFIX, Wal},
};

type StoredGroups = BTreeMap<u32, (Identity, LogContent)>;

/// Runs a node's groups. Its tasks end with the runtime.
pub struct ReplicationHost<S> {
    node: Arc<Node>,
    open_groups: Arc<OpenGroups>,
    unopened_groups: Arc<Mutex<StoredGroups>>,
    override_markers: Arc<Markers>,
    state_machine_type: PhantomData<fn() -> S>,
}

impl<S> Clone for ReplicationHost<S> {
    fn clone(&self) -> Self {
        Self {
            node: self.node.clone(),
            open_groups: self.open_groups.clone(),
            unopened_groups: self.unopened_groups.clone(),
            override_markers: self.override_markers.clone(),
            state_machine_type: PhantomData,
        }
    }
}

impl<S: StateMachine> ReplicationHost<S> {
    /// Recovers or creates the WAL in `config.directory`, and adds the replication routes. Tasks and connections
    /// run on the runtime of this call and of [`Self::open_group`].
    pub async fn open(
        environment: Environment,
        config: ReplicationConfig,
        router: &mut Router,
    ) -> Result<Self> {
        let raft_config = Arc::new(config.create_raft_config()?);
        let (segment_bytes, entry_count) =
            (config.wal_segment_bytes, config.max_partial_entries_in_flight);
        ensure!(
            segment_bytes > 0 && segment_bytes.is_multiple_of(DIRECT_IO_ALIGNMENT as u64),
            InvalidArgument,
            "wal_segment_bytes={segment_bytes} must be a positive multiple of {DIRECT_IO_ALIGNMENT}"
        );
        ensure!(entry_count > 0, InvalidArgument, "max_partial_entries_in_flight must be positive");
        let (address, survivor_addresses) = (&config.address, config.get_named_survivors());
        ensure!(
            survivor_addresses.is_empty() || survivor_addresses.contains(address),
            InvalidArgument,
            "force-recovery must list this node's address {address}, but lists {survivor_addresses:?}"
        );
        let (job_environment, job_config) = (environment.clone(), config.clone());
        let recover = move || -> Result<_> {
            let content = recover_directory(&job_environment, &job_config, S::FORMAT_VERSION)?;
            Ok((content, load_markers(&*job_environment.file_system, &job_config)?.into()))
        };
        let ((wal, stored_groups, quarantined_names), override_markers) =
            environment.run_blocking(recover).await?;
        wal.spawn_background_tasks();

        let rpc = RpcClient::new(environment.network.clone());
        let create_rpc_client = || rpc.create_client_on_runtime(Some(Handle::current()));
        let node = Arc::new(Node {
            control_rpc: create_rpc_client(),
            append_rpc: create_rpc_client().create_urgent_client(),
            snapshot_rpc: rpc.create_bulk_client(Some(environment.get_bulk_runtime())),
            ping_rpc: create_rpc_client(),
            snapshot_build_lock: tokio::sync::Mutex::default(),
            low_space_start_time: Mutex::default(),
            links: Mutex::default(),
            slow_period: Default::default(),
            is_stopping: AtomicBool::new(false),
            max_voter_count: AtomicUsize::new(usize::MAX),
            member_source: RwLock::default(),
            founding_check: RwLock::new(Box::new(|_| Ok(()))),
            start_time: Instant::now(),
            environment,
            config,
            raft_config,
            wal,
        });
        let open_groups = Arc::<OpenGroups>::default();
        handlers::add_routes(router, &open_groups);
        tokio::spawn(node.clone().monitor_disk_space());
        tokio::spawn(compaction::compact_logs(node.clone(), open_groups.clone()));
        tokio::spawn(erasure::erase_deleted_data(
            node.clone(),
            open_groups.clone(),
            quarantined_names,
        ));
        tokio::spawn(snapshot_reserve::maintain_reserve(node.clone(), open_groups.clone()));
        tokio::spawn(scrubbing::scrub_files(node.clone(), open_groups.clone()));
        tokio::spawn(peer_latency::probe_peers(node.clone(), open_groups.clone()));
        let unopened_groups = Arc::new(Mutex::new(stored_groups));
        Ok(Self {
            node,
            open_groups,
            unopened_groups,
            override_markers,
            state_machine_type: PhantomData,
        })
    }

    /// Makes this node found a group only while `check` accepts the group's ID. Its error is logged as
    /// the reason to wait. Must precede [`Self::open_group`].
    pub fn set_founding_check(
        &self,
        check: impl Fn(u32) -> Result<(), String> + Send + Sync + 'static,
    ) {
        *self.node.founding_check.write() = Box::new(check);
    }

    /// For groups that take their member lists from their own state, which an old disk makes old too.
    /// `list_members` returns the members according to nodes outside the group, or the reason to wait for
    /// them. Must precede [`Self::open_group`].
    pub fn set_member_source(
        &self,
        list_members: impl Fn() -> Result<Vec<String>, String> + Send + Sync + 'static,
    ) {
        *self.node.member_source.write() = Some(Box::new(list_members));
    }

    /// Makes only the first `voter_count` members of each list voters. A later member stays a voter until
    /// one joint change replaces it, and keeps its data until it leaves the list.
    pub fn set_max_voter_count(&self, voter_count: usize) {
        self.node.max_voter_count.store(voter_count, Ordering::Relaxed);
    }

    /// Returns whether the volume has less than `min_free_disk_bytes`.
    pub fn is_space_low(&self) -> bool {
        self.node.is_space_low()
    }

    /// Makes this node hand over the groups that it leads, and accept no handover.
    pub fn begin_shutdown(&self) {
        self.node.is_stopping.store(true, Ordering::Relaxed);
    }

    /// Returns the groups that the directory knows and that are not open. Each of them must be opened,
    /// even if this node is no longer a member: until then its entries keep the WAL from being trimmed.
    pub fn list_unopened_groups(&self) -> Vec<u32> {
        self.unopened_groups.lock().keys().copied().collect()
    }

    /// Returns the groups whose status a peer has asked for while they were not open. Each of them must
    /// be opened: this node may be a voter that has lost its disk, and the others wait for it to say so.
    pub fn subscribe_to_requested_groups(&self) -> watch::Receiver<BTreeSet<u32>> {
        self.open_groups.requested_ids.subscribe()
    }

    /// Starts this node's part in a group, and returns without waiting for peers or for recovery.
    ///
    /// `state_machine` must be in its initial state. `members` holds the addresses that should
    /// replicate the group, the preferred leader first; an empty list changes nothing. A node may open
    /// a group that it is not a member of, at no cost.
    ///
    /// Members that have never held the group create it. A change must therefore keep a member that
    /// holds it, unless the new members opened the group while it had its previous members.
    pub async fn open_group(
        &self,
        group_id: u32,
        state_machine: Arc<S>,
        members: watch::Receiver<Vec<String>>,
    ) -> Result<Group<S>> {
        let (reset_requests, reset_receiver) = mpsc::channel(1);
        let has_override = self.node.config.force_recovery.is_some()
            && !self.override_markers.recovered_group_ids.contains(&group_id);
        let former_survivors = self.override_markers.former_survivors.get(&group_id);
        let group = Arc::new(GroupState {
            node: self.node.clone(),
            id: group_id,
            format_version: S::FORMAT_VERSION,
            members,
            replica: RwLock::default(),
            leadership: watch::Sender::default(),
            leader_hint: RwLock::default(),
            required_peers: Mutex::default(),
            read_rounds: Default::default(),
            reset_requests,
            identity_writer: Default::default(),
            is_override_pending: has_override.into(),
            former_survivors: former_survivors.cloned().unwrap_or_default(),
        });
        match self.open_groups.groups.write().entry(group_id) {
            btree_map::Entry::Vacant(entry) => entry.insert(group.clone()),
            _ => return Err(error!(AlreadyExists, "group {group_id} is already open")),
        };
        let proposer = Proposer::new(group.clone(), state_machine);
        let stored_group = self.unopened_groups.lock().remove(&group_id);
        let supervisor = Supervisor::new(group.clone(), proposer.clone());
        tokio::spawn(supervisor.run(stored_group, reset_receiver));
        tokio::spawn(follow_load(proposer.clone().run()));
        tokio::spawn(follow_load(group.run_read_rounds()));
        Ok(Group { proposer })
    }
}

/// Also returns the names of the files that belong to no replica and were kept. Blocks.
fn recover_directory(
    environment: &Environment,
    config: &ReplicationConfig,
    format_version: u32,
) -> Result<(Arc<Wal>, StoredGroups, Vec<String>)> {
    let (file_system, directory) = (&*environment.file_system, &config.directory);
    file_system.create_directory(directory)?;
    // The previous process may have died between a rename and its sync.
    file_system.sync_directory(directory)?;
    let mut identities = read_identities(environment, directory)?;
    for (group_id, identity) in &identities {
        let stored_version = identity.format_version.unwrap_or(format_version);
        ensure!(
            stored_version <= format_version,
            InvalidArgument,
            "group {group_id} in {} has format version {stored_version}, expected at most {format_version}",
            directory.display()
        );
    }
    // An earlier release must refuse the directory before this one appends an entry.
    for (&group_id, identity) in &mut identities {
        if identity.format_version.is_some_and(|stored_version| stored_version < format_version) {
            identity.format_version = Some(format_version);
            identity.write_upgraded_file(file_system, directory, group_id)?;
        }
    }

    let replica_ids = identities.values().map(|identity| identity.replica_id).collect();
    let (wal, mut logs) = Wal::open(environment, config, &replica_ids, |error| {
        identities.iter_mut().try_for_each(|(&group_id, identity)| {
            if identity.origin == Origin::Unassigned {
                identity.replica_id = environment.random.generate_u64();
            } else if identity.has_data() {
                tracing::error!(%error, group_id, "the replica has lost synced data");
                identity.is_stale = true;
            }
            identity.write_file(file_system, directory, group_id)
        })
    })?;

    let snapshot_names: Vec<_> =
        identities.values().map(|identity| get_snapshot_name(identity.replica_id)).collect();
    let mut orphan_names = file_system.list_directory(directory)?;
    orphan_names.retain(|name| {
        name.starts_with(QUARANTINE_PREFIX)
            || (name.starts_with(SNAPSHOT_PREFIX) && !snapshot_names.contains(name))
    });
    if wal.had_unknown_replicas || !orphan_names.is_empty() {
        // The replacement of a corrupt identity must outlast this evidence that its replica held data.
        for (&group_id, identity) in &mut identities {
            if identity.format_version.replace(format_version).is_none() {
                identity.write_file(file_system, directory, group_id)?;
            }
        }
    } else {
        // A corrupt identity of a replica without data would keep its group from being founded.
        identities.retain(|_, identity| identity.format_version.is_some());
    }

    // While a replica is stale, every complete file may matter to an operator.
    let has_stale_replica = identities.values().any(|identity| identity.is_stale);
    for name in orphan_names.extract_if(.., |name| !has_stale_replica || is_partial_snapshot(name))
    {
        file_system.remove_file(&directory.join(name))?;
    }
    let stored_groups = identities.into_iter().map(|(group_id, identity)| {
        let log = logs.remove(&identity.replica_id).unwrap_or_default();
        (group_id, (identity, log))
    });
    Ok((wal, stored_groups.collect(), orphan_names))
}
