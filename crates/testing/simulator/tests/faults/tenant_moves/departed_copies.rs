//! The copy that the source of a move keeps, for a target that continues from a disk which precedes the move.

use std::time::Duration;

use pagefork_protocol::{
    directory::DeleteTenant,
    record::Record,
    tenant::{Principal, TenantSettingsUpdate},
};
use pagefork_simulated_platform::run_simulation;
use pagefork_storage::StorageConfig;
use pagefork_types::ErrorCode;
use tokio::time;

use super::{
    fixture::Fixture,
    lost_moves::{add_partition, check_tenant, copy_first_disk, move_to_partition},
    recoveries::{SETTLING_DURATION, force_recovery},
};
use crate::log_disk_use::{ERASURE_DEADLINE, PURGED_VERSION, find_purged_page};

#[test]
fn continue_from_the_source_if_the_target_loses_the_whole_move() {
    for (earlier_move_count, delay_seconds) in [(0, 0), (0, 120), (1, 0), (2, 120)] {
        run_simulation(0, async |simulation| {
            let (fixture, mut tenant) = Fixture::start(&simulation).await;
            for _ in 0..earlier_move_count {
                fixture.move_tenant().await.unwrap();
                time::sleep(Duration::from_secs(2)).await;
            }
            let [source_id, target_id] = fixture.get_partition_ids();
            let target = fixture.list_replicas(target_id);
            let disk_copy = copy_first_disk(&target).await;
            tenant.write_pages(0..32, 1).await.unwrap();
            fixture.move_tenant().await.unwrap();
            tenant.write_pages(0..32, 2).await.unwrap();
            time::sleep(Duration::from_secs(delay_seconds)).await;
            force_recovery(&target, &disk_copy);
            time::sleep(2 * StorageConfig::default().sweep_interval + SETTLING_DURATION).await;

            fixture.check_location(source_id).await;
            tenant.set_versions(0..32, 1);
            check_tenant(&simulation, &fixture, &mut tenant).await;
            move_to_partition(&fixture, 2, target_id).await;
            tenant.write_pages(16..17, 3).await.unwrap();
            tenant.verify_pages().await;
        });
    }
}

#[test]
fn continue_from_the_last_of_several_sources() {
    run_simulation(0, async |simulation| {
        let (mut fixture, mut tenant) = Fixture::start(&simulation).await;
        let [_, second_id] = fixture.get_partition_ids();
        let third_id = add_partition(&simulation, &mut fixture).await;
        let nodes = fixture.list_replicas(third_id);
        let disk_copy = copy_first_disk(&nodes).await;
        move_to_partition(&fixture, 2, second_id).await;
        tenant.write_pages(0..32, 1).await.unwrap();
        move_to_partition(&fixture, 3, third_id).await;
        force_recovery(&nodes, &disk_copy);
        time::sleep(SETTLING_DURATION).await;
        check_tenant(&simulation, &fixture, &mut tenant).await;
        assert_eq!(fixture.nodes.cluster.locate_tenant(fixture.tenant_id), second_id);
    });
}

#[test]
fn erase_the_pages_in_the_source_while_the_tenant_is_live() {
    run_simulation(0, async |simulation| {
        let (fixture, mut tenant) = Fixture::start(&simulation).await;
        let source = fixture.list_replicas(fixture.get_partition_ids()[0]);
        tenant.write_pages(0..1, PURGED_VERSION).await.unwrap();
        fixture.move_tenant().await.unwrap();
        assert!(!find_purged_page(&source).is_empty());
        time::sleep(2 * ERASURE_DEADLINE).await;
        assert!(find_purged_page(&source).is_empty());
    });
}

#[test]
fn drop_the_copy_of_a_purged_tenant() {
    run_simulation(0, async |simulation| {
        let (fixture, mut tenant) = Fixture::start(&simulation).await;
        let [source, target] = fixture.get_partition_ids().map(|id| fixture.list_replicas(id));
        let disk_copy = copy_first_disk(&target).await;
        tenant.write_pages(0..1, PURGED_VERSION).await.unwrap();
        fixture.move_tenant().await.unwrap();
        let request = DeleteTenant { request_key: 2, name: "tenant-1".to_owned(), purge: true };
        fixture.nodes.submit_request(&request).await.unwrap();
        time::sleep(ERASURE_DEADLINE).await;
        assert!(find_purged_page(&source).is_empty());
        force_recovery(&target, &disk_copy);
        time::sleep(SETTLING_DURATION).await;
        assert_eq!(tenant.write_pages(0..1, 1).await.unwrap_err().code, ErrorCode::TenantNotFound);
    });
}

#[test]
#[should_panic(expected = "the tenant is lost")]
fn expect_failure_target_loses_a_move_that_precedes_the_retention_period() {
    run_simulation(0, async |simulation| {
        let (fixture, tenant) = Fixture::start(&simulation).await;
        let target = fixture.list_replicas(fixture.get_partition_ids()[1]);
        let disk_copy = copy_first_disk(&target).await;
        let update = TenantSettingsUpdate { retention_seconds: Some(10), ..Default::default() };
        let record = Record::UpdateTenant(update);
        tenant
            .client
            .append_record(fixture.tenant_id, Principal::Admin, record, None)
            .await
            .unwrap();
        fixture.move_tenant().await.unwrap();
        time::sleep(Duration::from_secs(20)).await;
        force_recovery(&target, &disk_copy);
        time::sleep(SETTLING_DURATION).await;
        assert!(fixture.nodes.is_live_in_partition(fixture.tenant_id).await, "the tenant is lost");
    });
}
