//! Forced recoveries after which a partition serves a tenant that the directory lacks.

use pagefork_protocol::directory::{DeleteTenant, ListTenants};
use pagefork_simulated_platform::run_simulation;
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
