//! Cut links, their repair, and the replacement of a log node, under a stream of commits.

use std::{slice, time::Duration};

use futures_util::future::join_all;
use pagefork_controller::ControllerConfig;
use pagefork_membership::ClusterHealth;
use pagefork_protocol::{
    cluster::{GetPartitionStatus, NodeRole, NodeState, Ping},
    lookup::{LockRequest, OpenSnapshot, TimelineEvent},
    tenant::Position,
};
use pagefork_simulated_platform::{Host, Simulation, run_simulation};
use pagefork_store_client::{BranchAddress, CommitBuilder};
use pagefork_types::{Lsn, PartitionId};
use tokio::time::{self, Instant};

use crate::{
    cluster::{RECOVERY_TIMEOUT, TestCluster, TestNode},
    tenant::{TestTenant, create_client},
};

/// Commits and reads for `duration`, and asserts that no such pair takes longer than `max_latency`.
async fn check_latency(tenant: &mut TestTenant, duration: Duration, max_latency: Duration) {
    let end_time = Instant::now() + duration;
    while Instant::now() < end_time {
        let start_time = Instant::now();
        tenant.write_pages(0..1, 1).await.unwrap();
        tenant.verify_pages().await;
        let latency = start_time.elapsed();
        assert!(latency <= max_latency, "latency={latency:?}, expected at most {max_latency:?}");
        time::sleep(Duration::from_millis(100)).await;
    }
}

fn get_partition_id(tenant: &TestTenant) -> PartitionId {
    tenant.get_main_address().tenant_id.get_initial_partition_id()
}

fn find_preferred_leader<'a>(cluster: &'a TestCluster, tenant: &TestTenant) -> &'a TestNode {
    let address = &cluster.cluster.get_map().list_replica_addresses(get_partition_id(tenant))[0];
    cluster.log_nodes.iter().find(|node| node.config.descriptor.address == *address).unwrap()
}

async fn is_leader(cluster: &TestCluster, tenant: &TestTenant, node: &TestNode) -> bool {
    let request = GetPartitionStatus { partition_id: get_partition_id(tenant) };
    let address = &node.config.descriptor.address;
    cluster.cluster.get_rpc_client().send_request(address, &request).await.is_ok()
}

fn list_hosts(cluster: &TestCluster) -> Vec<Host> {
    let nodes = [&cluster.controllers, &cluster.log_nodes, &cluster.storage_nodes];
    let hosts = nodes.into_iter().flatten().map(|node| node.host.clone());
    hosts.chain([cluster.query_host.clone()]).collect()
}

#[test]
fn serve_through_a_follower_and_report_the_cut_link() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 1).await.unwrap();
        let leader = find_preferred_leader(&cluster, &tenant);
        assert!(is_leader(&cluster, &tenant, leader).await);
        let query_hosts = slice::from_ref(&cluster.query_host);
        simulation.partition_network(query_hosts, slice::from_ref(&leader.host));
        check_latency(&mut tenant, Duration::from_secs(1), Duration::from_millis(600)).await;
        check_latency(&mut tenant, Duration::from_secs(12), Duration::from_millis(50)).await;
        // Large records use other connections.
        tenant.write_pages(16..600, 2).await.unwrap();
        tenant.verify_pages().await;

        let map = cluster.cluster.get_map();
        let [query_id, leader_id] = ["Query0:1", &leader.config.descriptor.address]
            .map(|address| map.find_node(address).unwrap().id);
        assert_eq!(
            ClusterHealth::collect_health(&cluster.cluster).await.list_problems(),
            [format!("query node {query_id} cannot reach node {leader_id}")]
        );

        // Only a route that has returned to the direct link is unaffected by a cut from the followers.
        simulation.heal_network();
        time::sleep(Duration::from_secs(8)).await;
        assert_eq!(ClusterHealth::collect_health(&cluster.cluster).await.list_problems(), [""; 0]);
        for node in
            cluster.log_nodes.iter().filter(|it| it.host.get_name() != leader.host.get_name())
        {
            simulation.partition_network(query_hosts, slice::from_ref(&node.host));
        }
        let start_time = Instant::now();
        tenant.write_pages(0..1, 3).await.unwrap();
        assert!(start_time.elapsed() < Duration::from_millis(50));
    });
}

#[test]
fn create_a_tenant_while_the_controllers_cannot_reach_the_log_leader() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let tenant = TestTenant::create(&cluster, 0).await;
        let leader = find_preferred_leader(&cluster, &tenant);
        let hosts = Vec::from_iter(cluster.controllers.iter().map(|it| it.host.clone()));
        simulation.partition_network(slice::from_ref(&leader.host), &hosts);
        let mut partition_ids = Vec::new();
        for index in 1..=cluster.cluster.get_map().partitions.len() as u128 {
            partition_ids.push(get_partition_id(&TestTenant::create(&cluster, index).await));
        }
        assert!(partition_ids.contains(&get_partition_id(&tenant)));
        assert!(is_leader(&cluster, &tenant, leader).await);
    });
}

#[test]
fn read_no_outdated_head_from_a_replaced_leader() {
    for seed in 0..4 {
        run_simulation(seed, async |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let mut tenant = TestTenant::create(&cluster, 1).await;
            tenant.write_pages(0..1, 1).await.unwrap();
            let reader = TestNode::new(&simulation, NodeRole::Query, 1);
            let client = create_client(&reader.host, reader.start_process().await.unwrap());
            let address = tenant.get_main_address();
            let open_head = || client.open_snapshot(&address, Position::Head);
            let old_lsn = open_head().await.unwrap().get_info().lsn;

            // The reader's lookup waits for the leader, which resumes before it notices the election.
            let leader = &find_preferred_leader(&cluster, &tenant).host;
            let mut other_hosts = list_hosts(&cluster);
            other_hosts.retain(|host| host.get_name() != leader.get_name());
            simulation.partition_network(slice::from_ref(leader), &other_hosts);
            leader.pause_process();
            tenant.write_pages(0..1, 2).await.unwrap();
            let resume_leader = async {
                time::sleep(Duration::from_millis(20)).await;
                leader.resume_process();
            };
            let (snapshot, ()) = tokio::join!(open_head(), resume_leader);
            assert!(snapshot.unwrap().get_info().lsn > old_lsn);
        });
    }
}

#[test]
fn reach_the_leader_through_two_relays() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 1).await.unwrap();
        let leader = &find_preferred_leader(&cluster, &tenant).host;
        let mut followers = Vec::from_iter(cluster.log_nodes.iter().map(|node| node.host.clone()));
        followers.retain(|host| host.get_name() != leader.get_name());
        let query_hosts = slice::from_ref(&cluster.query_host);
        simulation.partition_network(query_hosts, &[leader.clone(), followers[0].clone()]);
        simulation.partition_network(slice::from_ref(leader), &followers[1..]);
        for version in 2..20 {
            tenant.write_pages(0..1, version).await.unwrap();
            tenant.verify_pages().await;
            time::sleep(Duration::from_secs(1)).await;
        }
    });
}

#[test]
fn replace_the_cached_route_of_a_crashed_relay() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let partition_id = get_partition_id(&TestTenant::create(&cluster, 1).await);
        let target = &cluster.storage_nodes[0].host;
        simulation.partition_network(slice::from_ref(&cluster.query_host), slice::from_ref(target));
        let find_route =
            || cluster.cluster.find_node_route(format!("{}:1", target.get_name()), partition_id);
        let route = find_route().await;
        let relay = cluster.log_nodes.iter().find(|node| route.contains(node.host.get_name()));
        relay.unwrap().host.crash_process();
        time::sleep(Duration::from_millis(100)).await;
        let (route, rpc) = (find_route().await, cluster.cluster.get_rpc_client());
        rpc.call(&route, &Ping, RECOVERY_TIMEOUT).await.unwrap();
    });
}

#[test]
fn leave_no_lock_behind_when_a_confirming_follower_is_late() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let tenant = TestTenant::create(&cluster, 1).await;
        let writer = TestNode::new(&simulation, NodeRole::Query, 1);
        let client = create_client(&writer.host, writer.start_process().await.unwrap());
        let address = tenant.get_main_address();
        let take_and_release_lock = async || {
            client.lock_branch(&address, Duration::ZERO).await.unwrap();
            time::sleep(Duration::from_millis(50)).await;
        };
        take_and_release_lock().await;
        take_and_release_lock().await;

        // The leader is asked to confirm itself, and does so only after the follower and the lock's release.
        let leader = &find_preferred_leader(&cluster, &tenant).host;
        let mut followers = Vec::from_iter(cluster.log_nodes.iter().map(|node| node.host.clone()));
        followers.retain(|host| host.get_name() != leader.get_name());
        simulation.partition_network(slice::from_ref(leader), &followers);
        followers.iter().for_each(Host::pause_process);
        let resume_followers = async {
            time::sleep(Duration::from_millis(20)).await;
            followers.iter().for_each(Host::resume_process);
        };
        tokio::join!(take_and_release_lock(), resume_followers);
        simulation.heal_network();
        time::sleep(Duration::from_secs(1)).await;
        take_and_release_lock().await;
    });
}

#[test]
fn read_a_nested_fork_while_storage_nodes_cannot_reach_the_log() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 1).await.unwrap();
        time::sleep(Duration::from_secs(1)).await;
        let [storage_hosts, log_hosts] = [&cluster.storage_nodes, &cluster.log_nodes]
            .map(|nodes| Vec::from_iter(nodes.iter().map(|node| node.host.clone())));
        simulation.partition_network(&storage_hosts, &log_hosts);
        assert_nested_fork_is_readable(&tenant).await;
    });
}

#[test]
fn read_a_nested_fork_while_storage_nodes_can_open_no_connection() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 1).await.unwrap();
        for node in &cluster.storage_nodes {
            simulation.block_outbound_connections(&node.host);
            simulation.reset_connections(&node.host);
        }
        time::sleep(Duration::from_secs(1)).await;
        assert_nested_fork_is_readable(&tenant).await;
    });
}

async fn assert_nested_fork_is_readable(tenant: &TestTenant) {
    tenant.fork_branch("child").await.unwrap();
    tenant.fork_from_parent("grandchild", "child").await.unwrap();
    let address = BranchAddress { name: "grandchild".to_owned(), ..tenant.get_main_address() };
    let snapshot = tenant.client.open_snapshot(&address, Position::Head).await.unwrap();
    let page = snapshot.read_page_uncached(0).await.unwrap();
    assert!(page == crate::tenant::generate_page(0, 1));
}

#[test]
fn mark_a_storage_node_that_reaches_only_a_query_node_as_lost() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let node = &cluster.storage_nodes[0];
        let mut maps = node.start_process().await.unwrap().subscribe_to_map();
        maps.wait_for(|map| map.find_node("Query0:1").is_some()).await.unwrap();
        let peers = [&cluster.controllers[..], &cluster.log_nodes, &cluster.storage_nodes[1..]];
        let peer_hosts = Vec::from_iter(peers.into_iter().flatten().map(|it| it.host.clone()));
        let address = &node.config.descriptor.address;
        let get_state = || cluster.cluster.get_map().find_node(address).unwrap().state;

        simulation.partition_network(slice::from_ref(&node.host), &peer_hosts);
        time::sleep(ControllerConfig::default().replacement_timeout + RECOVERY_TIMEOUT).await;
        assert_eq!(get_state(), NodeState::Lost);

        simulation.heal_network();
        time::sleep(RECOVERY_TIMEOUT).await;
        assert_eq!(get_state(), NodeState::Healthy);
    });
}

#[test]
fn send_only_the_commits_of_the_locked_branch_with_a_grant() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 1).await.unwrap();
        let BranchAddress { tenant_id, principal, name: branch } = tenant.get_main_address();
        let lock = Some(LockRequest {
            owner: 1,
            timeout: Duration::from_secs(1),
            node_id: None,
            commit_lsn: None,
        });
        let (position, known_lsn) = (Position::Head, Some(Lsn::ZERO));
        let request = OpenSnapshot { tenant_id, principal, branch, position, lock, known_lsn };
        let node = TestNode::new(&simulation, NodeRole::Query, 1);
        let node = node.start_process().await.unwrap();
        let response = node.query_tenant(&request).await;
        let events = response.unwrap().update.unwrap().events;
        assert!(matches!(events[..], [TimelineEvent::Committed { .. }]), "{events:?}");
    });
}

#[test]
fn update_the_map_of_nodes_that_cannot_reach_the_controllers() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let (mut hosts, mut handles) =
            (vec![cluster.query_host.clone()], vec![cluster.cluster.clone()]);
        for node in [&cluster.log_nodes[0], &cluster.storage_nodes[0]] {
            hosts.push(node.host.clone());
            handles.push(node.start_process().await.unwrap());
        }
        let controller_hosts = Vec::from_iter(cluster.controllers.iter().map(|it| it.host.clone()));
        simulation.partition_network(&hosts, &controller_hosts);
        for index in 3..5 {
            let node = TestNode::new(&simulation, NodeRole::Storage, index);
            node.start_process().await.unwrap();
            time::sleep(Duration::from_secs(5)).await;
            for handle in &handles {
                assert!(handle.get_map().find_node(&node.config.descriptor.address).is_some());
            }
        }
    });
}

#[test]
fn reach_the_controller_through_any_one_member() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        for index in 0..3 {
            let mut hosts: Vec<_> = cluster.controllers.iter().map(|it| it.host.clone()).collect();
            hosts.remove(index);
            simulation.heal_network();
            simulation.partition_network(slice::from_ref(&cluster.query_host), &hosts);
            TestTenant::create(&cluster, index as u128).await;
        }
    });
}

#[test]
fn keep_committing_while_the_preferred_leader_returns() {
    for (seed, (is_replaced, outage_seconds)) in
        (0..).zip([(false, 4), (false, 7), (false, 14), (true, 4), (true, 7)])
    {
        run_simulation(seed, async |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let mut tenant = TestTenant::create(&cluster, 1).await;
            tenant.write_pages(0..1, 1).await.unwrap();
            let node = find_preferred_leader(&cluster, &tenant);
            simulation.partition_network(slice::from_ref(&node.host), &list_hosts(&cluster));
            let outage = Duration::from_secs(outage_seconds);
            check_latency(&mut tenant, outage, Duration::from_millis(1500)).await;
            if is_replaced {
                node.erase_and_restart();
            }
            simulation.heal_network();
            check_latency(&mut tenant, Duration::from_secs(20), Duration::from_millis(150)).await;
            assert!(is_leader(&cluster, &tenant, node).await);
        });
    }
}

#[test]
fn move_leadership_off_a_node_while_it_is_cut_from_storage_nodes() {
    for cut_count in [2, 3] {
        run_simulation(0, async |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let mut tenant = TestTenant::create(&cluster, 1).await;
            tenant.write_pages(0..1, 1).await.unwrap();
            let node = find_preferred_leader(&cluster, &tenant);
            let hosts = Vec::from_iter(cluster.storage_nodes.iter().map(|it| it.host.clone()));
            simulation.partition_network(slice::from_ref(&node.host), &hosts[..cut_count]);
            time::sleep(Duration::from_secs(20)).await;
            for _ in 0..30 {
                assert!(!is_leader(&cluster, &tenant, node).await);
                check_latency(&mut tenant, Duration::from_secs(1), Duration::from_secs(1)).await;
            }
            simulation.heal_network();
            time::sleep(Duration::from_secs(30)).await;
            assert!(is_leader(&cluster, &tenant, node).await);
        });
    }
}

#[test]
fn find_a_relayed_route_over_slow_links() {
    for delay_ms in (10..=70).step_by(10) {
        run_simulation(0, async |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let partition_id = get_partition_id(&TestTenant::create(&cluster, 1).await);
            let target = TestNode::new(&simulation, NodeRole::Query, 1);
            target.start_process().await.unwrap();
            // The connections of earlier searches expire.
            time::sleep(Duration::from_secs(10)).await;
            cut_links(&simulation, &cluster.query_host, slice::from_ref(&target));
            let delay = Duration::from_millis(delay_ms);
            simulation.set_network_delay(delay..=delay);
            let address = &target.config.descriptor.address;
            let route = cluster.cluster.find_node_route(address.clone(), partition_id).await;
            assert!(route.starts_with("Query1:1 via Log"), "delay_ms={delay_ms} route={route}");
        });
    }
}

fn cut_links(simulation: &Simulation, host: &Host, peers: &[TestNode]) {
    let peer_hosts = Vec::from_iter(peers.iter().map(|peer| peer.host.clone()));
    simulation.partition_network(slice::from_ref(host), &peer_hosts);
}

async fn assert_new_commit_is_readable(tenant: &mut TestTenant) {
    time::sleep(RECOVERY_TIMEOUT).await;
    tenant.write_pages(0..1, 2).await.unwrap();
    let result = tenant.open_head().await.unwrap().read_page_uncached(0).await;
    assert!(result.expect("the new commit is unreadable") == crate::tenant::generate_page(0, 2));
}

#[test]
fn deliver_records_through_two_relays() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 1).await.unwrap();
        let leader = &find_preferred_leader(&cluster, &tenant).host;
        let mut followers = cluster.log_nodes.clone();
        followers.retain(|node| node.host.get_name() != leader.get_name());
        cut_links(&simulation, leader, &followers[1..]);
        cut_links(&simulation, leader, &cluster.storage_nodes);
        cut_links(&simulation, &followers[0].host, &cluster.storage_nodes);
        assert_new_commit_is_readable(&mut tenant).await;
    });
}

#[test]
fn deliver_records_to_the_only_replica_that_a_query_node_reaches() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 1).await.unwrap();
        let leader = &find_preferred_leader(&cluster, &tenant).host;
        // Each log node reaches two replicas. Only the followers reach the query node's.
        for node in &cluster.log_nodes {
            let index = usize::from(node.host.get_name() != leader.get_name());
            cut_links(&simulation, &node.host, &cluster.storage_nodes[index..=index]);
        }
        cut_links(&simulation, &cluster.query_host, &cluster.storage_nodes[1..]);
        assert_new_commit_is_readable(&mut tenant).await;
    });
}

async fn pause_followers(cluster: &TestCluster, tenant: &TestTenant, duration: Duration) {
    let leader = find_preferred_leader(cluster, tenant);
    let hosts = cluster.log_nodes.iter().map(|node| &node.host);
    let followers = hosts.filter(|host| host.get_name() != leader.host.get_name());
    followers.clone().for_each(Host::pause_process);
    time::sleep(duration).await;
    followers.for_each(Host::resume_process);
}

#[test]
fn keep_locks_and_their_queue_while_a_leader_has_no_quorum() {
    // The longest pause exceeds the lease of a lock.
    for pause_ms in [600, 700, 900, 1500, 5000] {
        run_simulation(pause_ms, async move |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let tenant = TestTenant::create(&cluster, 1).await;
            time::sleep(Duration::from_secs(10)).await;
            let (leader, address) =
                (find_preferred_leader(&cluster, &tenant), tenant.get_main_address());
            assert!(is_leader(&cluster, &tenant, leader).await);
            let run_transaction = async |index: u64| {
                time::sleep(Duration::from_millis(20 * index)).await;
                let timeout = Duration::from_secs(60);
                let (base, lock) = tenant.client.lock_branch(&address, timeout).await.unwrap();
                time::sleep(Duration::from_secs(if index == 0 { 10 } else { 0 })).await;
                let attributes = base.get_info().attributes;
                let commit = CommitBuilder::new(base, address.principal, Vec::new());
                commit.commit(attributes, Some(lock)).await.unwrap();
                Instant::now()
            };
            let interrupt_term = async {
                time::sleep(Duration::from_millis(900)).await;
                pause_followers(&cluster, &tenant, Duration::from_millis(pause_ms)).await;
            };
            let (commit_times, ()) =
                tokio::join!(join_all((0..6).map(&run_transaction)), interrupt_term);
            assert!(commit_times.is_sorted(), "pause_ms={pause_ms}: {commit_times:?}");
        });
    }
}

#[test]
fn expire_a_failed_holders_lock_between_losses_of_the_quorum() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let tenant = TestTenant::create(&cluster, 1).await;
        time::sleep(Duration::from_secs(10)).await;
        let (node, address) =
            (TestNode::new(&simulation, NodeRole::Query, 1), tenant.get_main_address());
        let handle = node.start_process().await.unwrap();
        let (host, branch) = (node.host.clone(), address.clone());
        node.host.spawn_task(async move {
            let client = create_client(&host, handle);
            let _lock = client.lock_branch(&branch, Duration::ZERO).await.unwrap();
            std::future::pending::<()>().await;
        });
        time::sleep(Duration::from_secs(1)).await;
        assert!(tenant.client.lock_branch(&address, Duration::ZERO).await.is_err());
        node.host.crash_process();
        let repeat_pauses = async {
            for _ in 0..5 {
                time::sleep(Duration::from_millis(1500)).await;
                pause_followers(&cluster, &tenant, Duration::from_millis(700)).await;
            }
        };
        tokio::select! {
            result = tenant.client.lock_branch(&address, Duration::from_secs(60)) => drop(result.unwrap()),
            () = repeat_pauses => panic!("the lock has not expired"),
        }
    });
}
