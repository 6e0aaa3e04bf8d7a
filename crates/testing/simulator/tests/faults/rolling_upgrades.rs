//! Clusters whose nodes support different cluster versions.

use std::time::Duration;

use pagefork_catalog::RulesVersion;
use pagefork_node::start_node;
use pagefork_platform::IoMode;
use pagefork_protocol::{
    cluster::{GetCurrentMap, NodeRole},
    cluster_version::{ClusterVersion, RaiseClusterVersion},
    metrics::GetRoleMetrics,
};
use pagefork_simulated_platform::{Simulation, run_simulation};
use pagefork_types::{ErrorCode, Result};
use tokio::time;

use crate::{
    cluster::{TestCluster, TestNode},
    tenant::TestTenant,
};

const OLD_VERSION: ClusterVersion = ClusterVersion(1);
const NEW_VERSION: ClusterVersion = ClusterVersion(2);

fn set_max_version(node: &TestNode, max_version: ClusterVersion) -> TestNode {
    let mut node = node.clone();
    node.config.release.max_cluster_version = max_version;
    node
}

fn list_servers(cluster: &TestCluster) -> Vec<TestNode> {
    [&cluster.controllers[..], &cluster.log_nodes, &cluster.storage_nodes].concat()
}

/// Both versions exist in releases. The rules of `OLD_VERSION` are those of the release 427a936c.
fn get_rules_version(cluster_version: ClusterVersion) -> RulesVersion {
    match cluster_version {
        OLD_VERSION => RulesVersion::AcyclicParents,
        _ => RulesVersion::CURRENT,
    }
}

async fn assert_rules(cluster: &TestCluster, cluster_version: ClusterVersion) {
    // A follower applies an entry at the next heartbeat.
    time::sleep(Duration::from_secs(5)).await;
    for node in &cluster.log_nodes {
        let (rpc, address) = (cluster.cluster.get_rpc_client(), &node.config.descriptor.address);
        let samples = rpc.call(address, &GetRoleMetrics, Duration::from_secs(5)).await.unwrap();
        let sample = samples.iter().find(|sample| sample.metric.name == "log_rules_version");
        assert_eq!(sample.unwrap().value, get_rules_version(cluster_version) as u64 + 1);
    }
}

/// Only the query node has the new release.
async fn start_old_cluster(simulation: &Simulation) -> TestCluster {
    let set_rules = |node: &mut TestNode| node.log_config.get_rules_version = get_rules_version;
    let cluster = TestCluster::start_with_configuration(simulation, set_rules).await;
    let mut query_node = set_max_version(&cluster.storage_nodes[0], NEW_VERSION);
    query_node.host = cluster.query_host.clone();
    let map = cluster.cluster.get_map();
    query_node.config.descriptor =
        map.list_nodes(NodeRole::Query).next().unwrap().descriptor.clone();
    TestCluster { cluster: query_node.start_process().await.unwrap(), ..cluster }
}

async fn upgrade_servers(cluster: &TestCluster) {
    for node in list_servers(cluster) {
        set_max_version(&node, NEW_VERSION).start_process().await.unwrap();
    }
    cluster.wait_until_serving().await;
}

/// Starts `node` with the old release, and without its role.
async fn join_with_old_release(node: &TestNode) -> Result<()> {
    let (environment, config) =
        (node.host.start_process(), set_max_version(node, OLD_VERSION).config);
    let task = node.host.spawn_task(async move {
        let listener = environment.network.listen(&config.descriptor.address).await.unwrap();
        start_node(environment, listener, config, async |_, _| Ok(())).await
    });
    task.await.unwrap()
}

async fn get_cluster_version(cluster: &TestCluster) -> ClusterVersion {
    cluster.cluster.query_controller(&GetCurrentMap).await.unwrap().get_cluster_version()
}

#[test]
fn roll_back_only_before_the_upgrade_is_finalized() {
    run_simulation(0, async |simulation| {
        let cluster = start_old_cluster(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        for (round, max_version) in (1..).zip([NEW_VERSION, OLD_VERSION, NEW_VERSION]) {
            for (index, node) in (0..).zip(list_servers(&cluster)) {
                if max_version == NEW_VERSION {
                    let error = cluster.cluster.finalize_upgrade().await.unwrap_err();
                    assert_eq!(error.code, ErrorCode::NodeRequired, "{error}");
                }
                set_max_version(&node, max_version).start_process().await.unwrap();
                cluster.wait_until_serving().await;
                tenant.write_pages(index..index + 1, round).await.unwrap();
            }
        }
        let request = RaiseClusterVersion { version: NEW_VERSION, prepared_node_ids: [].into() };
        assert_eq!(cluster.submit_request(&request).await, Err(ErrorCode::NodeRequired));
        assert_eq!(get_cluster_version(&cluster).await, OLD_VERSION);
        assert_rules(&cluster, OLD_VERSION).await;

        assert_eq!(cluster.cluster.finalize_upgrade().await, Ok(NEW_VERSION));
        assert_rules(&cluster, NEW_VERSION).await;
        let [empty_node, added_node] =
            [1, 2].map(|it| TestNode::new(&simulation, NodeRole::Query, it));
        set_max_version(&added_node, NEW_VERSION).start_process().await.unwrap();
        for node in [&empty_node, &added_node, &cluster.log_nodes[0]] {
            let error = join_with_old_release(node).await.unwrap_err();
            assert!(error.to_string().contains("version 2 is required"), "{error}");
        }
        tenant.verify_pages().await;
    });
}

#[test]
fn never_finalize_while_a_rolled_back_node_runs() {
    let mut outcomes = std::collections::BTreeSet::new();
    for seed in 0..24 {
        outcomes.insert(run_simulation(seed, async move |simulation| {
            let cluster = start_old_cluster(&simulation).await;
            upgrade_servers(&cluster).await;
            let node = &cluster.storage_nodes[0];
            let rollback = async {
                time::sleep(Duration::from_millis(seed * seed / 4)).await;
                set_max_version(&cluster.controllers[seed as usize % 3], NEW_VERSION)
                    .start_process();
                join_with_old_release(node).await
            };
            let (_, rollback_result) = tokio::join!(cluster.cluster.finalize_upgrade(), rollback);
            cluster.wait_until_serving().await;
            let version = get_cluster_version(&cluster).await;
            assert!(version == OLD_VERSION || rollback_result.is_err());

            set_max_version(node, NEW_VERSION).start_process().await.unwrap();
            time::sleep(Duration::from_secs(2)).await;
            assert_eq!(cluster.cluster.finalize_upgrade().await, Ok(NEW_VERSION));
            version
        }));
    }
    assert_eq!(outcomes, [OLD_VERSION, NEW_VERSION].into());
}

#[test]
fn found_a_cluster_with_the_newest_version() {
    run_simulation(0, async |simulation| {
        let nodes = [0, 1, 2].map(|index| TestNode::new(&simulation, NodeRole::Controller, index));
        let [task, ..] = nodes.map(|node| set_max_version(&node, NEW_VERSION).start_process());
        assert_eq!(task.await.unwrap().get_map().get_cluster_version(), NEW_VERSION);
    });
}

#[test]
fn detect_an_old_release_on_an_old_disk() {
    run_simulation(0, async |simulation| {
        let cluster = start_old_cluster(&simulation).await;
        upgrade_servers(&cluster).await;
        let node = &cluster.storage_nodes[0];
        let file_system = node.host.get_disk().get_file_system();
        let map_path = "/data/cluster-map".as_ref();
        let old_map = file_system.read_file(map_path).unwrap().unwrap();
        assert_eq!(cluster.cluster.finalize_upgrade().await, Ok(NEW_VERSION));

        node.host.crash_process();
        let file_system = node.host.get_disk().get_file_system();
        file_system.remove_file("/data/cluster-version".as_ref()).unwrap();
        file_system
            .create_file(map_path, IoMode::Buffered)
            .unwrap()
            .write_all_at(&old_map, 0)
            .unwrap();
        let handle = node.start_process().await.unwrap();
        let detection = handle.wait_for_unsupported_version(&node.config.release);
        let error = time::timeout(Duration::from_secs(2), detection).await.unwrap();
        assert!(error.to_string().contains("version 2 is required"), "{error}");
    });
}
