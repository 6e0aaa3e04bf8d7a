//! Forced recoveries after which the directory and a partition disagree about a tenant.

use std::time::Duration;

use pagefork_protocol::directory::{DeleteTenant, ListTenants, PurgeTenant, RestoreTenant};
use pagefork_simulated_platform::{Simulation, run_simulation};
use pagefork_types::{ErrorCode, TenantId};
use tokio::time;

use super::{
    fixture::Fixture,
    lost_moves::copy_first_disk,
    recoveries::{SETTLING_DURATION, force_recovery},
};
use crate::{cluster::create_request, tenant::TestTenant};

async fn list_tenants(fixture: &Fixture, deleted: bool) -> Vec<(String, TenantId)> {
    let request = ListTenants { deleted, after: None, limit: 10 };
    let entries = fixture.nodes.cluster.query_controller(&request).await.unwrap();
    entries.into_iter().map(|entry| (entry.name, entry.id)).collect()
}

async fn delete_tenant(fixture: &Fixture, request_key: u128, name: &str, purge: bool) {
    let request = DeleteTenant { request_key, name: name.to_owned(), purge };
    fixture.nodes.submit_request(&request).await.unwrap();
}

#[test]
fn relist_a_tenant_whose_creation_the_controllers_have_lost() {
    run_simulation(0, async |simulation| {
        let (fixture, _) = Fixture::start(&simulation).await;
        let disk_copy = copy_first_disk(&fixture.nodes.controllers).await;
        let tenant_id = TestTenant::create(&fixture.nodes, 2).await.get_main_address().tenant_id;
        TestTenant::create(&fixture.nodes, 3).await;
        delete_tenant(&fixture, 4, "tenant-3", true).await;
        force_recovery(&fixture.nodes.controllers, &disk_copy);
        let result = fixture.nodes.submit_request(&create_request(5, "tenant-2")).await;
        let tenants = list_tenants(&fixture, false).await;
        assert_eq!(result, Err(ErrorCode::AlreadyExists), "{tenants:?}");
        let expected = [("tenant-1".into(), fixture.tenant_id), ("tenant-2".into(), tenant_id)];
        assert_eq!(tenants, expected);
        delete_tenant(&fixture, 6, "tenant-2", true).await;
        assert!(!fixture.nodes.is_live_in_partition(tenant_id).await);
    });
}

#[test]
fn relist_a_tenant_whose_deletion_the_log_has_lost() {
    for (purge, is_name_reused) in [(false, false), (false, true), (true, false), (true, true)] {
        run_simulation(0, async |simulation| {
            let (fixture, _) = Fixture::start(&simulation).await;
            let nodes = fixture.list_replicas(fixture.get_partition_ids()[0]);
            let disk_copy = copy_first_disk(&nodes).await;
            delete_tenant(&fixture, 2, "tenant-1", purge).await;
            let mut name = "tenant-1".to_owned();
            if is_name_reused {
                fixture.nodes.submit_request(&create_request(3, &name)).await.unwrap();
                name = format!("recovered-{}", fixture.tenant_id.0);
            }
            force_recovery(&nodes, &disk_copy);
            time::sleep(SETTLING_DURATION).await;
            assert_eq!(list_tenants(&fixture, true).await, []);
            assert_eq!(list_tenants(&fixture, false).await[0], (name.clone(), fixture.tenant_id));
            delete_tenant(&fixture, 4, &name, true).await;
            assert!(!fixture.nodes.is_live_in_partition(fixture.tenant_id).await);
        });
    }
}

#[test]
fn relist_a_deleted_tenant_that_continues_from_its_departed_copy() {
    run_simulation(0, async |simulation| {
        let (fixture, _) = Fixture::start(&simulation).await;
        let target = fixture.list_replicas(fixture.get_partition_ids()[1]);
        let disk_copy = copy_first_disk(&target).await;
        fixture.move_tenant().await.unwrap();
        delete_tenant(&fixture, 2, "tenant-1", false).await;
        force_recovery(&target, &disk_copy);
        time::sleep(SETTLING_DURATION).await;
        assert!(fixture.nodes.is_live_in_partition(fixture.tenant_id).await);
        assert_eq!(list_tenants(&fixture, false).await, [("tenant-1".into(), fixture.tenant_id)]);
        delete_tenant(&fixture, 3, "tenant-1", true).await;
        assert!(!fixture.nodes.is_live_in_partition(fixture.tenant_id).await);
    });
}

fn create_purge_request(request_key: u128) -> PurgeTenant {
    PurgeTenant { request_key, name: "tenant-1".to_owned(), tenant_id: None }
}

async fn undelete_tenant(fixture: &Fixture, request_key: u128) {
    let (name, tenant_id) = ("tenant-1".to_owned(), Some(fixture.tenant_id));
    fixture.nodes.submit_request(&RestoreTenant { request_key, name, tenant_id }).await.unwrap();
}

#[test]
fn repeat_a_deletion_that_the_controllers_have_lost() {
    for (purge, is_name_reused) in [(false, true), (false, false), (true, false), (true, true)] {
        run_simulation(0, async |simulation| {
            let (fixture, tenant) = Fixture::start(&simulation).await;
            let disk_copy = copy_first_disk(&fixture.nodes.controllers).await;
            delete_tenant(&fixture, 2, "tenant-1", purge).await;
            let mut live_tenants = Vec::new();
            if is_name_reused {
                let entry = fixture.nodes.submit_request(&create_request(3, "tenant-1")).await;
                live_tenants.push(("tenant-1".to_owned(), entry.unwrap().id));
            }
            force_recovery(&fixture.nodes.controllers, &disk_copy);
            assert_eq!(list_tenants(&fixture, false).await, live_tenants);
            let deleted_tenant = (!purge).then(|| ("tenant-1".to_owned(), fixture.tenant_id));
            assert_eq!(list_tenants(&fixture, true).await, Vec::from_iter(deleted_tenant));
            for (_, tenant_id) in live_tenants {
                fixture.nodes.submit_request(&create_purge_request(4)).await.unwrap();
                assert!(!fixture.nodes.is_live_in_partition(tenant_id).await);
            }
            if !purge {
                undelete_tenant(&fixture, 5).await;
                tenant.verify_pages().await;
            }
        });
    }
}

#[test]
fn repeat_a_lost_change_that_follows_a_pending_one() {
    for is_deletion_pending in [true, false] {
        for stopped_index in [None, Some(0), Some(1)] {
            run_simulation(0, async |simulation| {
                check_recovery_with_pending_change(&simulation, is_deletion_pending, stopped_index)
                    .await;
            });
        }
    }
}

/// The surviving controller has a pending deletion or undelete of `tenant-1` in partition 0, and loses the opposite
/// change. It also has a pending deletion in partition 1. The partition `stopped_index` is down during the recovery.
async fn check_recovery_with_pending_change(
    simulation: &Simulation,
    is_deletion_pending: bool,
    stopped_index: Option<usize>,
) {
    let (fixture, tenant) = Fixture::start(simulation).await;
    let partition_ids = fixture.get_partition_ids();
    let entry = fixture.nodes.submit_request(&create_request(2, "tenant-2")).await.unwrap();
    assert_eq!(fixture.nodes.cluster.locate_tenant(entry.id), partition_ids[1]);
    let stop_partition = |index: usize| {
        fixture.list_replicas(partition_ids[index]).iter().for_each(|it| it.host.crash_process());
    };
    let start_partition = |index: usize| {
        fixture.list_replicas(partition_ids[index]).iter().for_each(|it| drop(it.start_process()));
    };
    let change_tenant = async |request_key, is_deletion| match is_deletion {
        true => delete_tenant(&fixture, request_key, "tenant-1", false).await,
        false => undelete_tenant(&fixture, request_key).await,
    };
    if !is_deletion_pending {
        change_tenant(3, true).await;
    }
    (0..2).for_each(stop_partition);
    let (_, _, disk_copy) = tokio::join!(
        change_tenant(4, is_deletion_pending),
        delete_tenant(&fixture, 5, "tenant-2", false),
        async {
            let disk_copy = copy_first_disk(&fixture.nodes.controllers).await;
            (0..2).for_each(start_partition);
            disk_copy
        },
    );
    change_tenant(6, !is_deletion_pending).await;

    stopped_index.into_iter().for_each(stop_partition);
    force_recovery(&fixture.nodes.controllers, &disk_copy);
    if let Some(index) = stopped_index {
        time::sleep(SETTLING_DURATION).await;
        if index == 0 {
            start_partition(index);
        }
        time::sleep(SETTLING_DURATION).await;
    }
    let context =
        format!("is_deletion_pending={is_deletion_pending}, stopped_index={stopped_index:?}");
    for deleted in [false, true] {
        let tenants = list_tenants(&fixture, deleted).await;
        let is_listed = tenants.contains(&("tenant-1".to_owned(), fixture.tenant_id));
        assert_eq!(is_listed, deleted != is_deletion_pending, "{context}, deleted={deleted}");
    }
    if !is_deletion_pending {
        undelete_tenant(&fixture, 7).await;
    }
    tenant.verify_pages().await;
}

#[test]
fn refuse_a_purge_by_name_until_every_partition_has_been_compared() {
    for silent_index in 0..2 {
        run_simulation(0, async |simulation| {
            let (fixture, tenant) = Fixture::start(&simulation).await;
            let partition_ids = fixture.get_partition_ids();
            let disk_copy = copy_first_disk(&fixture.nodes.controllers).await;
            delete_tenant(&fixture, 2, "tenant-1", false).await;
            let entry = fixture.nodes.submit_request(&create_request(3, "tenant-1")).await.unwrap();
            assert_eq!(fixture.nodes.cluster.locate_tenant(entry.id), partition_ids[1]);
            let silent_nodes = fixture.list_replicas(partition_ids[silent_index]);
            silent_nodes.iter().for_each(|node| node.host.crash_process());
            force_recovery(&fixture.nodes.controllers, &disk_copy);
            time::sleep(SETTLING_DURATION).await;
            let result = fixture.nodes.cluster.submit_to_controller(&create_purge_request(4)).await;
            assert_eq!(result.map_err(|error| error.code), Err(ErrorCode::Unavailable));

            silent_nodes.iter().for_each(|node| drop(node.start_process()));
            fixture.nodes.submit_request(&create_purge_request(4)).await.unwrap();
            assert!(!fixture.nodes.is_live_in_partition(entry.id).await);
            undelete_tenant(&fixture, 5).await;
            tenant.verify_pages().await;
        });
    }
}

#[test]
fn keep_a_tenant_whose_undelete_the_log_has_lost_while_the_controllers_recover() {
    for delay_ms in (0..3000).step_by(250) {
        run_simulation(0, async |simulation| {
            let (fixture, tenant) = Fixture::start(&simulation).await;
            let nodes = fixture.list_replicas(fixture.get_partition_ids()[0]);
            delete_tenant(&fixture, 2, "tenant-1", false).await;
            let log_disk_copy = copy_first_disk(&nodes).await;
            undelete_tenant(&fixture, 3).await;
            let controller_disk_copy = copy_first_disk(&fixture.nodes.controllers).await;
            fixture.nodes.controllers.iter().for_each(|node| node.host.crash_process());
            force_recovery(&nodes, &log_disk_copy);
            time::sleep(Duration::from_millis(delay_ms)).await;
            force_recovery(&fixture.nodes.controllers, &controller_disk_copy);
            time::sleep(2 * SETTLING_DURATION).await;
            assert_eq!(list_tenants(&fixture, true).await, [], "delay_ms={delay_ms}");
            tenant.verify_pages().await;
        });
    }
}

#[test]
#[should_panic(expected = "the name of a live tenant was reused")]
fn expect_failure_name_of_a_lost_tenant_is_free_while_its_partition_is_down() {
    run_simulation(0, async |simulation| {
        let (fixture, _) = Fixture::start(&simulation).await;
        TestTenant::create(&fixture.nodes, 2).await;
        let disk_copy = copy_first_disk(&fixture.nodes.controllers).await;
        TestTenant::create(&fixture.nodes, 3).await;
        let tenant_id = TestTenant::create(&fixture.nodes, 4).await.get_main_address().tenant_id;
        let silent_nodes = fixture.list_replicas(fixture.nodes.cluster.locate_tenant(tenant_id));
        silent_nodes.iter().for_each(|node| node.host.crash_process());
        force_recovery(&fixture.nodes.controllers, &disk_copy);
        time::sleep(SETTLING_DURATION).await;
        let result =
            fixture.nodes.cluster.submit_to_controller(&create_request(5, "tenant-4")).await;
        assert!(result.is_err(), "the name of a live tenant was reused");
    });
}

#[test]
fn require_the_id_to_purge_a_deleted_tenant_after_a_recovery() {
    for is_purge_lost in [false, true] {
        run_simulation(0, async |simulation| {
            let (fixture, tenant) = Fixture::start(&simulation).await;
            delete_tenant(&fixture, 2, "tenant-1", false).await;
            let mut disk_copy = copy_first_disk(&fixture.nodes.controllers).await;
            fixture.nodes.submit_request(&create_request(3, "tenant-1")).await.unwrap();
            if is_purge_lost {
                disk_copy = copy_first_disk(&fixture.nodes.controllers).await;
            }
            delete_tenant(&fixture, 4, "tenant-1", is_purge_lost).await;
            force_recovery(&fixture.nodes.controllers, &disk_copy);
            time::sleep(2 * SETTLING_DURATION).await;
            let result = fixture.nodes.submit_request(&create_purge_request(5)).await;
            assert_eq!(result, Err(ErrorCode::InvalidArgument));
            undelete_tenant(&fixture, 6).await;
            tenant.verify_pages().await;

            delete_tenant(&fixture, 7, "tenant-1", false).await;
            let request =
                PurgeTenant { tenant_id: Some(fixture.tenant_id), ..create_purge_request(8) };
            fixture.nodes.submit_request(&request).await.unwrap();
            assert_eq!(list_tenants(&fixture, true).await, []);
        });
    }
}

#[test]
#[should_panic(expected = "the restorable tenant is not listed")]
fn expect_failure_tenant_whose_creation_and_deletion_were_lost_is_unlisted() {
    run_simulation(0, async |simulation| {
        let (fixture, _) = Fixture::start(&simulation).await;
        let disk_copy = copy_first_disk(&fixture.nodes.controllers).await;
        fixture.nodes.submit_request(&create_request(2, "tenant-2")).await.unwrap();
        delete_tenant(&fixture, 3, "tenant-2", false).await;
        assert_eq!(list_tenants(&fixture, true).await.len(), 1);
        force_recovery(&fixture.nodes.controllers, &disk_copy);
        time::sleep(2 * SETTLING_DURATION).await;
        assert_eq!(
            list_tenants(&fixture, true).await.len(),
            1,
            "the restorable tenant is not listed"
        );
    });
}
