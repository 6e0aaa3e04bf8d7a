//! Data directories of the releases without bootstrap IDs, in a cluster that has received one.

use std::time::Duration;

use futures_util::future::join_all;
use pagefork_controller::{ControllerConfig, start_controller};
use pagefork_membership::SharedBootstrapId;
use pagefork_platform::MetadataFormat;
use pagefork_protocol::cluster::{ClusterMap, NodeDescriptor, NodeRole, Ping, SendHeartbeat};
use pagefork_rpc::{Router, RpcClient};
use pagefork_simulated_platform::{Simulation, run_simulation};
use pagefork_types::BootstrapId;
use tokio::time;

use crate::{
    cluster::{RECOVERY_TIMEOUT, TestCluster, TestNode},
    tenant::TestTenant,
};

/// Stops `node`, and writes its identity file and a predecessor of `map` in format version 1.
fn write_legacy_files(node: &TestNode, map: &ClusterMap) {
    node.host.crash_process();
    let (file_system, config) = (node.host.get_disk().get_file_system(), &node.config);
    let identity = (config.cluster_id, config.descriptor.role, &config.descriptor.address);
    let replica_counts = (map.log_replica_count, map.storage_replica_count);
    let map = (map.version - 1, replica_counts, &map.nodes, &map.partitions, &map.token_keys);
    let [identity_format, map_format] =
        [*b"PFNODEID", *b"PFCLUMAP"].map(|magic| MetadataFormat { magic, version: 1 });
    identity_format.write_file(&*file_system, "/data/identity".as_ref(), &identity).unwrap();
    map_format.write_file(&*file_system, "/data/cluster-map".as_ref(), &map).unwrap();
}

const BOOTSTRAP_ID: BootstrapId = BootstrapId::Upgraded(7);

/// The controllers found their group, and receive `BOOTSTRAP_ID` before the first heartbeat.
async fn start_upgraded_cluster(simulation: &Simulation) -> TestCluster {
    let [controllers, log_nodes, storage_nodes] =
        [NodeRole::Controller, NodeRole::Log, NodeRole::Storage]
            .map(|role| Vec::from_iter((0..3).map(|it| TestNode::new(simulation, role, it))));
    for node in &controllers {
        let (environment, config) = (node.host.start_process(), node.config.clone());
        node.host.spawn_task(async move {
            let listener = environment.network.listen(&config.descriptor.address).await.unwrap();
            let config = ControllerConfig {
                address: config.descriptor.address,
                join_addresses: config.join_addresses,
                data_directory: config.data_directory,
                ..Default::default()
            };
            let bootstrap_id = SharedBootstrapId::new(BootstrapId::Unknown);
            let mut router = Router::default();
            start_controller(environment, config, bootstrap_id, &mut router).await.unwrap();
            router.serve(listener).await
        });
    }
    time::sleep(Duration::from_secs(5)).await;
    for TestNode { host, config, .. } in &controllers {
        host.crash_process();
        let content =
            (config.cluster_id, NodeRole::Controller, &config.descriptor.address, BOOTSTRAP_ID);
        let format = MetadataFormat { magic: *b"PFNODEID", version: 3 };
        let file_system = host.get_disk().get_file_system();
        format.write_file(&*file_system, "/data/identity".as_ref(), &content).unwrap();
    }
    let servers = [&controllers, &log_nodes, &storage_nodes].into_iter().flatten();
    join_all(servers.map(TestNode::start_process)).await;
    let query_node = TestNode::new(simulation, NodeRole::Query, 0);
    let (cluster, query_host) = (query_node.start_process().await.unwrap(), query_node.host);
    time::sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.get_map().bootstrap_id, BOOTSTRAP_ID);
    TestCluster { cluster, controllers, log_nodes, storage_nodes, query_host }
}

#[test]
fn read_no_legacy_directory_of_a_storage_node_that_has_stored_the_bootstrap_id() {
    for has_controller in [true, false] {
        run_simulation(0, async |simulation| {
            let cluster = start_upgraded_cluster(&simulation).await;
            let mut tenant = TestTenant::create(&cluster, 1).await;
            tenant.write_pages(0..1, 1).await.unwrap();
            if !has_controller {
                cluster.controllers.iter().for_each(|node| node.host.crash_process());
            }
            let node = &cluster.storage_nodes[0];
            write_legacy_files(node, &cluster.cluster.get_map());
            node.start_process();
            time::sleep(RECOVERY_TIMEOUT).await;
            assert!(!is_reachable(&cluster, node).await);
            tenant.verify_pages().await;

            cluster.controllers.iter().for_each(|node| drop(node.start_process()));
            node.erase_and_restart();
            time::sleep(RECOVERY_TIMEOUT).await;
            assert!(is_reachable(&cluster, node).await);
        });
    }
}

async fn is_reachable(cluster: &TestCluster, node: &TestNode) -> bool {
    let (rpc, address) = (cluster.cluster.get_rpc_client(), &node.config.descriptor.address);
    rpc.send_request(address, &Ping).await.is_ok()
}

#[test]
fn receive_the_bootstrap_id_from_peers_while_the_controllers_are_down() {
    run_simulation(0, async |simulation| {
        let mut cluster = start_upgraded_cluster(&simulation).await;
        let tenant_id = TestTenant::create(&cluster, 1).await.get_main_address().tenant_id;
        let query_node = TestNode::new(&simulation, NodeRole::Query, 1);
        let heartbeat = SendHeartbeat {
            release: Default::default(),
            descriptor: query_node.config.descriptor.clone(),
            bootstrap_id: BootstrapId::Legacy,
            known_map_version: 0,
            known_node_id: None,
            newest_known_controller: None,
            known_controllers: Vec::new(),
            known_partition_replicas: Vec::new(),
            knows_founded_partition: false,
            stored_map_version: 0,
            load: None,
        };
        cluster.cluster.wait_on_controller(&heartbeat).await.unwrap();
        query_node.host.get_disk().get_file_system().create_directory("/data".as_ref()).unwrap();
        time::sleep(Duration::from_secs(5)).await;
        let map = cluster.cluster.get_map();
        cluster.controllers.iter().for_each(|node| node.host.crash_process());
        write_legacy_files(&query_node, &map);
        write_legacy_files(&cluster.log_nodes[0], &map);
        cluster.log_nodes[0].start_process();
        cluster.cluster = query_node.start_process().await.unwrap();
        time::sleep(Duration::from_secs(5)).await;
        assert!(cluster.is_live_in_partition(tenant_id).await);
        assert!(is_reachable(&cluster, &cluster.log_nodes[0]).await);
    });
}

#[test]
#[should_panic(expected = "the two halves refuse each other")]
fn expect_failure_controllers_fail_after_half_of_the_nodes_have_received_the_bootstrap_id() {
    run_simulation(0, async |simulation| {
        let cluster = start_upgraded_cluster(&simulation).await;
        cluster.controllers.iter().for_each(|node| node.host.crash_process());
        for node in &cluster.log_nodes {
            write_legacy_files(node, &cluster.cluster.get_map());
        }
        cluster.log_nodes.iter().for_each(|node| drop(node.start_process()));
        time::sleep(RECOVERY_TIMEOUT).await;
        let was_reachable = is_reachable(&cluster, &cluster.log_nodes[0]).await;
        cluster.controllers.iter().for_each(|node| drop(node.start_process()));
        time::sleep(RECOVERY_TIMEOUT).await;
        assert!(is_reachable(&cluster, &cluster.log_nodes[0]).await);
        assert!(was_reachable, "the two halves refuse each other");
    });
}

#[test]
fn close_a_connection_between_legacy_nodes_when_one_receives_the_bootstrap_id() {
    for upgraded_index in 0..2 {
        run_simulation(0, async |simulation| {
            let ids = [BootstrapId::Legacy; 2].map(SharedBootstrapId::new);
            let [server_network, client_network] =
                [(0, "server"), (1, "client")].map(|(index, name)| {
                    ids[index].attach_to_network(simulation.add_host(name).start_process().network)
                });
            let listener = server_network.listen("server:1").await.unwrap();
            let bootstrap_ids = server_network.subscribe_to_bootstrap_id();
            tokio::spawn(Router::default().serve_as_node(
                listener,
                "server:1".into(),
                bootstrap_ids,
            ));
            let client = RpcClient::new(client_network);
            client.send_request("server:1", &Ping).await.unwrap();
            ids[upgraded_index].adopt_id(BOOTSTRAP_ID).unwrap();
            time::sleep(Duration::from_secs(1)).await;
            assert!(client.send_request("server:1", &Ping).await.is_err());
        });
    }
}

#[test]
fn start_on_a_full_disk_after_an_upgrade() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let bootstrap_id = cluster.cluster.get_map().bootstrap_id;
        for node in [&cluster.controllers[0], &cluster.log_nodes[0], &cluster.storage_nodes[0]] {
            let TestNode { host, config, .. } = node;
            host.crash_process();
            let NodeDescriptor { role, address, .. } = &config.descriptor;
            let content = (config.cluster_id, role, address, bootstrap_id);
            let format = MetadataFormat { magic: *b"PFNODEID", version: 8 };
            let (file_system, path) =
                (host.get_disk().get_file_system(), "/data/identity".as_ref());
            format.write_file(&*file_system, path, &content).unwrap();
            host.get_disk().set_capacity(0);
            node.start_process().await.unwrap();
            let file_system = host.get_disk().get_file_system();
            let error = format.read_file::<()>(&*file_system, path).unwrap_err();
            assert!(error.message.contains("newer release"), "{error}");
            assert!(is_reachable(&cluster, node).await);
        }
    });
}
