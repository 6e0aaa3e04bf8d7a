//! The token keys that log nodes serve while the controllers are down.

use std::cell::Cell;

use pagefork_protocol::{
    cluster::NodeRole,
    keys::{AdminName, AdminRole, ChangeTokenKeys, KeyKind},
};
use pagefork_simulated_platform::run_simulation;
use tokio::time;

use crate::cluster::{RECOVERY_TIMEOUT, TestCluster, TestNode};

/// Returns `None` if no quorum responds.
async fn read_keys_version(cluster: &TestCluster) -> Option<u64> {
    let version = Cell::new(0);
    let read =
        cluster.cluster.read_current_keys(|keys| version.set(version.get().max(keys.version)));
    time::timeout(RECOVERY_TIMEOUT / 6, read).await.ok().map(|()| version.get())
}

async fn confirm_rotation(cluster: &TestCluster) -> u64 {
    let change =
        ChangeTokenKeys::Rotate { request_key: 1, kind: KeyKind::Admin, salt: 1, overlap: None };
    let version = cluster.submit_request(&change).await.unwrap().keys.version;
    time::timeout(RECOVERY_TIMEOUT, cluster.cluster.wait_for_stored_keys(version)).await.unwrap();
    version
}

#[test]
fn keep_a_rotation_that_a_majority_confirmed_beside_a_rolled_back_disk() {
    for is_rebooted in [false, true] {
        run_simulation(0, async |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let [restored_node, intact_node, absent_node] = &cluster.log_nodes[..] else {
                panic!()
            };
            let old_disk = restored_node.host.get_disk().create_copy();
            absent_node.host.crash_process();
            let version = confirm_rotation(&cluster).await;
            cluster.controllers.iter().for_each(|node| node.host.crash_process());
            intact_node.host.crash_process();

            // Restarted processes on current disks count at once.
            restored_node.start_process().await.unwrap();
            absent_node.start_process().await.unwrap();
            assert_eq!(read_keys_version(&cluster).await, Some(version));

            restored_node.host.get_disk().restore_copy(&old_disk);
            if is_rebooted {
                restored_node.host.get_disk().lose_power();
            }
            restored_node.start_process().await.unwrap();
            assert_eq!(read_keys_version(&cluster).await, None);

            intact_node.start_process().await.unwrap();
            time::sleep(RECOVERY_TIMEOUT / 6).await;
            intact_node.host.crash_process();
            assert_eq!(read_keys_version(&cluster).await, Some(version));
        });
    }
}

#[test]
fn verify_the_keys_of_rebooted_log_nodes_without_a_controller() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let version = confirm_rotation(&cluster).await;
        for node in cluster.controllers.iter().chain(&cluster.log_nodes) {
            node.host.get_disk().lose_power();
        }
        cluster.log_nodes.iter().for_each(|node| drop(node.start_process()));
        time::sleep(RECOVERY_TIMEOUT / 6).await;
        cluster.log_nodes[0].host.crash_process();
        assert_eq!(read_keys_version(&cluster).await, Some(version));
    });
}

#[test]
fn read_the_keys_through_any_one_log_node() {
    for index in 0..3 {
        run_simulation(0, async |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let version = confirm_rotation(&cluster).await;
            let nodes = cluster.log_nodes.iter().chain(&cluster.controllers);
            let mut hosts = Vec::from_iter(nodes.map(|node| node.host.clone()));
            let relay = hosts.remove(index);
            simulation.partition_network(std::slice::from_ref(&cluster.query_host), &hosts);
            assert_eq!(read_keys_version(&cluster).await, Some(version));

            // The relay alone is no quorum.
            simulation.partition_network(&[relay], &hosts);
            assert_eq!(read_keys_version(&cluster).await, None);
        });
    }
}

#[test]
fn keep_a_named_tokens_revocation_without_a_controller() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let other_node =
            TestNode::new(&simulation, NodeRole::Query, 1).start_process().await.unwrap();
        let controller_hosts =
            Vec::from_iter(cluster.controllers.iter().map(|node| node.host.clone()));
        simulation.partition_network(std::slice::from_ref(&cluster.query_host), &controller_hosts);

        let kind = KeyKind::NamedAdmin {
            name: AdminName::parse("ada").unwrap(),
            role: AdminRole::Full,
            creator_key_id: 1,
        };
        let creation = ChangeTokenKeys::Rotate { request_key: 1, kind, salt: 1, overlap: None };
        let create_key =
            async || other_node.submit_to_controller(&creation).await.unwrap().created_key.unwrap();
        let key = create_key().await;
        assert_eq!(create_key().await, key);
        let revocation = ChangeTokenKeys::RetireOnce { request_key: 2, key_id: key.id };
        other_node.submit_to_controller(&revocation).await.unwrap();
        // A late copy of the creation must not revive the token.
        let keys = other_node.submit_to_controller(&creation).await.unwrap().keys;
        assert!(keys.keys.iter().all(|key| key.kind != kind), "{keys:?}");
        other_node.wait_for_stored_keys(keys.version).await;
        controller_hosts.iter().for_each(|host| host.pause_process());
        assert_eq!(read_keys_version(&cluster).await, Some(keys.version));
    });
}

/// Only a second query node reaches both the log nodes and a controller.
#[test]
fn pass_keys_across_a_partial_partition() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let connected_node =
            TestNode::new(&simulation, NodeRole::Query, 1).start_process().await.unwrap();
        let [mut isolated_hosts, controller_hosts] = [&cluster.log_nodes, &cluster.controllers]
            .map(|nodes| Vec::from_iter(nodes.iter().map(|node| node.host.clone())));
        isolated_hosts.push(cluster.query_host.clone());
        simulation.partition_network(&isolated_hosts, &controller_hosts);

        let (kind, overlap) = (KeyKind::Signing, Some(time::Duration::ZERO));
        let change = ChangeTokenKeys::Rotate { request_key: 1, kind, salt: 1, overlap };
        let version = connected_node.submit_to_controller(&change).await.unwrap().keys.version;
        let confirmation = connected_node.wait_for_stored_keys(version);
        time::timeout(RECOVERY_TIMEOUT / 6, confirmation).await.unwrap();
        assert_eq!(read_keys_version(&cluster).await, Some(version));
    });
}
