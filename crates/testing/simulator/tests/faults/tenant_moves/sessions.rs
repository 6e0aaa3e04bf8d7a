//! What clients hold while their tenant moves.

use std::time::Duration;

use pagefork_protocol::{
    ownership::{NODE_LEASE_DURATION, OwnershipClaim},
    quota::{Quota, Rate},
    record::Record,
    tenant::{Principal, TenantSettingsUpdate},
};
use pagefork_simulated_platform::run_simulation;
use pagefork_store_client::CommitBuilder;
use pagefork_types::TenantId;
use tokio::time;

use super::fixture::Fixture;
use crate::{node_leases::QueryNode, tenant::generate_page};

#[test]
fn keep_a_lock_its_waiter_and_a_stage() {
    run_simulation(0, async |simulation| {
        let (fixture, mut tenant) = Fixture::start(&simulation).await;
        let (client, address) = (tenant.client.clone(), tenant.get_main_address());
        let (base, lock) = client.lock_branch(&address, Duration::ZERO).await.unwrap();
        let attributes = base.get_info().attributes;
        let commit_across_moves = async {
            let mut commit = CommitBuilder::new(base, Principal::Admin, Vec::new());
            for page_number in 0..2000 {
                commit.write_page(page_number, generate_page(page_number, 1)).await.unwrap();
                if page_number % 600 == 599 {
                    time::sleep(Duration::from_secs(12)).await;
                    fixture.move_tenant().await.unwrap();
                }
            }
            commit.commit(attributes, Some(lock)).await.unwrap()
        };
        let wait_for_lock = client.lock_branch(&address, Duration::from_secs(60));
        let (head, waiter) = tokio::join!(biased; commit_across_moves, wait_for_lock);
        assert_eq!(waiter.unwrap().0.get_info().lsn, head.get_info().lsn);
        tenant.set_versions(0..2000, 1);
        tenant.verify_pages().await;
    });
}

#[test]
fn keep_an_idle_owner_until_it_fails() {
    run_simulation(0, async |simulation| {
        let (fixture, tenant) = Fixture::start(&simulation).await;
        let branch = tenant.get_main_address();
        let (owner, other_node) =
            (QueryNode::start(&simulation, 1).await, QueryNode::start(&simulation, 2).await);
        let (head, lease) = owner.take_ownership(&branch).await.unwrap();
        let (timeline_id, epoch) = (head.get_info().timeline.id, head.get_info().lsn);
        let claim = OwnershipClaim { tenant_id: branch.tenant_id, timeline_id, epoch };
        let client = owner.client.clone();
        let ownership = owner
            .host
            .spawn_task(async move { client.wait_for_ownership_end(&lease, claim).await });
        let takeover = other_node.take_ownership(&branch);
        let lease = other_node.client.hold_node_lease(branch.tenant_id, &other_node.address);
        let address = owner.address.clone();
        let expiry =
            other_node.host.spawn_task(async move { lease.wait_for_peer_expiry(&address).await });
        // With this lease, the target has expired the lease of every node that it does not know.
        let other_tenant_id = TenantId::new(fixture.get_partition_ids()[1], 0);
        let _other_lease = other_node.client.hold_node_lease(other_tenant_id, &other_node.address);
        for _ in 0..3 {
            time::sleep(10 * NODE_LEASE_DURATION).await;
            fixture.move_tenant().await.unwrap();
        }
        time::sleep(2 * NODE_LEASE_DURATION).await;
        assert!(!ownership.is_finished() && !takeover.is_finished() && !expiry.is_finished());

        owner.host.pause_process();
        time::sleep(2 * NODE_LEASE_DURATION).await;
        owner.host.resume_process();
        time::sleep(NODE_LEASE_DURATION).await;
        assert!(ownership.is_finished() && takeover.is_finished() && expiry.is_finished());
    });
}

#[test]
fn count_usage_once_across_moves() {
    run_simulation(0, async |simulation| {
        let (fixture, tenant) = Fixture::start(&simulation).await;
        let move_repeatedly = async {
            for _ in 0..15 {
                fixture.move_tenant().await.unwrap();
            }
        };
        let fork_branches = async {
            for index in 0..100 {
                tenant.fork_branch(&format!("fork-{index}")).await.unwrap();
            }
        };
        tokio::join!(biased; move_repeatedly, fork_branches);
        time::sleep(Duration::from_secs(1)).await;
        let usage = fixture.check_location(fixture.get_partition_ids()[0]).await.usage;
        assert_eq!((usage.fork_count, usage.counters.used[Rate::BranchOps]), (100, 100));
    });
}

#[test]
fn refuse_a_target_whose_time_is_wrong() {
    run_simulation(0, async |simulation| {
        let (fixture, mut tenant) = Fixture::start(&simulation).await;
        let [source_id, target_id] = fixture.get_partition_ids();
        fixture
            .list_replicas(target_id)
            .iter()
            .for_each(|it| it.host.set_clock_offset(3_600_000_000));
        time::sleep(Duration::from_secs(5)).await;
        let error = fixture.move_tenant().await.unwrap_err();
        assert!(error.message.contains("correct the clocks"), "{error}");
        fixture.check_location(source_id).await;
        tenant.write_pages(0..1, 1).await.unwrap();
    });
}

#[test]
fn count_open_connections_after_a_move() {
    run_simulation(0, async |simulation| {
        let (fixture, tenant) = Fixture::start(&simulation).await;
        let quota = Quota::NAMES.map(|name| (name == "max_connections").then_some(2)).into();
        let record = Record::UpdateTenant(TenantSettingsUpdate { quota, ..Default::default() });
        let tenant_id = fixture.tenant_id;
        tenant.client.append_record(tenant_id, Principal::Admin, record, None).await.unwrap();
        let other_node = QueryNode::start(&simulation, 1).await;
        let [quota, other_quota] =
            [&tenant.client, &other_node.client].map(|client| client.get_tenant_quota(tenant_id));
        time::sleep(Duration::from_secs(5)).await;
        let mut permits = vec![quota.acquire_connection().await.unwrap()];
        // The quota's second connection is available at once after a move.
        time::sleep(Duration::from_secs(5)).await;
        fixture.move_tenant().await.unwrap();
        permits.push(quota.acquire_connection().await.unwrap());
        for move_index in 0..5 {
            time::sleep(Duration::from_millis(1300)).await;
            fixture.move_tenant().await.unwrap();
            assert!(other_quota.acquire_connection().await.is_err(), "move_index={move_index}");
        }
    });
}

#[test]
fn reopen_a_connection_that_closed_during_a_move() {
    run_simulation(0, async |simulation| {
        let (fixture, tenant) = Fixture::start(&simulation).await;
        let quota = Quota::NAMES.map(|name| (name == "max_connections").then_some(1)).into();
        let record = Record::UpdateTenant(TenantSettingsUpdate { quota, ..Default::default() });
        let tenant_id = fixture.tenant_id;
        tenant.client.append_record(tenant_id, Principal::Admin, record, None).await.unwrap();
        let quota = tenant.client.get_tenant_quota(tenant_id);
        time::sleep(Duration::from_secs(5)).await;
        let permit = quota.acquire_connection().await.unwrap();
        time::sleep(Duration::from_secs(5)).await;
        fixture.move_tenant().await.unwrap();
        drop(permit);
        time::sleep(Duration::from_millis(1500)).await;
        drop(quota.acquire_connection().await.unwrap());
    });
}
