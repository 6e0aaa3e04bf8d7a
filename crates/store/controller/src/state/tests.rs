use std::time::Duration;

use pagefork_membership::SharedBootstrapId;
use pagefork_protocol::{
    cluster::{ClusterMap, NodeInfo, NodeRole},
    directory::{DirectoryEntry, ListTenants},
    tenant::{Engine, TenantSettings},
};
use pagefork_replication::StateMachine;
use pagefork_types::{ErrorCode, PartitionId, TenantId, codec, error};

use super::{
    directory::{OUTCOME_RETENTION, REMOVAL_RETENTION},
    *,
};
use crate::{ControllerConfig, state_machine::ControllerStateMachine};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const DELETE: DirectoryChange = DirectoryChange::Delete { purge: false };
const RESTORE: DirectoryChange = DirectoryChange::Restore { tenant_id: None };

fn get_create_change() -> DirectoryChange {
    let layout = ControllerConfig::default().tenant_layout;
    DirectoryChange::Create { engine: Engine::Sqlite, layout, settings: TenantSettings::default() }
}

#[derive(Default)]
pub(crate) struct Fixture {
    pub state: ControllerState,
    time: Timestamp,
    last_request_key: DirectoryRequestKey,
}

impl Fixture {
    pub fn new(log_replica_count: u32, partition_count: Option<u32>) -> Self {
        let mut fixture = Self::default();
        let settings = ClusterSettings {
            controller_addresses: vec!["controller:1".to_owned()],
            log_replica_count,
            storage_replica_count: 1,
            partition_count: partition_count
                .map_or_else(Default::default, crate::PartitionCount::Fixed),
        };
        fixture.apply_command(Command::InitializeCluster(settings)).unwrap();
        fixture
    }

    /// Three partitions, each on a log node of its own.
    fn create_serving() -> Self {
        let mut fixture = Self::new(1, None);
        fixture.add_log_nodes(&["a", "b", "c"]);
        fixture.register_node(NodeRole::Storage, "storage:1", "a").unwrap();
        fixture.apply_command(Command::MarkFounded([1, 2, 3].map(PartitionId).into())).unwrap();
        fixture
    }

    /// Also passes the state through its stored encoding, as a snapshot does.
    pub fn apply_command(&mut self, command: Command) -> Result<()> {
        self.state = codec::decode(&codec::encode(&self.state)).unwrap();
        self.state.apply_entry(self.time, vec![command]).remove(0)
    }

    fn advance_time(&mut self, duration: Duration) {
        self.time = self.time + duration;
        self.apply_command(Command::AdvanceTime).unwrap();
    }

    pub fn get_map(&self) -> &ClusterMap {
        self.state.membership.get_map()
    }

    pub fn register_node(&mut self, role: NodeRole, address: &str, domain: &str) -> Result<()> {
        let (address, failure_domain) = (address.to_owned(), domain.to_owned());
        let descriptor = NodeDescriptor { role, address, failure_domain, public_url: None };
        self.apply_command(Command::RegisterNode(descriptor))
    }

    pub fn add_log_nodes(&mut self, domains: &[&str]) {
        for domain in domains {
            let address = format!("log:{}", self.get_map().nodes.len());
            self.register_node(NodeRole::Log, &address, domain).unwrap();
        }
    }

    pub fn lose_nodes(&mut self, node_ids: &[u32]) {
        let node_ids: Vec<_> = node_ids.iter().copied().map(NodeId).collect();
        self.apply_command(Command::MarkUnreachable(node_ids.clone())).unwrap();
        self.apply_command(Command::MarkLost(node_ids)).unwrap();
    }

    pub fn list_replica_domains(&self) -> Vec<String> {
        let map = self.get_map();
        let get_domain =
            |&id: &NodeId| map.get_node(id).unwrap().descriptor.failure_domain.as_str();
        map.partitions
            .iter()
            .map(|partition| partition.replicas.iter().map(get_domain).collect())
            .collect()
    }

    fn begin_change(
        &mut self,
        request_key: u128,
        name: &str,
        change: DirectoryChange,
    ) -> Result<()> {
        self.apply_command(Command::BeginChange { request_key, name: name.to_owned(), change })
    }

    fn finish_changes(&mut self, result: RecordResult) {
        for (operation_id, _) in self.state.directory.list_operations(0) {
            let command = Command::FinishChange { operation_id, result: result.clone() };
            self.apply_command(command.clone()).unwrap();
            self.apply_command(command).unwrap();
        }
    }

    /// The partition accepts the record, and retains a deleted tenant for a day.
    fn run_change(
        &mut self,
        name: &str,
        change: DirectoryChange,
    ) -> Result<DirectoryEntry, ErrorCode> {
        self.last_request_key += 1;
        let request_key = u128::MAX - self.last_request_key;
        let is_restorable = matches!(change, DirectoryChange::Delete { purge: false });
        self.begin_change(request_key, name, change).map_err(|error| error.code)?;
        self.finish_changes(Ok(is_restorable.then_some(self.time + DAY)));
        self.state.directory.get_outcome(request_key).unwrap().map_err(|error| error.code)
    }

    fn create_tenant(&mut self, name: &str) -> TenantId {
        self.run_change(name, get_create_change()).unwrap().id
    }

    /// Reads one entry per page.
    fn list_tenant_ids(&self, deleted: bool) -> Vec<TenantId> {
        let read_page = |after| {
            self.state
                .directory
                .list_tenants(ListTenants { deleted, after, limit: 1 })
                .unwrap()
                .pop()
        };
        std::iter::successors(read_page(None), |entry| {
            read_page(Some((entry.name.clone(), entry.id)))
        })
        .map(|entry| entry.id)
        .collect()
    }
}

#[test]
fn create_partitions_once_enough_failure_domains_have_joined() {
    let mut fixture = Fixture::new(3, None);
    fixture.add_log_nodes(&["a", "a", "b"]);
    assert_eq!(fixture.get_map().partitions, []);
    assert_eq!(fixture.run_change("acme", get_create_change()), Err(ErrorCode::Unavailable));

    fixture.add_log_nodes(&["c"]);
    assert_eq!(fixture.list_replica_domains(), ["abc", "abc", "bac", "cab"]);
    let mut leaders: Vec<_> =
        fixture.get_map().partitions.iter().map(|partition| partition.replicas[0].0).collect();
    leaders.sort();
    assert_eq!(leaders, [1, 2, 3, 4]);
}

#[test]
fn place_at_most_two_of_five_replicas_in_one_failure_domain() {
    let mut fixture = Fixture::new(5, Some(1));
    fixture.add_log_nodes(&["a", "a", "a", "b", "b"]);
    assert_eq!(fixture.get_map().partitions, []);
    fixture.add_log_nodes(&["c", "c"]);
    assert_eq!(fixture.list_replica_domains(), ["abcab"]);
}

#[test]
fn keep_node_id_and_role_of_an_address() {
    let mut fixture = Fixture::create_serving();
    let map = fixture.get_map().clone();
    fixture.register_node(NodeRole::Storage, "storage:1", "a").unwrap();
    let error = fixture.register_node(NodeRole::Log, "storage:1", "a").unwrap_err();
    assert_eq!((error.code, fixture.get_map()), (ErrorCode::InvalidArgument, &map));

    for _ in 0..2 {
        fixture.apply_command(Command::MarkUnreachable(vec![NodeId(4)])).unwrap();
    }
    assert_eq!(fixture.get_map().nodes[3].state, NodeState::Unreachable);
    fixture.register_node(NodeRole::Storage, "storage:1", "a").unwrap();
    let expected_node = NodeInfo { version: map.version + 2, ..map.nodes[3].clone() };
    assert_eq!(fixture.get_map().nodes[3..], [expected_node]);
}

#[test]
fn place_tenants_on_the_least_loaded_available_partition() {
    let mut fixture = Fixture::create_serving();
    let create_tenant =
        |fixture: &mut Fixture, name| fixture.create_tenant(name).get_initial_partition_id();
    assert_eq!(["a", "b", "c"].map(|name| create_tenant(&mut fixture, name).0), [1, 2, 3]);
    fixture.run_change("c", DirectoryChange::Delete { purge: true }).unwrap();
    assert_eq!(create_tenant(&mut fixture, "d"), PartitionId(3));
    fixture.apply_command(Command::MarkUnreachable(vec![NodeId(1)])).unwrap();
    assert_eq!(create_tenant(&mut fixture, "e"), PartitionId(2));
}

#[test]
fn hide_and_lock_a_name_until_its_partition_answers() {
    let mut fixture = Fixture::create_serving();
    for _ in 0..2 {
        fixture.begin_change(1, "acme", get_create_change()).unwrap();
    }
    assert_eq!(fixture.state.directory.list_operations(0).len(), 1);
    assert_eq!(fixture.list_tenant_ids(false), []);
    assert_eq!(fixture.begin_change(2, "acme", DELETE).unwrap_err().code, ErrorCode::Unavailable);

    let refusal = error!(InvalidArgument, "retention_seconds is too large");
    fixture.finish_changes(Err(refusal.clone()));
    assert_eq!(fixture.state.directory.get_outcome(1), Some(Err(refusal)));
    assert_eq!(fixture.create_tenant("acme"), TenantId::new(PartitionId(1), 2));
}

#[test]
fn ignore_delayed_duplicates_of_applied_and_refused_requests() {
    let mut fixture = Fixture::create_serving();
    fixture.create_tenant("acme");
    fixture.begin_change(1, "acme", get_create_change()).unwrap();
    fixture.begin_change(2, "acme", DELETE).unwrap();
    fixture.finish_changes(Ok(None));

    fixture.begin_change(1, "acme", get_create_change()).unwrap();
    let outcome = fixture.state.directory.get_outcome(1).unwrap();
    assert_eq!(outcome.unwrap_err().code, ErrorCode::AlreadyExists);
    let successor_id = fixture.create_tenant("acme");
    fixture.begin_change(2, "acme", DELETE).unwrap();
    fixture.finish_changes(Ok(None));
    assert_eq!(fixture.list_tenant_ids(false), [successor_id]);

    fixture.advance_time(OUTCOME_RETENTION);
    assert_eq!(fixture.state.directory.get_outcome(2), None);
}

#[test]
fn restore_the_last_deleted_tenant_or_a_given_one() {
    let mut fixture = Fixture::create_serving();
    let tenant_ids = [(); 2].map(|()| {
        let tenant_id = fixture.create_tenant("acme");
        fixture.run_change("acme", DELETE).unwrap();
        tenant_id
    });
    assert_eq!(fixture.list_tenant_ids(true), tenant_ids);
    assert_eq!(fixture.run_change("acme", RESTORE).unwrap().id, tenant_ids[1]);
    assert_eq!(fixture.run_change("acme", RESTORE), Err(ErrorCode::AlreadyExists));

    fixture.run_change("acme", DELETE).unwrap();
    let restore_first = DirectoryChange::Restore { tenant_id: Some(tenant_ids[0]) };
    assert_eq!(fixture.run_change("other", restore_first.clone()), Err(ErrorCode::TenantNotFound));
    assert_eq!(fixture.run_change("acme", restore_first).unwrap().restorable_until, None);
    fixture.advance_time(DAY);
    assert_eq!(fixture.list_tenant_ids(false), [tenant_ids[0]]);
    assert_eq!(fixture.list_tenant_ids(true), []);
}

#[test]
fn let_the_partition_decide_a_restore_that_races_expiry() {
    for (result, live_count) in [(Ok(None), 1), (Err(error!(TenantNotFound, "purged")), 0)] {
        let mut fixture = Fixture::create_serving();
        fixture.create_tenant("acme");
        fixture.run_change("acme", DELETE).unwrap();
        fixture.begin_change(1, "acme", RESTORE).unwrap();
        fixture.advance_time(DAY);
        fixture.finish_changes(result);
        assert_eq!(fixture.list_tenant_ids(false).len(), live_count);
        assert_eq!(fixture.list_tenant_ids(true), []);
    }
}

#[test]
fn list_only_the_last_change_of_each_name() {
    let mut fixture = Fixture::create_serving();
    let list_changes =
        |fixture: &Fixture, version| fixture.state.directory.name_changes.list_changes(version);
    fixture.create_tenant("a");
    let live_change = ("b".to_owned(), Some(fixture.create_tenant("b")));
    let known_version = list_changes(&fixture, 0).unwrap().version;
    assert!(list_changes(&fixture, known_version).is_none());

    fixture.run_change("a", DELETE).unwrap();
    let removal = ("a".to_owned(), None);
    assert_eq!(list_changes(&fixture, 0).unwrap().changes, [live_change.clone(), removal.clone()]);
    assert_eq!(list_changes(&fixture, known_version).unwrap().changes, [removal]);
    fixture.advance_time(REMOVAL_RETENTION);
    assert_eq!(list_changes(&fixture, 0).unwrap().changes, [live_change]);
}

#[test]
fn remove_a_lost_controller_only_while_another_has_taken_its_place() {
    let mut fixture = Fixture::new(1, None);
    let list_members = |fixture: &mut Fixture| {
        fixture.apply_command(Command::RemoveReplacedController).unwrap();
        fixture.state.membership.get_settings().unwrap().controller_addresses.join(",")
    };
    fixture.register_node(NodeRole::Controller, "controller:1", "a").unwrap();
    fixture.lose_nodes(&[1]);
    assert_eq!(list_members(&mut fixture), "controller:1");
    fixture.register_node(NodeRole::Controller, "controller:2", "b").unwrap();
    assert_eq!(list_members(&mut fixture), "controller:2");
    fixture.register_node(NodeRole::Controller, "controller:1", "a").unwrap();
    assert_eq!(list_members(&mut fixture), "controller:2,controller:1");
}

#[test]
fn readmit_only_the_nodes_that_a_forced_recovery_lost() {
    let mut fixture = Fixture::create_serving();
    assert_eq!(fixture.get_map().bootstrap_id, BootstrapId::Legacy);
    let (node_id, address) = (NodeId(9), "storage:2".to_owned());
    let descriptor = NodeDescriptor { address, ..fixture.get_map().nodes[3].descriptor.clone() };
    let readmit_node = |fixture: &mut Fixture| {
        let command =
            Command::ReadmitNode { node_id, descriptor: descriptor.clone(), map_version: 50 };
        fixture.apply_command(command).unwrap();
        fixture.get_map().get_node(node_id).map(|node| node.version)
    };
    assert_eq!(readmit_node(&mut fixture), None);
    let machine =
        ControllerStateMachine::new(Vec::new(), SharedBootstrapId::new(BootstrapId::Legacy));
    machine.restore_snapshot(fixture.state.clone());
    machine.handle_legacy_forced_recovery(Timestamp(500));
    fixture.state = machine.capture_snapshot();
    assert_eq!(readmit_node(&mut fixture), None);
    machine.handle_forced_recovery(Timestamp(1000));
    fixture.state = machine.capture_snapshot();
    fixture.register_node(NodeRole::Query, "query:1", "a").unwrap();
    let old_version = fixture.get_map().version;
    let version = readmit_node(&mut fixture).unwrap();
    assert!(version > old_version);
    fixture.apply_command(Command::RemoveNode { node_id, version }).unwrap();
    assert_eq!(readmit_node(&mut fixture), None);
}

#[test]
fn place_a_tenant_on_an_unfounded_partition_only_in_an_old_log() {
    let mut fixture = Fixture::new(1, None);
    fixture.add_log_nodes(&["a", "b"]);
    fixture.register_node(NodeRole::Storage, "storage:1", "a").unwrap();
    assert_eq!(fixture.run_change("acme", get_create_change()), Err(ErrorCode::Unavailable));
    let (name, change) = ("acme".to_owned(), get_create_change());
    fixture.apply_command(Command::LegacyBeginChange { request_key: 1, name, change }).unwrap();

    // The partition may have created the tenant, so it is neither replaced nor known to be founded.
    fixture.lose_nodes(&[1]);
    assert_eq!(fixture.state.plan_replacement(PartitionId(1), true), None);
    assert!(!fixture.state.directory.has_created_tenant(PartitionId(1)));
    fixture.finish_changes(Ok(None));
    assert!(fixture.state.directory.has_created_tenant(PartitionId(1)));
}

#[test]
fn fuzz_commands_and_snapshots() {
    pagefork_fuzz::fuzz_type::<Command>();
    let mut fixture = Fixture::create_serving();
    fixture.begin_change(1, "acme", get_create_change()).unwrap();
    let valid_bytes = codec::encode(&fixture.state);
    pagefork_fuzz::run_cases("controller state", 5000, |random| {
        let mut bytes = valid_bytes.clone();
        pagefork_fuzz::mutate_bytes(&mut bytes, random);
        codec::decode::<ControllerState>(&bytes).is_ok()
    });
}

#[test]
fn reproduce_the_map_from_the_changes_since_any_earlier_version() {
    let mut fixture = Fixture::new(3, None);
    let mut maps = vec![ClusterMap::default()];
    for index in 0..90 {
        let role = [NodeRole::Log, NodeRole::Storage, NodeRole::Query][index % 3];
        fixture.register_node(role, &index.to_string(), &(index / 30).to_string()).unwrap();
        maps.push(fixture.get_map().clone());
    }
    let node = fixture.get_map().nodes[2].clone();
    fixture.apply_command(Command::RemoveNode { node_id: node.id, version: node.version }).unwrap();
    maps.push(fixture.get_map().clone());
    fixture.apply_command(Command::MarkUnreachable(vec![NodeId(1)])).unwrap();

    let create_update = |map: &ClusterMap| fixture.state.membership.create_map_update(map.version);
    for map in &maps {
        assert_eq!(create_update(map).unwrap().apply_to(map), *fixture.get_map());
    }
    let changes = create_update(maps.last().unwrap()).unwrap().changes;
    assert_eq!((changes.nodes.len(), changes.partitions.len()), (1, 0));
    assert!(create_update(fixture.get_map()).is_none());

    maps.push(fixture.get_map().clone());
    let mut partitions = fixture.get_map().partitions.iter();
    let partition_id = partitions.find(|it| it.replicas.contains(&NodeId(1))).unwrap().id;
    fixture.apply_command(Command::ReplacePartition(partition_id)).unwrap();
    assert_eq!(fixture.get_map().get_partition(partition_id), None);
    for map in &maps {
        let update = fixture.state.membership.create_map_update(map.version).unwrap();
        assert_eq!(update.apply_to(map), *fixture.get_map());
    }
}

#[test]
fn give_every_cell_each_failure_domain_when_they_join_one_after_another() {
    let mut fixture = Fixture::new(1, Some(40));
    fixture.add_log_nodes(&["a"]);
    for index in 0..120 {
        let domain = (index / 40).to_string();
        fixture.register_node(NodeRole::Storage, &index.to_string(), &domain).unwrap();
    }
    let map = fixture.get_map();
    let mut cells = std::collections::BTreeMap::<_, Vec<_>>::new();
    for node in map.list_nodes(NodeRole::Storage) {
        cells.entry(node.assignment.cell_id).or_default().push(&node.descriptor.failure_domain);
    }
    for (cell_id, mut domains) in cells {
        assert!((12..24).contains(&domains.len()), "{domains:?}");
        assert!(map.partitions.iter().any(|partition| partition.cell_id == cell_id));
        domains.dedup();
        assert_eq!(domains, ["0", "1", "2"]);
    }
}

/// The archive in tests/releases holds every other command.
#[test]
fn keep_the_encoding_of_commands_that_need_a_larger_cluster() {
    let (node_id, partition_id) = (NodeId(7), PartitionId(8));
    let commands = [
        Command::MarkLost(vec![node_id]),
        Command::RemoveReplacedController,
        Command::SetReplicas { partition_id, version: 9, replicas: vec![node_id] },
        Command::ChangeLoad(LoadChange::Partition { partition_id, requests_per_second: 9 }),
        Command::ChangeLoad(LoadChange::StorageNode {
            node_id,
            is_disk_full: true,
            offloaded_percent: 10,
        }),
    ];
    let expected_encodings: [&[u8]; 5] =
        [&[4, 1, 7], &[5], &[8, 8, 9, 1, 7], &[9, 0, 8, 9], &[9, 1, 7, 1, 10]];
    assert_eq!(commands.map(|command| codec::encode(&command)), expected_encodings);
}

#[test]
fn decode_snapshots_of_format_versions_2_and_3() {
    let mut fixture = Fixture::create_serving();
    fixture.run_change("acme", get_create_change()).unwrap();
    fixture.apply_command(Command::SetBootstrapId(BootstrapId::Upgraded(7))).unwrap();
    fixture.state.membership.skip_lost_partition_ids(Timestamp(1));
    let (expected, map_bytes) = (codec::encode(&fixture.state), codec::encode(fixture.get_map()));
    // Version 3 lacks the directory's last field, which is an empty map here.
    let directory_bytes = codec::encode(&fixture.state.directory);
    let mut windows = expected.windows(directory_bytes.len());
    let directory_offset = windows.position(|it| it == &directory_bytes[..]).unwrap();
    let mut bytes = expected.to_vec();
    assert_eq!(bytes.remove(directory_offset + directory_bytes.len() - 1), 0);
    // It also lacks the state's `extensions`, and the map's last fields, `moved_tenants` and `extensions`.
    assert_eq!(bytes.pop(), Some(0));
    let map_offset = expected.windows(map_bytes.len()).position(|it| it == &map_bytes[..]).unwrap();
    assert_eq!(bytes.remove(map_offset + map_bytes.len() - 1), 0);
    assert_eq!(bytes.remove(map_offset + map_bytes.len() - 2), 0);
    let state = ControllerStateMachine::decode_older_snapshot(3, &bytes).unwrap();
    assert_eq!(codec::encode(&state), expected);
    // Version 2 also lacks `upgraded_node_ids`, which is an empty set here.
    assert_eq!(bytes.remove(map_offset + map_bytes.len() - 3), 0);
    // It also lacks `tenant_refusals`, whose two collections are empty here.
    assert_eq!(bytes.split_off(bytes.len() - 2), [0, 0]);
    let state = ControllerStateMachine::decode_older_snapshot(2, &bytes).unwrap();
    assert_eq!(codec::encode(&state), expected);
}

#[test]
fn repeat_a_rotation_only_within_the_retention_period() {
    let mut fixture = Fixture::create_serving();
    let change =
        ChangeTokenKeys::Rotate { request_key: 1, kind: KeyKind::Signing, salt: 1, overlap: None };
    for (delay, command, expected_key_id) in [
        (Duration::ZERO, Command::RotateTokenKey(change.clone()), 3),
        (OUTCOME_RETENTION / 2, Command::RotateTokenKey(change.clone()), 3),
        (OUTCOME_RETENTION / 2, Command::ChangeTokenKeys(change.clone()), 3),
        (Duration::ZERO, Command::RotateTokenKey(change.clone()), 4),
        (Duration::ZERO, Command::RotateTokenKey(change), 4),
    ] {
        fixture.advance_time(delay);
        fixture.apply_command(command).unwrap();
        assert_eq!(fixture.state.find_created_key(1).unwrap().id, expected_key_id);
    }
    assert!(fixture.state.is_request_key_used(1));
    fixture.advance_time(OUTCOME_RETENTION);
    assert!(!fixture.state.is_request_key_used(1));
}
