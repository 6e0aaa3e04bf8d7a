//! When a branch may be taken from its owner, and what a query node without storage gives up.

use std::{slice, thread, time::Duration};

use pagefork_protocol::{
    cluster::NodeRole,
    ownership::{NODE_LEASE_DURATION, NODE_LEASE_RENEWAL_INTERVAL, NodeLeaseState, OwnershipClaim},
    record::{MIN_GENERATION_DURATION, Record},
    tenant::Principal,
};
use pagefork_simulated_platform::{Host, SeededRandom, Simulation, run_simulation};
use pagefork_store_client::{
    BranchAddress, Client, CommitBuilder, NodeLease, OwnerWriter, Snapshot,
};
use pagefork_types::{ErrorCode, Lsn};
use rand::{Rng, SeedableRng};
use tokio::{task::JoinHandle, time};

use crate::{
    cluster::{POLL_INTERVAL, TestCluster, TestNode},
    tenant::{TestTenant, create_client},
};

const SEED_COUNT: u64 = 4;
/// Exceeds the time after an outage in which no lease expires.
const SETTLING_TIME: Duration = Duration::from_secs(20);

pub struct QueryNode {
    pub host: Host,
    pub address: String,
    pub client: Client,
}

impl QueryNode {
    pub async fn start(simulation: &Simulation, index: usize) -> Self {
        let node = TestNode::new(simulation, NodeRole::Query, index);
        let cluster = node.start_process().await.unwrap();
        let (host, address) = (node.host.clone(), node.config.descriptor.address.clone());
        let client = node.host.spawn_task(async move {
            let client = create_client(&host, cluster);
            client.start_storage_monitor(address);
            client
        });
        Self {
            host: node.host,
            address: node.config.descriptor.address,
            client: client.await.unwrap(),
        }
    }

    /// Requests the ownership regardless of the owner's lease, until the leader grants it.
    pub fn take_ownership(&self, branch: &BranchAddress) -> JoinHandle<(Snapshot, NodeLease)> {
        let (client, address, branch) = (self.client.clone(), self.address.clone(), branch.clone());
        self.host.spawn_task(async move {
            let lease = client.hold_node_lease(branch.tenant_id, &address);
            loop {
                if let Ok(info) = client.find_owner(&branch).await
                    && let Ok(head) =
                        client.acquire_ownership(branch.tenant_id, &info, address.clone()).await
                {
                    return (head, lease);
                }
                time::sleep(POLL_INTERVAL).await;
            }
        })
    }
}

async fn start_cluster(simulation: &Simulation) -> (TestCluster, BranchAddress, [QueryNode; 2]) {
    let cluster = TestCluster::start(simulation).await;
    let mut tenant = TestTenant::create(&cluster, 1).await;
    tenant.write_pages(0..1, 1).await.unwrap();
    let nodes = [QueryNode::start(simulation, 1).await, QueryNode::start(simulation, 2).await];
    (cluster, tenant.get_main_address(), nodes)
}

fn run_seeds(test: fn(u64)) {
    thread::scope(|scope| (0..SEED_COUNT).for_each(|seed| drop(scope.spawn(move || test(seed)))));
}

fn list_hosts(nodes: &[TestNode]) -> Vec<Host> {
    nodes.iter().map(|node| node.host.clone()).collect()
}

#[derive(Clone, Copy, Debug)]
enum Outage {
    Pause,
    Crash,
    Partition,
}

#[test]
fn keep_the_owner_during_outages_of_other_nodes() {
    run_seeds(|seed| {
        run_simulation(seed, async |simulation| {
            let mut random = SeededRandom::seed_from_u64(seed);
            let (cluster, branch, [owner, other_node]) = start_cluster(&simulation).await;
            let _ownership = owner.take_ownership(&branch).await.unwrap();
            let takeover = other_node.take_ownership(&branch);
            let query_hosts = [owner.host.clone(), other_node.host.clone()];
            let groups =
                [&cluster.log_nodes[..], &cluster.storage_nodes, &cluster.storage_nodes[..2]];
            for nodes in groups.into_iter().chain(cluster.log_nodes.chunks(1)) {
                for outage in [Outage::Pause, Outage::Crash, Outage::Partition] {
                    let duration = Duration::from_millis(
                        random.next_u64() % (2000 << (random.next_u64() % 5)),
                    );
                    let hosts = list_hosts(nodes);
                    // The owner must also outlast a partition from a part of a role that affects only itself.
                    let cut_hosts =
                        if nodes.len() == 3 { &query_hosts[..] } else { &query_hosts[..1] };
                    match outage {
                        Outage::Pause => hosts.iter().for_each(Host::pause_process),
                        Outage::Crash => hosts.iter().for_each(Host::crash_process),
                        Outage::Partition => simulation.partition_network(cut_hosts, &hosts),
                    }
                    time::sleep(duration).await;
                    match outage {
                        Outage::Pause => hosts.iter().for_each(Host::resume_process),
                        Outage::Crash => nodes.iter().for_each(|node| drop(node.start_process())),
                        Outage::Partition => simulation.heal_network(),
                    }
                    time::sleep(SETTLING_TIME).await;
                    let names = Vec::from_iter(hosts.iter().map(Host::get_name));
                    assert!(
                        !takeover.is_finished(),
                        "seed={seed}: {outage:?} of {names:?} for {duration:?}"
                    );
                }
            }
        });
    });
}

#[test]
fn replace_and_fence_an_owner_that_is_paused_or_cut_off() {
    run_seeds(|seed| {
        run_simulation(seed, async |simulation| {
            let (cluster, branch, mut nodes) = start_cluster(&simulation).await;
            let mut ownership = nodes[0].take_ownership(&branch).await.unwrap();
            for peers in [None, Some(&cluster.log_nodes), Some(&cluster.storage_nodes)] {
                let [owner, other_node] = &nodes;
                match peers {
                    Some(peers) => simulation
                        .partition_network(slice::from_ref(&owner.host), &list_hosts(peers)),
                    None => owner.host.pause_process(),
                }
                let takeover =
                    time::timeout(2 * NODE_LEASE_DURATION, other_node.take_ownership(&branch));
                let (stale_head, _) =
                    std::mem::replace(&mut ownership, takeover.await.unwrap().unwrap());
                simulation.heal_network();
                owner.host.resume_process();

                let attributes = stale_head.get_info().attributes;
                let commit = CommitBuilder::new(stale_head, branch.principal, Vec::new());
                let result = owner.host.spawn_task(commit.commit(attributes, None)).await.unwrap();
                assert_eq!(result.err().map(|error| error.code), Some(ErrorCode::HeadMoved));
                time::sleep(SETTLING_TIME).await;
                nodes.reverse();
            }
        });
    });
}

#[test]
fn report_a_deletion_to_the_owner_even_across_a_leader_change() {
    run_seeds(|seed| {
        run_simulation(seed, async |simulation| {
            let (cluster, branch, [owner, other_node]) = start_cluster(&simulation).await;
            let (head, lease) = owner.take_ownership(&branch).await.unwrap();
            let (tenant_id, info) = (branch.tenant_id, *head.get_info());
            let claim =
                OwnershipClaim { tenant_id, timeline_id: info.timeline.id, epoch: info.lsn };
            let client = owner.client.clone();
            let watch = owner
                .host
                .spawn_task(async move { client.wait_for_ownership_end(&lease, claim).await });
            time::sleep(SETTLING_TIME).await;
            assert!(!watch.is_finished(), "seed={seed}");

            owner.host.pause_process();
            let client = other_node.client.clone();
            let delete_branch = async move {
                let name = branch.name;
                for record in [
                    Record::UpdateBranch {
                        name: name.clone(),
                        ttl_seconds: None,
                        protected: Some(false),
                    },
                    Record::DeleteBranch { name, purge: seed >= 2 },
                ] {
                    client.append_record(tenant_id, branch.principal, record, None).await.unwrap();
                }
            };
            other_node.host.spawn_task(delete_branch).await.unwrap();
            if seed % 2 == 1 {
                list_hosts(&cluster.log_nodes).iter().for_each(Host::crash_process);
                cluster.log_nodes.iter().for_each(|node| drop(node.start_process()));
                time::sleep(SETTLING_TIME).await;
            }
            owner.host.resume_process();
            time::timeout(NODE_LEASE_DURATION, watch).await.unwrap().unwrap();
        });
    });
}

#[test]
fn keep_the_owners_while_log_nodes_lose_packets() {
    run_seeds(|seed| {
        run_simulation(seed, async |simulation| {
            let (cluster, branch, [owner, other_node]) = start_cluster(&simulation).await;
            let _ownership = owner.take_ownership(&branch).await.unwrap();
            let takeover = other_node.take_ownership(&branch);
            // One lossy leader hands over. With two lossy nodes, no other is faster.
            for index in 0..6 {
                let hosts = list_hosts(&cluster.log_nodes);
                let hosts = Vec::from_iter(hosts.iter().cycle().skip(index).take(1 + index / 3));
                hosts.iter().for_each(|host| simulation.drop_packets(host, 0.08));
                time::sleep(SETTLING_TIME).await;
                hosts.iter().for_each(|host| simulation.restore_link(host));
                assert!(!takeover.is_finished(), "seed={seed}, index={index}");
            }
        });
    });
}

/// After a few losses of one packet, TCP waits for seconds, while new connections and pings work.
#[test]
fn keep_an_owner_whose_connection_to_the_leader_stalls() {
    run_simulation(1, async |simulation| {
        let (cluster, branch, [owner, other_node]) = start_cluster(&simulation).await;
        let _ownership = owner.take_ownership(&branch).await.unwrap();
        let takeover = other_node.take_ownership(&branch);
        for node in &cluster.log_nodes {
            time::sleep(SETTLING_TIME).await;
            simulation.delay_requests(&owner.host, &node.host, 2 * NODE_LEASE_DURATION);
            time::sleep(NODE_LEASE_RENEWAL_INTERVAL).await;
            simulation.delay_requests(&owner.host, &node.host, Duration::ZERO);
        }
        time::sleep(SETTLING_TIME).await;
        assert!(!takeover.is_finished());
    });
}

#[test]
fn replace_a_reported_owner_only_if_no_log_node_can_connect_to_it() {
    run_seeds(|seed| {
        run_simulation(seed, async |simulation| {
            let (cluster, branch, [owner, other_node]) = start_cluster(&simulation).await;
            let _ownership = owner.take_ownership(&branch).await.unwrap();
            let takeover = other_node.take_ownership(&branch);
            let (client, address) = (other_node.client.clone(), other_node.address.clone());
            let owner_address = owner.address.clone();
            other_node.host.spawn_task(async move {
                let lease = client.hold_node_lease(branch.tenant_id, &address);
                loop {
                    lease.report_unreachable_peer(&owner_address);
                    time::sleep(Duration::from_secs(3)).await;
                }
            });
            let log_host = &cluster.log_nodes[seed as usize % 3].host;
            simulation.partition_network(slice::from_ref(&owner.host), slice::from_ref(log_host));
            time::sleep(SETTLING_TIME).await;
            simulation.heal_network();
            assert!(!takeover.is_finished(), "seed={seed}");

            simulation.set_dns_record(owner.host.get_name(), &simulation.add_host("unused"));
            time::timeout(4 * NODE_LEASE_DURATION, takeover).await.unwrap().unwrap();
        });
    });
}

/// The owner is paused during a commit, until the log has forgotten that request.
#[test]
fn recognize_the_owners_commit_after_a_long_pause() {
    for is_taken_over in [false, true] {
        run_simulation(0, async |simulation| {
            let (cluster, branch, [owner, other_node]) = start_cluster(&simulation).await;
            let (base, _lease) = owner.take_ownership(&branch).await.unwrap();
            let (tenant_id, info) = (branch.tenant_id, *base.get_info());
            let claim =
                OwnershipClaim { tenant_id, timeline_id: info.timeline.id, epoch: info.lsn };
            let mut writer = OwnerWriter::new(owner.client.clone(), claim, branch.name.clone());
            // The first commit fetches the write quota.
            let commit = CommitBuilder::new(base, Principal::Admin, Vec::new())
                .commit(info.attributes, None);
            let base = owner.host.spawn_task(commit).await.unwrap().unwrap();
            let info = *base.get_info();
            list_hosts(&cluster.log_nodes)
                .iter()
                .for_each(|host| simulation.block_link(host, &owner.host));
            let attempts = owner.host.spawn_task(async move {
                let mut results = Vec::new();
                for change_id in [1, 2, 1] {
                    let builder = CommitBuilder::new(base.clone(), Principal::Admin, Vec::new());
                    let result = writer.commit_change(change_id, builder, info.attributes).await;
                    results
                        .push(result.map(|head| head.get_info().lsn).map_err(|error| error.code));
                }
                results
            });
            time::sleep(Duration::from_millis(100)).await;
            owner.host.pause_process();
            simulation.reset_connections(&owner.host);
            simulation.heal_network();
            let commit_lsn = other_node.client.find_owner(&branch).await.unwrap().snapshot.lsn;
            assert!(commit_lsn > info.lsn);
            for _ in 0..3 {
                time::sleep(MIN_GENERATION_DURATION + Duration::from_secs(1)).await;
                // Any record lets the log forget its idle clients.
                let (client, invalid_claim) =
                    (other_node.client.clone(), OwnershipClaim { epoch: Lsn(0), ..claim });
                other_node
                    .host
                    .spawn_task(async move { client.release_ownership(invalid_claim).await })
                    .await
                    .unwrap()
                    .unwrap();
            }
            if is_taken_over {
                other_node.take_ownership(&branch).await.unwrap();
            }
            owner.host.resume_process();
            let last_result =
                if is_taken_over { Err(ErrorCode::HeadMoved) } else { Ok(commit_lsn) };
            assert_eq!(
                attempts.await.unwrap(),
                [Err(ErrorCode::OutcomeUnknown), Err(ErrorCode::Unavailable), last_result]
            );
        });
    }
}

/// The node answers pings, but the log cannot move a segment to it.
async fn add_empty_storage_node(simulation: &Simulation, cluster: &TestCluster) {
    let node = TestNode::new(simulation, NodeRole::Storage, 3);
    simulation.partition_network(slice::from_ref(&node.host), &list_hosts(&cluster.log_nodes));
    node.start_process().await.unwrap();
}

#[test]
fn keep_the_owner_while_no_query_node_reaches_a_segment() {
    run_seeds(|seed| {
        run_simulation(seed, async |simulation| {
            let (cluster, branch, [owner, other_node]) = start_cluster(&simulation).await;
            add_empty_storage_node(&simulation, &cluster).await;
            let (head, _lease) = owner.take_ownership(&branch).await.unwrap();
            let query_hosts = [owner.host.clone(), other_node.host.clone()];
            simulation.partition_network(&query_hosts, &list_hosts(&cluster.storage_nodes));
            let takeover = other_node.take_ownership(&branch);
            let read = (owner.host)
                .spawn_task(async move { while head.read_page_uncached(0).await.is_err() {} });
            time::sleep(2 * SETTLING_TIME + Duration::from_millis(750 * seed)).await;
            assert!(!read.is_finished() && !takeover.is_finished(), "seed={seed}");
            simulation.heal_network();
            time::sleep(SETTLING_TIME).await;
            assert!(read.is_finished() && !takeover.is_finished(), "seed={seed}");
        });
    });
}

#[test]
fn keep_a_briefly_paused_owner_that_pings_silent_replicas() {
    run_simulation(1, async |simulation| {
        let (cluster, branch, [owner, other_node]) = start_cluster(&simulation).await;
        add_empty_storage_node(&simulation, &cluster).await;
        let (head, _lease) = owner.take_ownership(&branch).await.unwrap();
        let query_hosts = [owner.host.clone(), other_node.host.clone()];
        simulation.partition_network(&query_hosts, &list_hosts(&cluster.storage_nodes));
        let takeover = other_node.take_ownership(&branch);
        owner.host.spawn_task(async move { while head.read_page_uncached(0).await.is_err() {} });
        time::sleep(SETTLING_TIME).await;
        for index in 0..10 {
            owner.host.pause_process();
            time::sleep(NODE_LEASE_DURATION - Duration::from_millis(400)).await;
            owner.host.resume_process();
            time::sleep(Duration::from_millis(2000 + 130 * index)).await;
            assert!(!takeover.is_finished(), "index={index}");
        }
    });
}

/// The other node has not seen the outage, and the owner's connections wait for their next retransmission.
#[test]
fn keep_the_owner_when_the_first_login_follows_a_log_partition() {
    run_seeds(|seed| {
        run_simulation(seed, async |simulation| {
            let (cluster, branch, [owner, other_node]) = start_cluster(&simulation).await;
            let _ownership = owner.take_ownership(&branch).await.unwrap();
            let query_hosts = [owner.host.clone(), other_node.host.clone()];
            for min_duration_millis in [3000, 3200, 3400, 4200, 7200] {
                let duration = Duration::from_millis(min_duration_millis + 50 * seed);
                simulation.partition_network(&query_hosts, &list_hosts(&cluster.log_nodes));
                time::sleep(duration).await;
                simulation.heal_network();
                let takeover = other_node.take_ownership(&branch);
                time::sleep(2 * NODE_LEASE_DURATION).await;
                assert!(!takeover.is_finished(), "seed={seed}, duration={duration:?}");
                takeover.abort();
                time::sleep(SETTLING_TIME + NODE_LEASE_DURATION).await;
            }
        });
    });
}

/// As on one overloaded machine, the processes run for less than a round trip between their pauses.
#[test]
fn report_storage_as_reachable_during_cpu_starvation() {
    run_simulation(1, async |simulation| {
        let (cluster, _, [node, _]) = start_cluster(&simulation).await;
        let hosts = [list_hosts(&cluster.storage_nodes), vec![node.host.clone()]].concat();
        simulation.set_network_delay(Duration::from_millis(5)..=Duration::from_millis(10));
        time::sleep(Duration::from_secs(1)).await;
        for index in 0..30 {
            hosts.iter().for_each(Host::pause_process);
            time::sleep(Duration::from_secs(2)).await;
            hosts.iter().for_each(Host::resume_process);
            time::sleep(Duration::from_millis(5)).await;
            assert!(node.client.is_storage_reachable(), "index={index}");
        }
    });
}

#[test]
fn replace_an_owner_that_is_cut_off_from_one_segment() {
    run_simulation(1, async |simulation| {
        let (cluster, branch, [owner, other_node]) = start_cluster(&simulation).await;
        add_empty_storage_node(&simulation, &cluster).await;
        let (head, _lease) = owner.take_ownership(&branch).await.unwrap();
        simulation
            .partition_network(slice::from_ref(&owner.host), &list_hosts(&cluster.storage_nodes));
        let takeover = other_node.take_ownership(&branch);
        let read = owner.host.spawn_task(async move { head.read_page_uncached(0).await });
        assert_eq!(read.await.unwrap().unwrap_err().code, ErrorCode::Unavailable);
        assert!(owner.client.is_storage_reachable() && !takeover.is_finished());
        time::timeout(2 * NODE_LEASE_DURATION, takeover).await.unwrap().unwrap();
    });
}

/// Each login holds the lease only for an instant.
#[test]
fn expire_a_lease_between_short_logins_and_stop_idle_renewals() {
    run_simulation(1, async |simulation| {
        let (_, branch, [owner, other_node]) = start_cluster(&simulation).await;
        let get_lease_state =
            async || other_node.client.find_owner(&branch).await.unwrap().owner_lease;
        drop(owner.take_ownership(&branch).await.unwrap());
        assert_eq!(get_lease_state().await, NodeLeaseState::Current);
        time::sleep(2 * SETTLING_TIME).await;
        assert_eq!(get_lease_state().await, NodeLeaseState::Overdue);

        drop(other_node.client.hold_node_lease(branch.tenant_id, &other_node.address));
        time::sleep(2 * NODE_LEASE_DURATION).await;
        assert_eq!(get_lease_state().await, NodeLeaseState::Expired);
    });
}

#[test]
fn notify_a_forwarding_node_of_the_expiry() {
    run_simulation(1, async |simulation| {
        let (_, branch, [owner, other_node]) = start_cluster(&simulation).await;
        let _ownership = owner.take_ownership(&branch).await.unwrap();
        let lease = other_node.client.hold_node_lease(branch.tenant_id, &other_node.address);
        let wait_for_expiry =
            |timeout| time::timeout(timeout, lease.wait_for_peer_expiry(&owner.address));
        wait_for_expiry(SETTLING_TIME).await.unwrap_err();
        owner.host.pause_process();
        wait_for_expiry(NODE_LEASE_DURATION + Duration::from_millis(500)).await.unwrap();
    });
}

#[test]
fn give_up_locks_while_storage_is_unreachable() {
    const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
    run_simulation(1, async |simulation| {
        let (cluster, branch, [cut_node, other_node]) = start_cluster(&simulation).await;
        simulation.partition_network(
            slice::from_ref(&cut_node.host),
            &list_hosts(&cluster.storage_nodes),
        );
        for _ in 0..8 {
            let (client, branch) = (cut_node.client.clone(), branch.clone());
            cut_node.host.spawn_task(async move {
                loop {
                    if let Ok((head, lock)) = client.lock_branch(&branch, 6 * LOCK_TIMEOUT).await {
                        let checked_head = head.clone();
                        lock.set_stall_check(move || checked_head.has_stalled_read());
                        head.read_page_uncached(0).await.unwrap_err();
                    }
                }
            });
        }
        for _ in 0..30 {
            time::sleep(Duration::from_secs(1)).await;
            other_node.client.lock_branch(&branch, LOCK_TIMEOUT).await.unwrap();
        }
    });
}
