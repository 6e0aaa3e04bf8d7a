//! Forced recoveries from old disks, in which several groups lose a move, or one loses several.

use std::{sync::Arc, time::Duration};

use pagefork_membership::ClusterHealth;
use pagefork_protocol::{
    cluster::NodeRole,
    directory::{DeleteTenant, RestoreTenant},
    record::{GetSessionGeneration, Record},
    tenant::{Principal, TenantSettingsUpdate},
    tenant_moves::{MoveTenant, TransferTenant},
};
use pagefork_simulated_platform::{DiskCopy, Simulation, run_simulation};
use pagefork_storage::StorageConfig;
use pagefork_types::{ErrorCode, PartitionId, TenantLocation};
use tokio::time;

use super::{
    fixture::Fixture,
    recoveries::{SETTLING_DURATION, copy_disks_during_move, force_recovery},
};
use crate::{cluster::TestNode, tenant::TestTenant};

/// Returns the first node's disk once it holds every commit and its confirmation.
pub async fn copy_first_disk(nodes: &[TestNode]) -> DiskCopy {
    time::sleep(Duration::from_secs(1)).await;
    nodes[0].host.get_disk().create_copy()
}

/// Checks the pages through a query node without hints, and then commits through the existing one.
pub async fn check_tenant(simulation: &Simulation, fixture: &Fixture, tenant: &mut TestTenant) {
    let query_node = TestNode::new(simulation, NodeRole::Query, 1);
    tenant.connect_through(&query_node).await.verify_pages().await;
    tenant.write_pages(0..1, 100).await.unwrap();
    tenant.verify_pages().await;
    time::sleep(SETTLING_DURATION).await;
    let health = ClusterHealth::collect_health(&fixture.nodes.cluster).await;
    assert_eq!(health.list_problems(), [""; 0]);
    let segment_counts = health.partitions.values().map(|it| it.segments.total_count);
    assert_eq!(segment_counts.sum::<u64>(), 1);
}

pub async fn move_to_partition(fixture: &Fixture, request_key: u128, partition_id: PartitionId) {
    let (name, partition_id) = ("tenant-1".to_owned(), Some(partition_id));
    let request = MoveTenant { request_key, name, tenant_id: None, partition_id };
    fixture.nodes.submit_request(&request).await.unwrap().unwrap();
}

/// Adds three log nodes, and returns the partition that the controller creates for them.
pub async fn add_partition(simulation: &Simulation, fixture: &mut Fixture) -> PartitionId {
    for index in 6..9 {
        let node = TestNode::new(simulation, NodeRole::Log, index);
        node.start_process();
        fixture.nodes.log_nodes.push(node);
    }
    let mut maps = fixture.nodes.cluster.subscribe_to_map();
    let separation = maps.wait_for(|map| {
        let count_replicas =
            |id| map.partitions.iter().filter(|it| it.replicas.contains(id)).count();
        map.list_nodes(NodeRole::Log).filter(|node| count_replicas(&node.id) == 1).count() == 9
    });
    let map = time::timeout(Duration::from_secs(120), separation).await.unwrap().unwrap().clone();
    time::sleep(Duration::from_secs(5)).await;
    map.partitions[2].id
}

#[test]
fn keep_the_target_if_the_source_and_the_controllers_lose_each_step() {
    let run_step = |step_index| {
        run_simulation(0, async |simulation| {
            let (fixture, mut tenant) = Fixture::start(&simulation).await;
            let [source_id, target_id] = fixture.get_partition_ids();
            let groups = [fixture.list_replicas(source_id), fixture.nodes.controllers.clone()];
            let survivors = groups.each_ref().map(|nodes| &nodes[0]);
            let (disk_copies, is_last_step) =
                copy_disks_during_move(&fixture, survivors, step_index).await;
            tenant.write_pages(0..32, 1).await.unwrap();
            groups.iter().zip(&disk_copies).for_each(|(nodes, copy)| force_recovery(nodes, copy));
            time::sleep(SETTLING_DURATION).await;
            fixture.check_location(target_id).await;
            check_tenant(&simulation, &fixture, &mut tenant).await;
            is_last_step
        })
    };
    assert!((0..100).step_by(3).any(run_step));
}

#[test]
fn keep_a_tenant_restorable_that_is_deleted_during_the_recovery() {
    run_simulation(0, async |simulation| {
        let (fixture, mut tenant) = Fixture::start(&simulation).await;
        let [source, target] = fixture.get_partition_ids().map(|id| fixture.list_replicas(id));
        let disk_copies = [copy_first_disk(&source).await, copy_first_disk(&target).await];
        fixture.move_tenant().await.unwrap();
        source.iter().for_each(|node| node.host.crash_process());
        force_recovery(&target, &disk_copies[1]);
        let name = "tenant-1".to_owned();
        let request = DeleteTenant { request_key: 2, name: name.clone(), purge: false };
        let recover_source = async {
            time::sleep(SETTLING_DURATION).await;
            force_recovery(&source, &disk_copies[0]);
        };
        tokio::join!(biased; fixture.nodes.submit_request(&request), recover_source).0.unwrap();
        time::sleep(2 * StorageConfig::default().sweep_interval).await;
        let request = RestoreTenant { request_key: 3, name, tenant_id: None };
        fixture.nodes.submit_request(&request).await.unwrap();
        check_tenant(&simulation, &fixture, &mut tenant).await;
    });
}

/// The tenant moves twice. The first two partitions keep the copies that they had, and the last loses the move.
#[test]
fn continue_the_copy_with_the_latest_activation() {
    for (last_index, first_recovered_index) in [(0, 0), (0, 1), (2, 0), (2, 1), (2, 2)] {
        run_simulation(0, async |simulation| {
            let (mut fixture, mut tenant) = Fixture::start(&simulation).await;
            let [first_id, second_id] = fixture.get_partition_ids();
            let ids = [first_id, second_id, add_partition(&simulation, &mut fixture).await];
            let groups = ids.map(|id| fixture.list_replicas(id));
            let first_copy = copy_first_disk(&groups[0]).await;
            move_to_partition(&fixture, 2, second_id).await;
            tenant.write_pages(0..32, 1).await.unwrap();
            let disk_copies =
                [first_copy, copy_first_disk(&groups[1]).await, copy_first_disk(&groups[2]).await];
            move_to_partition(&fixture, 3, ids[last_index]).await;
            fixture.nodes.log_nodes.iter().for_each(|node| node.host.crash_process());
            for index in (0..3).map(|offset| (first_recovered_index + offset) % 3) {
                force_recovery(&groups[index], &disk_copies[index]);
                time::sleep(SETTLING_DURATION).await;
            }
            check_tenant(&simulation, &fixture, &mut tenant).await;
            assert_eq!(fixture.nodes.cluster.locate_tenant(fixture.tenant_id), second_id);
        });
    }
}

#[test]
fn drop_the_hint_of_a_move_that_every_group_has_lost() {
    // After an earlier move, the target has an outdated tombstone instead of no record.
    for earlier_move_count in [0, 1] {
        run_simulation(0, async |simulation| {
            let (fixture, mut tenant) = Fixture::start(&simulation).await;
            for _ in 0..earlier_move_count {
                fixture.move_tenant().await.unwrap();
                time::sleep(Duration::from_secs(2)).await;
            }
            let [source, target] = fixture.get_partition_ids().map(|id| fixture.list_replicas(id));
            let (groups, mut disk_copies) =
                ([source, target, fixture.nodes.controllers.clone()], Vec::new());
            for nodes in &groups {
                disk_copies.push(copy_first_disk(nodes).await);
            }
            fixture.move_tenant().await.unwrap();
            time::sleep(Duration::from_secs(2)).await;
            let location = fixture.nodes.cluster.get_map().locate_tenant(fixture.tenant_id);
            fixture.nodes.log_nodes.iter().for_each(|node| node.host.crash_process());
            for (nodes, disk_copy) in groups.iter().zip(&disk_copies).rev() {
                force_recovery(nodes, disk_copy);
                time::sleep(SETTLING_DURATION).await;
            }
            fixture.nodes.cluster.record_tenant_location(fixture.tenant_id, location);
            check_tenant(&simulation, &fixture, &mut tenant).await;
        });
    }
}

#[test]
fn redirect_from_an_initial_partition_that_restarts_empty() {
    run_simulation(0, async |simulation| {
        let (fixture, mut tenant) = Fixture::start(&simulation).await;
        let [source_id, target_id] = fixture.get_partition_ids();
        let disk_copy = copy_first_disk(&fixture.nodes.controllers).await;
        fixture.move_tenant().await.unwrap();
        force_recovery(&fixture.nodes.controllers, &disk_copy);
        let empty_copy = simulation.add_host("empty").get_disk().create_copy();
        force_recovery(&fixture.list_replicas(source_id), &empty_copy);
        time::sleep(2 * SETTLING_DURATION).await;
        fixture.check_location(target_id).await;
        check_tenant(&simulation, &fixture, &mut tenant).await;
    });
}

#[test]
fn readmit_a_partition_that_the_controllers_have_lost() {
    for is_source_recovered in [false, true] {
        run_simulation(0, async |simulation| {
            let (mut fixture, mut tenant) = Fixture::start(&simulation).await;
            let [source_id, _] = fixture.get_partition_ids();
            let controller_copy = copy_first_disk(&fixture.nodes.controllers).await;
            let node = TestNode::new(&simulation, NodeRole::Log, 6);
            node.start_process().await.unwrap();
            fixture.nodes.log_nodes.push(node);
            let mut maps = fixture.nodes.cluster.subscribe_to_map();
            let map = maps
                .wait_for(|map| map.list_founded_partitions().count() == 3)
                .await
                .unwrap()
                .clone();
            let source = fixture.list_replicas(source_id);
            let source_copy = copy_first_disk(&source).await;
            move_to_partition(&fixture, 2, map.partitions[2].id).await;
            tenant.write_pages(0..32, 1).await.unwrap();
            time::sleep(Duration::from_secs(1)).await;
            force_recovery(&fixture.nodes.controllers, &controller_copy);
            if is_source_recovered {
                force_recovery(&source, &source_copy);
            }
            time::sleep(4 * SETTLING_DURATION).await;
            check_tenant(&simulation, &fixture, &mut tenant).await;
        });
    }
}

#[test]
fn purge_a_tenant_without_any_copy_only_on_request() {
    run_simulation(0, async |simulation| {
        let (fixture, tenant) = Fixture::start(&simulation).await;
        // The source keeps its copy for the retention period.
        let update = TenantSettingsUpdate { retention_seconds: Some(1), ..Default::default() };
        let record = Record::UpdateTenant(update);
        tenant
            .client
            .append_record(fixture.tenant_id, Principal::Admin, record, None)
            .await
            .unwrap();
        let target = fixture.list_replicas(fixture.get_partition_ids()[1]);
        let disk_copy = copy_first_disk(&target).await;
        fixture.move_tenant().await.unwrap();
        time::sleep(SETTLING_DURATION).await;
        force_recovery(&target, &disk_copy);
        for (request_key, purge, expected) in
            [(2, false, Err(ErrorCode::InvalidArgument)), (3, true, Ok(()))]
        {
            let request = DeleteTenant { request_key, name: "tenant-1".to_owned(), purge };
            assert_eq!(fixture.nodes.submit_request(&request).await, expected);
        }
    });
}

#[test]
fn keep_serving_without_other_partitions_after_a_move_to_the_current_one() {
    run_simulation(0, async |simulation| {
        let (fixture, mut tenant) = Fixture::start(&simulation).await;
        let [own_id, other_id] = fixture.get_partition_ids();
        fixture.list_replicas(other_id).iter().for_each(|node| node.host.crash_process());
        move_to_partition(&fixture, 2, own_id).await;
        time::sleep(SETTLING_DURATION).await;
        tenant.write_pages(0..1, 1).await.unwrap();
    });
}

#[test]
fn serve_beside_a_destroyed_partition_only_if_the_controller_or_the_operator_rules_it_out() {
    for (is_controller_recovered, has_survivor_list) in
        [(false, false), (true, false), (true, true)]
    {
        run_simulation(0, async |simulation| {
            let (fixture, mut tenant) = Fixture::start(&simulation).await;
            let [nodes, other_nodes] =
                fixture.get_partition_ids().map(|id| fixture.list_replicas(id));
            let controllers = &fixture.nodes.controllers;
            let disk_copies = [copy_first_disk(&nodes).await, copy_first_disk(controllers).await];
            other_nodes.iter().for_each(|node| node.host.crash_process());
            force_recovery(&nodes, &disk_copies[0]);
            if is_controller_recovered {
                force_recovery(controllers, &disk_copies[1]);
            }
            for mut node in nodes.iter().filter(|_| has_survivor_list).cloned() {
                let addresses =
                    Vec::from_iter(nodes.iter().map(|it| it.config.descriptor.address.clone()));
                node.log_config.adjust_replication =
                    Arc::new(move |it| it.force_recovery = Some(addresses.clone()));
                node.start_process();
            }
            time::sleep(2 * SETTLING_DURATION).await;
            let result = tenant.write_pages(0..1, 1).await.map_err(|error| error.code);
            let must_wait = is_controller_recovered && !has_survivor_list;
            assert_eq!(result.err(), must_wait.then_some(ErrorCode::Unavailable));
        });
    }
}

#[test]
fn wait_for_an_unlisted_partition_whose_node_responds() {
    run_simulation(0, async |simulation| {
        let (fixture, mut tenant) = Fixture::start(&simulation).await;
        let [source, target] = fixture.get_partition_ids().map(|id| fixture.list_replicas(id));
        let controllers = &fixture.nodes.controllers;
        let disk_copies = [copy_first_disk(&source).await, copy_first_disk(controllers).await];
        // Without the controller, the move reaches no cluster map.
        let [source_id, target_id] = fixture.get_partition_ids();
        let destination = TenantLocation { epoch: 100, reclaim_count: 0, partition_id: target_id };
        let request = TransferTenant { tenant_id: fixture.tenant_id, destination };
        fixture.nodes.cluster.submit_to_tenant(&request).await.unwrap().unwrap();
        tenant.write_pages(0..32, 1).await.unwrap();
        target[1..].iter().for_each(|node| node.host.crash_process());
        force_recovery(controllers, &disk_copies[1]);
        force_recovery(&source, &disk_copies[0]);
        let addresses =
            Vec::from_iter(source.iter().map(|it| it.config.descriptor.address.clone()));
        for mut node in source {
            let addresses = addresses.clone();
            node.log_config.adjust_replication =
                Arc::new(move |it| it.force_recovery = Some(addresses.clone()));
            node.start_process();
        }
        time::sleep(2 * SETTLING_DURATION).await;
        let request = GetSessionGeneration { partition_id: source_id };
        fixture.nodes.cluster.query_partition(source_id, &request).await.unwrap_err();
        target[1..].iter().for_each(|node| drop(node.start_process()));
        time::sleep(SETTLING_DURATION).await;
        fixture.check_location(target_id).await;
        tenant.verify_pages().await;
    });
}
