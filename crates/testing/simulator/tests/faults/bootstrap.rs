//! Empty disks, disks of a former cluster, and what a forced recovery of the controller forgets.

use std::{sync::Arc, time::Duration};

use futures_util::future::join_all;
use pagefork_controller::ControllerConfig;
use pagefork_membership::{ClusterHealth, SharedBootstrapId};
use pagefork_node::start_controller_node;
use pagefork_protocol::{
    cluster::{DrainNode, NodeRole, Ping, RemoveNode},
    directory::ResolveTenant,
    record::Record,
    tenant::{Engine, Principal},
};
use pagefork_rpc::{Router, RpcClient};
use pagefork_simulated_platform::{Simulation, run_simulation};
use pagefork_types::{BootstrapId, ErrorCode, TenantId, TenantLayout};
use tokio::time;

use crate::{
    cluster::{RECOVERY_TIMEOUT, TestCluster, TestNode, create_request},
    tenant::TestTenant,
};

fn list_servers(cluster: &TestCluster) -> Vec<TestNode> {
    [&cluster.controllers[..], &cluster.log_nodes, &cluster.storage_nodes].concat()
}

async fn list_problems(cluster: &TestCluster) -> Vec<String> {
    ClusterHealth::collect_health(&cluster.cluster).await.list_problems()
}

/// Every node's join list names only the first controller.
async fn start_from_one_controller(simulation: &Simulation) -> TestCluster {
    let create_node = |role, index| {
        let mut node = TestNode::new(simulation, role, index);
        node.config.join_addresses.truncate(1);
        node
    };
    let [controllers, log_nodes, storage_nodes] =
        [NodeRole::Controller, NodeRole::Log, NodeRole::Storage]
            .map(|role| (0..3).map(|index| create_node(role, index)).collect::<Vec<_>>());
    let servers = [&controllers, &log_nodes, &storage_nodes].into_iter().flatten();
    join_all(servers.map(TestNode::start_process)).await;
    let query_node = create_node(NodeRole::Query, 0);
    let cluster = query_node.start_process().await.unwrap();
    time::sleep(RECOVERY_TIMEOUT).await;
    TestCluster { cluster, controllers, log_nodes, storage_nodes, query_host: query_node.host }
}

#[test]
fn wait_on_an_emptied_sole_founder_while_its_cluster_runs() {
    run_simulation(0, async |simulation| {
        let cluster = start_from_one_controller(&simulation).await;
        let entry = cluster.submit_request(&create_request(1, "acme")).await.unwrap();
        cluster.controllers.iter().for_each(|node| node.host.get_disk().lose_power());
        cluster.controllers[0].erase_and_restart();
        time::sleep(RECOVERY_TIMEOUT).await;
        cluster.controllers[1..].iter().for_each(|node| drop(node.start_process()));
        time::sleep(RECOVERY_TIMEOUT).await;
        let request = ResolveTenant { name: entry.name.clone() };
        assert_eq!(cluster.submit_request(&request).await, Ok(entry));
        assert_eq!(list_problems(&cluster).await, [""; 0]);
    });
}

#[test]
fn keep_the_directory_beside_a_second_founding() {
    run_simulation(0, async |simulation| {
        let cluster = start_from_one_controller(&simulation).await;
        let entry = cluster.submit_request(&create_request(1, "acme")).await.unwrap();
        let servers = list_servers(&cluster);
        let (founder, other_nodes) = servers.split_first().unwrap();
        servers.iter().for_each(|node| node.host.get_disk().lose_power());
        simulation.block_link(&cluster.query_host, &founder.host);
        founder.host.get_disk().wipe_content();
        founder.start_process().await.unwrap();
        simulation.heal_network();
        other_nodes.iter().for_each(|node| drop(node.start_process()));
        time::sleep(RECOVERY_TIMEOUT).await;

        founder.erase_and_restart();
        let request = ResolveTenant { name: entry.name.clone() };
        assert_eq!(cluster.submit_request(&request).await, Ok(entry));
    });
}

#[test]
fn refuse_the_disks_of_a_former_cluster() {
    run_simulation(0, async |simulation| {
        let mut cluster = TestCluster::start(&simulation).await;
        TestTenant::create(&cluster, 1).await.write_pages(0..1, 1).await.unwrap();
        time::sleep(RECOVERY_TIMEOUT).await;
        let servers = list_servers(&cluster);
        let old_disks: Vec<_> = servers.iter().map(|it| it.host.get_disk().create_copy()).collect();
        servers.iter().for_each(TestNode::erase_and_restart);
        let query_node = TestNode::new(&simulation, NodeRole::Query, 1);
        cluster.cluster = query_node.start_process().await.unwrap();
        cluster.query_host = query_node.host;
        cluster.wait_until_serving().await;
        let mut tenant = TestTenant::create(&cluster, 2).await;
        tenant.write_pages(0..1, 2).await.unwrap();
        time::sleep(RECOVERY_TIMEOUT).await;

        for (index, (node, old_disk)) in servers.iter().zip(&old_disks).enumerate().rev() {
            let (disk, address) = (node.host.get_disk(), &node.config.descriptor.address);
            disk.restore_copy(old_disk);
            // Either file identifies the cluster.
            if let Some(path) = ["/data/identity", "/data/cluster-map"].get(index % 3) {
                disk.flip_bit(path.as_ref(), 100);
            }
            node.start_process();
            time::sleep(Duration::from_secs(10)).await;
            tenant.verify_pages().await;
            let result = cluster.cluster.get_rpc_client().send_request(address, &Ping).await;
            assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable, "{address}");
            assert_ne!(list_problems(&cluster).await, [""; 0]);

            node.erase_and_restart();
            time::sleep(RECOVERY_TIMEOUT).await;
            assert_eq!(list_problems(&cluster).await, [""; 0]);
        }
    });
}

#[test]
fn never_found_a_partition_again_on_emptied_log_nodes() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 1).await.unwrap();
        let log_nodes = &cluster.log_nodes;
        let disks: Vec<_> = log_nodes.iter().map(|it| it.host.get_disk().create_copy()).collect();
        log_nodes.iter().for_each(TestNode::erase_and_restart);
        time::sleep(RECOVERY_TIMEOUT).await;
        assert_eq!(tenant.open_head().await.err().unwrap().code, ErrorCode::Unavailable);
        assert_ne!(list_problems(&cluster).await, [""; 0]);

        for (node, disk) in log_nodes.iter().zip(&disks) {
            node.host.get_disk().restore_copy(disk);
            node.start_process();
        }
        cluster.wait_until_serving().await;
        tenant.verify_pages().await;
    });
}

#[test]
fn replace_a_new_partition_that_lists_a_dead_node() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        join_all((0..9).map(|index| TestTenant::create(&cluster, index))).await;
        let map = cluster.cluster.get_map();
        let dead_node = map.list_nodes(NodeRole::Log).next().unwrap();
        let is_dead = |node: &&TestNode| node.config.descriptor == dead_node.descriptor;
        cluster.log_nodes.iter().find(is_dead).unwrap().host.crash_process();
        let successor = TestNode::new(&simulation, NodeRole::Log, 3).start_process().await.unwrap();
        assert!(successor.get_map().partitions[3].replicas.contains(&dead_node.id));
        TestTenant::create(&cluster, 9).await;

        let node_id = dead_node.id;
        cluster.submit_request(&DrainNode { node_id, is_draining: true }).await.unwrap();
        time::sleep(RECOVERY_TIMEOUT).await;
        cluster.submit_request(&RemoveNode { node_id }).await.unwrap();
        TestTenant::create(&cluster, 10).await.write_pages(0..1, 1).await.unwrap();
        assert_eq!(list_problems(&cluster).await, [""; 0]);
    });
}

fn restart_with_forced_recovery(node: &TestNode) {
    let (environment, config) = (node.host.start_process(), node.config.clone());
    let controller_config = ControllerConfig {
        adjust_replication: Arc::new(|config| config.force_recovery = Some(Vec::new())),
        ..ControllerConfig::default()
    };
    node.host.spawn_task(async move {
        let listener = environment.network.listen(&config.descriptor.address).await.unwrap();
        start_controller_node(environment, listener, config, controller_config).await.unwrap();
    });
}

#[test]
fn readmit_nodes_and_skip_partition_ids_after_a_forced_recovery() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenants = join_all((0..12).map(|index| TestTenant::create(&cluster, index))).await;
        for tenant in &mut tenants {
            tenant.write_pages(0..1, 1).await.unwrap();
        }
        let removed_node = TestNode::new(&simulation, NodeRole::Query, 1).start_process().await;
        let node_id = removed_node.unwrap().get_map().find_node("Query1:1").unwrap().id;
        cluster.submit_request(&RemoveNode { node_id }).await.unwrap();
        time::sleep(Duration::from_secs(1)).await;
        cluster.controllers[0].host.crash_process();
        for index in 3..9 {
            TestNode::new(&simulation, NodeRole::Storage, index).start_process();
        }
        TestNode::new(&simulation, NodeRole::Log, 3).start_process();
        time::sleep(RECOVERY_TIMEOUT * 2).await;
        let old_map = cluster.cluster.get_map();

        cluster.controllers[1..].iter().for_each(|node| node.host.get_disk().wipe_content());
        cluster.controllers.iter().for_each(restart_with_forced_recovery);
        time::sleep(RECOVERY_TIMEOUT * 2).await;
        let new_map = cluster.cluster.get_map();
        let [old_ids, new_ids] =
            [&old_map, &new_map].map(|map| Vec::from_iter(map.nodes.iter().map(|node| node.id)));
        assert_eq!(new_ids, old_ids);
        assert_eq!(new_map.partitions[3].id, old_map.partitions[3].id);
        TestNode::new(&simulation, NodeRole::Log, 4).start_process();
        time::sleep(RECOVERY_TIMEOUT).await;
        assert!(cluster.cluster.get_map().partitions[4].id.0 > old_map.partitions[3].id.0 + 1);
        join_all(tenants.iter().map(TestTenant::verify_pages)).await;
        assert_eq!(list_problems(&cluster).await, [""; 0]);
    });
}

#[test]
fn assign_no_tenant_id_again_after_a_rollback_of_the_controllers() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let controllers = &cluster.controllers;
        let disks: Vec<_> = controllers.iter().map(|it| it.host.get_disk().create_copy()).collect();
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 1).await.unwrap();
        for (node, disk) in controllers.iter().zip(&disks) {
            node.host.get_disk().restore_copy(disk);
            node.host.get_disk().lose_power();
            node.start_process();
        }
        cluster.wait_until_serving().await;
        let entry = cluster.submit_request(&create_request(2, "bob")).await.unwrap();
        assert_ne!(entry.id, tenant.get_main_address().tenant_id);
        tenant.verify_pages().await;
    });
}

#[test]
fn find_the_partitions_whose_moves_a_forced_recovery_lost() {
    for removed_count in 1..=3 {
        run_simulation(0, async |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let mut tenants =
                join_all((0..3).map(|index| TestTenant::create(&cluster, index))).await;
            for tenant in &mut tenants {
                tenant.write_pages(0..1, 1).await.unwrap();
            }
            cluster.controllers[0].host.crash_process();
            for (index, node) in cluster.log_nodes[..removed_count].iter().enumerate() {
                TestNode::new(&simulation, NodeRole::Log, 3 + index).start_process().await.unwrap();
                let map = cluster.cluster.get_map();
                let node_id = map.find_node(&node.config.descriptor.address).unwrap().id;
                cluster.submit_request(&DrainNode { node_id, is_draining: true }).await.unwrap();
                time::sleep(RECOVERY_TIMEOUT).await;
                node.host.crash_process();
                cluster.submit_request(&RemoveNode { node_id }).await.unwrap();
            }

            cluster.controllers[1..].iter().for_each(|node| node.host.get_disk().wipe_content());
            cluster.controllers.iter().for_each(restart_with_forced_recovery);
            time::sleep(RECOVERY_TIMEOUT).await;
            join_all(tenants.iter().map(TestTenant::verify_pages)).await;
            // The recovery has also lost the removals.
            for node in &cluster.log_nodes[..removed_count] {
                let map = cluster.cluster.get_map();
                let node_id = map.find_node(&node.config.descriptor.address).unwrap().id;
                cluster.submit_request(&DrainNode { node_id, is_draining: true }).await.unwrap();
                time::sleep(RECOVERY_TIMEOUT / 2).await;
                cluster.submit_request(&RemoveNode { node_id }).await.unwrap();
            }
            for tenant in &mut tenants {
                tenant.write_pages(0..1, 2).await.unwrap();
            }
            assert_eq!(list_problems(&cluster).await, [""; 0]);
        });
    }
}

#[test]
fn connect_legacy_and_upgraded_nodes_only_through_a_controller() {
    for (is_controller, is_server_legacy) in
        [(true, true), (true, false), (false, true), (false, false)]
    {
        run_simulation(0, async |simulation| {
            let [legacy_id, foreign_id] =
                [BootstrapId::Legacy, BootstrapId::Upgraded(1)].map(SharedBootstrapId::new);
            let [server_network, client_network] =
                [("server", is_server_legacy), ("client", !is_server_legacy)].map(
                    |(name, is_legacy)| {
                        let network = simulation.add_host(name).start_process().network;
                        if is_legacy { &legacy_id } else { &foreign_id }.attach_to_network(network)
                    },
                );
            let mut router = Router::default();
            if is_controller {
                router.accept_upgrading_peers();
            }
            let listener = server_network.listen("server:1").await.unwrap();
            let bootstrap_ids = server_network.subscribe_to_bootstrap_id();
            tokio::spawn(router.serve_as_node(listener, "server:1".to_owned(), bootstrap_ids));
            let client = RpcClient::new(client_network);
            assert_eq!(client.send_request("server:1", &Ping).await.is_ok(), is_controller);
            assert!(!client.has_foreign_peer("server:1"));

            legacy_id.adopt_id(BootstrapId::Upgraded(2)).unwrap();
            time::sleep(Duration::from_secs(1)).await;
            assert!(client.send_request("server:1", &Ping).await.is_err());
            assert!(client.has_foreign_peer("server:1"));
        });
    }
}

#[test]
fn refuse_a_tenant_id_that_its_partition_has_with_another_creation_nonce() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let tenant = TestTenant::create(&cluster, 1).await;
        let next_number = tenant.get_main_address().tenant_id.0 as u32 + 1;
        let map = cluster.cluster.get_map();
        let used_ids =
            Vec::from_iter(map.partitions.iter().map(|it| TenantId::new(it.id, next_number)));
        for &tenant_id in &used_ids {
            let record = Record::CreateTenant {
                engine: Engine::Sqlite,
                layout: TenantLayout { page_size: 4096, pages_per_segment: 16 },
                settings: Default::default(),
                creation_nonce: 0,
            };
            tenant.client.append_record(tenant_id, Principal::Admin, record, None).await.unwrap();
        }
        let result = cluster.submit_request(&create_request(2, "bob")).await;
        assert_eq!(result, Err(ErrorCode::Internal));
        let result = cluster.submit_request(&ResolveTenant { name: "bob".to_owned() }).await;
        assert_eq!(result, Err(ErrorCode::TenantNotFound));
        let entry = cluster.submit_request(&create_request(3, "bob")).await.unwrap();
        assert!(!used_ids.contains(&entry.id));
        time::sleep(RECOVERY_TIMEOUT).await;
        for tenant_id in used_ids {
            assert!(cluster.is_live_in_partition(tenant_id).await);
        }
    });
}

#[test]
fn found_partitions_on_disks_that_are_slower_than_the_election_timeout() {
    for seed in 0..3 {
        run_simulation(seed, async |simulation| {
            let [controllers, log_nodes] = [NodeRole::Controller, NodeRole::Log]
                .map(|role| [0, 1, 2].map(|index| TestNode::new(&simulation, role, index)));
            let mut clusters = join_all(controllers.iter().map(TestNode::start_process)).await;
            for node in &log_nodes {
                node.start_process();
                node.host.set_job_delay(Duration::from_millis(250)..=Duration::from_millis(500));
            }
            let mut maps = clusters.remove(0).unwrap().subscribe_to_map();
            let founding = maps.wait_for(|map| {
                !map.partitions.is_empty() && map.unfounded_partition_ids.is_empty()
            });
            time::timeout(RECOVERY_TIMEOUT, founding)
                .await
                .expect("a partition has no leader")
                .unwrap();
        });
    }
}
