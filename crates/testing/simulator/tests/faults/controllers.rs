//! Checks membership and the tenant directory under faults.

use std::time::Duration;

use futures_util::future::join_all;
use pagefork_controller::ControllerConfig;
use pagefork_protocol::{
    cluster::{DrainNode, NodeRole, NodeState, RemoveNode},
    directory::{DeleteTenant, ListTenants, PurgeTenant, ResolveTenant, RestoreTenant},
};
use pagefork_simulated_platform::{SeededRandom, run_simulation};
use pagefork_types::{ErrorCode, TenantId};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use tokio::time;

use crate::cluster::{POLL_INTERVAL, RECOVERY_TIMEOUT, TestCluster, TestNode, create_request};

/// The expected state of one name.
#[derive(Default)]
struct NameModel {
    live_id: Option<TenantId>,
    /// In the order of deletion.
    restorable_ids: Vec<TenantId>,
    created_ids: Vec<TenantId>,
}

async fn change_name_randomly(cluster: TestCluster, name: String, seed: u64) -> NameModel {
    let (mut random, mut model) = (SeededRandom::seed_from_u64(seed), NameModel::default());
    for _ in 0..100 {
        let (request_key, name) = (random.random(), name.clone());
        match random.random_range(0..4) {
            0 => match cluster.submit_request(&create_request(request_key, &name)).await {
                Ok(entry) => {
                    assert_eq!(model.live_id.replace(entry.id), None);
                    assert!(!model.created_ids.contains(&entry.id));
                    model.created_ids.push(entry.id);
                }
                Err(code) => {
                    assert_eq!((code, model.live_id.is_some()), (ErrorCode::AlreadyExists, true))
                }
            },
            1 => {
                let purge = random.random();
                let result =
                    cluster.submit_request(&DeleteTenant { request_key, name, purge }).await;
                assert_eq!(result, model.live_id.map(drop).ok_or(ErrorCode::TenantNotFound));
                model.restorable_ids.extend(model.live_id.take().filter(|_| !purge));
            }
            2 => {
                let request = PurgeTenant { request_key, name, tenant_id: None };
                let purged_id = model.live_id.take().or_else(|| model.restorable_ids.pop());
                let expected_result = purged_id.map(drop).ok_or(ErrorCode::TenantNotFound);
                assert_eq!(cluster.submit_request(&request).await, expected_result);
            }
            _ => {
                let result = cluster
                    .submit_request(&RestoreTenant { request_key, name, tenant_id: None })
                    .await;
                let expected_result = match model.restorable_ids.last() {
                    None => Err(ErrorCode::TenantNotFound),
                    Some(_) if model.live_id.is_some() => Err(ErrorCode::AlreadyExists),
                    Some(&tenant_id) => Ok(tenant_id),
                };
                assert_eq!(result.map(|entry| entry.id), expected_result);
                model.live_id = model.live_id.or_else(|| model.restorable_ids.pop());
            }
        }
        time::sleep(Duration::from_millis(random.random_range(0..200))).await;
    }
    model
}

#[test]
fn apply_each_change_once_while_nodes_crash() {
    for seed in 0..8 {
        run_simulation(seed, async |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let clients: Vec<_> = (0..16)
                .map(|index| {
                    tokio::spawn(change_name_randomly(
                        cluster.clone(),
                        format!("tenant-{index:02}"),
                        seed * 16 + index,
                    ))
                })
                .collect();
            let mut random = SeededRandom::seed_from_u64(seed);
            let nodes = [&cluster.controllers[..], &cluster.log_nodes].concat();
            while !clients.iter().all(|client| client.is_finished()) {
                let node = nodes.choose(&mut random).unwrap();
                node.host.get_disk().lose_power();
                time::sleep(Duration::from_millis(random.random_range(0..1500))).await;
                node.start_process();
                time::sleep(Duration::from_millis(random.random_range(0..1500))).await;
            }

            cluster.wait_until_serving().await;
            let models: Vec<_> = join_all(clients).await.into_iter().map(Result::unwrap).collect();
            let entries = cluster
                .submit_request(&ListTenants { deleted: false, after: None, limit: 100 })
                .await;
            let live_ids: Vec<_> = models.iter().filter_map(|model| model.live_id).collect();
            assert_eq!(entries.unwrap().iter().map(|entry| entry.id).collect::<Vec<_>>(), live_ids);
            for &tenant_id in models.iter().flat_map(|model| &model.created_ids) {
                assert_eq!(
                    cluster.is_live_in_partition(tenant_id).await,
                    live_ids.contains(&tenant_id)
                );
            }
        });
    }
}

#[test]
fn complete_an_interrupted_creation_without_its_client() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        cluster.log_nodes.iter().for_each(|node| node.host.crash_process());
        let result = cluster.cluster.submit_to_controller(&create_request(1, "acme")).await;
        assert_eq!(result.unwrap_err().code, ErrorCode::OutcomeUnknown);

        for node in cluster.controllers.iter().chain(&cluster.log_nodes) {
            node.start_process();
        }
        let resolve = async {
            loop {
                match cluster.submit_request(&ResolveTenant { name: "acme".to_owned() }).await {
                    Ok(entry) => return entry,
                    Err(_) => time::sleep(POLL_INTERVAL).await,
                }
            }
        };
        let entry = time::timeout(RECOVERY_TIMEOUT, resolve).await.unwrap();
        assert!(cluster.is_live_in_partition(entry.id).await);
    });
}

#[test]
fn remove_a_deleted_tenant_when_its_retention_ends() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut request = create_request(1, "acme");
        request.settings.retention_seconds = 30;
        cluster.submit_request(&request).await.unwrap();
        let name = request.name;
        cluster.submit_request(&DeleteTenant { request_key: 2, name, purge: false }).await.unwrap();
        for (wait_seconds, expected_count) in [(25, 1), (10, 0)] {
            time::sleep(Duration::from_secs(wait_seconds)).await;
            let request = ListTenants { deleted: true, after: None, limit: 10 };
            assert_eq!(cluster.submit_request(&request).await.unwrap().len(), expected_count);
        }
    });
}

#[test]
fn report_only_nodes_that_failed() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let initial_map = cluster.cluster.get_map();
        cluster.controllers.iter().for_each(|node| node.host.crash_process());
        time::sleep(RECOVERY_TIMEOUT).await;
        join_all(cluster.controllers.iter().map(TestNode::start_process)).await;
        time::sleep(RECOVERY_TIMEOUT).await;
        assert_eq!(cluster.cluster.get_map(), initial_map);

        for node in cluster.controllers.iter().chain(&cluster.log_nodes) {
            node.host.pause_process();
            time::sleep(Duration::from_secs(15)).await;
            let map = cluster.cluster.get_map();
            let unreachable_nodes =
                map.nodes.iter().filter(|node| node.state == NodeState::Unreachable);
            let descriptors: Vec<_> = unreachable_nodes.map(|node| &node.descriptor).collect();
            assert_eq!(descriptors, [&node.config.descriptor]);
            node.host.resume_process();
            cluster.wait_until_serving().await;
        }
        assert_eq!(cluster.cluster.get_map().version, initial_map.version + 12);
    });
}

#[test]
fn move_partitions_from_lost_log_nodes_to_spare_ones() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let entry = cluster.submit_request(&create_request(1, "acme")).await.unwrap();
        let replacement_timeout = ControllerConfig::default().replacement_timeout;
        for (index, node) in cluster.log_nodes.iter().enumerate() {
            node.host.crash_process();
            TestNode::new(&simulation, NodeRole::Log, 3 + index).start_process();
            let is_replica = || {
                let addresses = cluster
                    .cluster
                    .get_map()
                    .list_replica_addresses(entry.id.get_initial_partition_id());
                addresses.contains(&node.config.descriptor.address)
            };
            time::sleep(replacement_timeout).await;
            assert!(is_replica());
            time::sleep(RECOVERY_TIMEOUT).await;
            assert!(!is_replica());
            assert!(cluster.is_live_in_partition(entry.id).await);
        }
    });
}

#[test]
fn replace_every_controller_with_a_spare_one() {
    for seed in 0..2 {
        run_simulation(seed, async |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let entry = cluster.submit_request(&create_request(1, "acme")).await.unwrap();
            let replacement_timeout = ControllerConfig::default().replacement_timeout;
            let mut members = cluster.controllers.clone();
            for index in 0..3 {
                // The spare joins before the failure with one seed, and after it with the other.
                let mut spare = TestNode::new(&simulation, NodeRole::Controller, 3 + index);
                spare.config.join_addresses =
                    members.iter().map(|node| node.config.descriptor.address.clone()).collect();
                if seed == 0 {
                    time::timeout(RECOVERY_TIMEOUT, spare.start_process()).await.unwrap().unwrap();
                }
                members[index].host.get_disk().wipe_content();
                time::sleep(replacement_timeout + RECOVERY_TIMEOUT / 2).await;
                if seed == 1 {
                    time::timeout(RECOVERY_TIMEOUT, spare.start_process()).await.unwrap().unwrap();
                    time::sleep(RECOVERY_TIMEOUT / 2).await;
                }
                members[index] = spare;
            }

            // Only a group without the lost members survives another failure.
            members[0].host.crash_process();
            cluster.submit_request(&create_request(2, "other")).await.unwrap();
            let request = ResolveTenant { name: entry.name.clone() };
            assert_eq!(cluster.submit_request(&request).await.unwrap(), entry);
        });
    }
}

#[test]
fn never_start_a_second_cluster_on_emptied_controllers() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let entry = cluster.submit_request(&create_request(1, "acme")).await.unwrap();
        let request = ResolveTenant { name: entry.name.clone() };
        for node in &cluster.controllers {
            node.erase_and_restart();
            time::sleep(RECOVERY_TIMEOUT).await;
            assert_eq!(cluster.submit_request(&request).await.unwrap(), entry);
        }

        cluster.controllers.iter().for_each(TestNode::erase_and_restart);
        time::sleep(RECOVERY_TIMEOUT).await;
        let result = cluster.cluster.query_controller(&request).await;
        assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
        assert!(cluster.cluster.submit_to_controller(&create_request(2, "other")).await.is_err());
        assert!(cluster.is_live_in_partition(entry.id).await);
    });
}

#[test]
fn revive_no_former_controllers_after_one_of_them_was_erased() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let old_nodes = &cluster.controllers;
        let old_disk = old_nodes[0].host.get_disk().create_copy();
        old_nodes[1].host.crash_process();
        let new_nodes = [3, 4].map(|index| TestNode::new(&simulation, NodeRole::Controller, index));
        new_nodes.iter().for_each(|node| drop(node.start_process()));
        for node in &old_nodes[1..] {
            time::sleep(RECOVERY_TIMEOUT).await;
            let node_id =
                cluster.cluster.get_map().find_node(&node.config.descriptor.address).unwrap().id;
            cluster.submit_request(&DrainNode { node_id, is_draining: true }).await.unwrap();
        }
        time::sleep(RECOVERY_TIMEOUT).await;
        let entry = cluster.submit_request(&create_request(1, "alice")).await.unwrap();

        new_nodes.iter().for_each(|node| node.host.crash_process());
        old_nodes[0].host.get_disk().restore_copy(&old_disk);
        old_nodes[0].host.get_disk().lose_power();
        old_nodes[2].host.get_disk().wipe_content();
        old_nodes.iter().for_each(|node| drop(node.start_process()));
        time::sleep(RECOVERY_TIMEOUT).await;
        new_nodes.iter().for_each(|node| drop(node.start_process()));
        time::sleep(RECOVERY_TIMEOUT).await;
        assert_eq!(
            cluster.submit_request(&ResolveTenant { name: entry.name.clone() }).await,
            Ok(entry)
        );
    });
}

#[test]
fn recover_from_a_power_loss_that_destroys_the_disk_of_one_controller() {
    run_simulation(0, async |simulation| {
        let mut cluster = TestCluster::start(&simulation).await;
        let entry = cluster.submit_request(&create_request(1, "alice")).await.unwrap();
        for node in &mut cluster.controllers {
            node.config.join_addresses.push("RemovedController:1".to_owned());
        }
        cluster.controllers.iter().for_each(|node| node.host.get_disk().lose_power());
        cluster.controllers[2].host.get_disk().wipe_content();
        cluster.controllers.iter().for_each(|node| drop(node.start_process()));
        cluster.wait_until_serving().await;
        assert_eq!(
            cluster.submit_request(&ResolveTenant { name: entry.name.clone() }).await,
            Ok(entry)
        );
    });
}

#[test]
fn revive_no_former_controllers_through_a_node_with_an_old_map() {
    for role in [NodeRole::Query, NodeRole::Log] {
        run_simulation(0, async |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let stale_node = match role {
                NodeRole::Log => cluster.log_nodes[0].clone(),
                _ => TestNode::new(&simulation, role, 1),
            };
            stale_node.start_process().await.unwrap();
            let old_nodes = &cluster.controllers;
            let old_disk = old_nodes[0].host.get_disk().create_copy();
            [&old_nodes[1], &stale_node].iter().for_each(|node| node.host.crash_process());
            let new_nodes = [3, 4].map(|it| TestNode::new(&simulation, NodeRole::Controller, it));
            new_nodes.iter().for_each(|node| drop(node.start_process()));
            for node in &old_nodes[1..] {
                time::sleep(RECOVERY_TIMEOUT).await;
                let map = cluster.cluster.get_map();
                let node_id = map.find_node(&node.config.descriptor.address).unwrap().id;
                cluster.submit_request(&DrainNode { node_id, is_draining: true }).await.unwrap();
            }
            time::sleep(RECOVERY_TIMEOUT).await;
            let entry = cluster.submit_request(&create_request(1, "alice")).await.unwrap();

            let other_nodes = [&new_nodes[..], &cluster.log_nodes, &cluster.storage_nodes].concat();
            other_nodes.iter().for_each(|node| node.host.crash_process());
            cluster.query_host.pause_process();
            old_nodes[0].host.get_disk().restore_copy(&old_disk);
            old_nodes[0].host.get_disk().lose_power();
            old_nodes[2].host.get_disk().wipe_content();
            old_nodes.iter().chain([&stale_node]).for_each(|node| drop(node.start_process()));
            time::sleep(RECOVERY_TIMEOUT).await;
            other_nodes.iter().for_each(|node| drop(node.start_process()));
            cluster.query_host.resume_process();
            time::sleep(RECOVERY_TIMEOUT).await;
            let request = ResolveTenant { name: entry.name.clone() };
            assert_eq!(cluster.submit_request(&request).await, Ok(entry));
        });
    }
}

#[test]
fn remove_a_controller_only_after_the_log_nodes_have_stored_its_drain() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        cluster.log_nodes[1..].iter().for_each(|node| node.host.crash_process());
        TestNode::new(&simulation, NodeRole::Controller, 3).start_process().await.unwrap();
        let node_id = cluster.cluster.get_map().find_node("Controller2:1").unwrap().id;
        cluster.submit_request(&DrainNode { node_id, is_draining: true }).await.unwrap();
        time::sleep(RECOVERY_TIMEOUT).await;
        let request = RemoveNode { node_id };
        let error = cluster.cluster.submit_to_controller(&request).await.unwrap_err();
        assert!(error.message.contains("log nodes"), "{error}");
        cluster.log_nodes[1].start_process();
        cluster.submit_request(&request).await.unwrap();
    });
}

/// Removed and emptied log nodes look the same, and must not revive former controllers.
#[test]
fn elect_no_controller_beside_an_empty_one_when_most_log_disks_are_empty() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        cluster.submit_request(&create_request(1, "acme")).await.unwrap();
        time::sleep(Duration::from_secs(5)).await;
        let (controllers, log_nodes) = (&cluster.controllers, &cluster.log_nodes);
        controllers.iter().chain(log_nodes).for_each(|node| node.host.get_disk().lose_power());
        controllers[2..].iter().chain(&log_nodes[1..]).for_each(TestNode::erase_and_restart);
        controllers[..2].iter().chain(&log_nodes[..1]).for_each(|node| drop(node.start_process()));
        let request = ResolveTenant { name: "acme".to_owned() };
        time::sleep(Duration::from_secs(60)).await;
        let error = cluster.cluster.submit_to_controller(&request).await.unwrap_err();
        assert!(error.message.contains("--force-recovery"), "{error}");
    });
}

#[test]
fn revive_no_former_controllers_through_a_removed_and_a_rolled_back_log_node() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        time::sleep(Duration::from_secs(5)).await;
        let [restored_nodes, dead_nodes, emptied_nodes] =
            [0, 1, 2].map(|index| [&cluster.controllers[index], &cluster.log_nodes[index]]);
        let old_disks = restored_nodes.map(|node| node.host.get_disk().create_copy());
        let stale_storage_node = &cluster.storage_nodes[0];
        stale_storage_node.host.crash_process();
        dead_nodes.iter().for_each(|node| node.host.crash_process());
        let mut current_nodes = Vec::new();
        for role in [NodeRole::Controller, NodeRole::Log] {
            current_nodes.extend([3, 4].map(|index| TestNode::new(&simulation, role, index)));
        }
        join_all(current_nodes.iter().map(TestNode::start_process)).await;
        for node in dead_nodes.iter().chain(&emptied_nodes) {
            let map = cluster.cluster.get_map();
            let node_id = map.find_node(&node.config.descriptor.address).unwrap().id;
            cluster.submit_request(&DrainNode { node_id, is_draining: true }).await.unwrap();
            time::sleep(RECOVERY_TIMEOUT / 2).await;
            cluster.submit_request(&RemoveNode { node_id }).await.unwrap();
        }
        emptied_nodes.iter().for_each(|node| node.host.get_disk().wipe_content());
        let entry = cluster.submit_request(&create_request(1, "alice")).await.unwrap();

        current_nodes.extend_from_slice(&cluster.storage_nodes[1..]);
        current_nodes.iter().for_each(|node| node.host.get_disk().lose_power());
        cluster.query_host.pause_process();
        for (node, old_disk) in restored_nodes.iter().zip(&old_disks) {
            node.host.get_disk().restore_copy(old_disk);
            node.host.get_disk().lose_power();
        }
        let former_nodes = cluster.controllers.iter().chain(&cluster.log_nodes);
        former_nodes.chain([stale_storage_node]).for_each(|node| drop(node.start_process()));
        time::sleep(RECOVERY_TIMEOUT).await;
        current_nodes.iter().for_each(|node| drop(node.start_process()));
        cluster.query_host.resume_process();
        time::sleep(RECOVERY_TIMEOUT).await;
        let request = ResolveTenant { name: entry.name.clone() };
        assert_eq!(cluster.submit_request(&request).await.as_ref(), Ok(&entry));
        assert!(cluster.is_live_in_partition(entry.id).await);
    });
}

#[test]
fn recover_from_a_power_loss_with_an_emptied_machine_and_a_dead_storage_node() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let entry = cluster.submit_request(&create_request(1, "alice")).await.unwrap();
        time::sleep(Duration::from_secs(5)).await;
        cluster.storage_nodes[2].host.crash_process();
        for nodes in [&cluster.controllers[..], &cluster.log_nodes, &cluster.storage_nodes[..2]] {
            nodes.iter().for_each(|node| node.host.get_disk().lose_power());
            nodes[0].host.get_disk().wipe_content();
            nodes.iter().for_each(|node| drop(node.start_process()));
        }
        let request = ResolveTenant { name: entry.name.clone() };
        assert_eq!(cluster.submit_request(&request).await, Ok(entry));
        cluster.submit_request(&create_request(2, "bob")).await.unwrap();
    });
}

#[test]
fn remove_a_controller_only_after_the_storage_nodes_have_stored_its_drain() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        cluster.storage_nodes[1..].iter().for_each(|node| node.host.crash_process());
        TestNode::new(&simulation, NodeRole::Controller, 3).start_process().await.unwrap();
        let node_id = cluster.cluster.get_map().find_node("Controller2:1").unwrap().id;
        cluster.submit_request(&DrainNode { node_id, is_draining: true }).await.unwrap();
        time::sleep(RECOVERY_TIMEOUT).await;
        let request = RemoveNode { node_id };
        let error = cluster.cluster.submit_to_controller(&request).await.unwrap_err();
        assert!(error.message.contains("storage nodes"), "{error}");
        cluster.storage_nodes[1].start_process();
        cluster.submit_request(&request).await.unwrap();
    });
}

#[test]
fn name_the_absent_members_of_rebooted_groups() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        for nodes in [&cluster.controllers, &cluster.log_nodes] {
            nodes.iter().for_each(|node| node.host.get_disk().lose_power());
            nodes[..2].iter().for_each(|node| drop(node.start_process()));
        }
        time::sleep(Duration::from_secs(10)).await;
        let health = pagefork_membership::ClusterHealth::collect_health(&cluster.cluster).await;
        let problems = health.list_problems().join("\n");
        assert!(problems.contains("Controller2:1") && problems.contains("Log2:1"), "{problems}");
    });
}
