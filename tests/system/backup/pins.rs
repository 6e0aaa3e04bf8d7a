//! A backup is one position of its tenant, whatever happens to the tenant meanwhile.

use std::cell::Cell;

use pagefork_protocol::{
    backup::{DescribePin, ListPinnedTimelines, PinAction, SubmitRecord},
    record::Record,
    storage::ReadPages,
};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, wait_until};
use pagefork_types::{SegmentKey, TenantId, TimelineId};

use crate::fixture::*;

pub async fn keep_pinned_branch_during_collection() {
    let cluster = start_cluster("64MiB").await;
    let client = &cluster.client;
    load_tenant(client, "acme", 10).await;
    let tenant_id = TenantId(client.get_tenant("acme").await.unwrap().id);
    let change_pin = async |pin_id, action| {
        let record = Record::ChangePin { pin_id, action };
        send_request(client, &SubmitRecord { tenant_id, record }).await
    };
    let mut reads = Vec::new();
    for (pin_id, name) in [(1, "first"), (2, "second")] {
        fork_branch(client, "acme", name, "main").await;
        let sql = format!("INSERT INTO t SELECT NULL, randomblob({ROW_BYTES}) FROM t, t, t");
        client.execute_script("acme", name, &sql).await.unwrap();
        change_pin(pin_id, PinAction::Create).await.unwrap();
        client.delete_branch("acme", name, true).await.unwrap();
        let pin = send_request(client, &DescribePin { tenant_id, pin_id }).await.unwrap();
        let request = ListPinnedTimelines { tenant_id, pin_id, start_id: TimelineId(0) };
        let timelines = send_request(client, &request).await.unwrap().timelines;
        let ((index, wait_lsn), fork) = (pin.tenant.segments[0], &timelines[1].description);
        let (segment, page_numbers) = (SegmentKey { tenant_id, index }, (500..600).collect());
        let read = ReadPages {
            segment,
            timeline: fork.link,
            lsn: fork.head_lsn,
            wait_lsn,
            page_numbers,
            fork_point_pages: Vec::new(),
            is_fallback: false,
        };
        reads.push((send_request(client, &read).await.unwrap(), read));
    }

    change_pin(2, PinAction::Release).await.unwrap();
    assert_eq!(change_pin(2, PinAction::Renew).await.unwrap_err().get_status(), Some(410));
    let is_collected = async |read: &ReadPages| {
        send_request(client, read).await.is_err_and(|error| error.get_status() == Some(410))
    };
    wait_until(async || is_collected(&reads[1].1).await, TEST_TIMEOUT).await;
    cluster.restart_node(cluster.list_node_ids(NodeRole::Storage)[0]).await.unwrap();
    cluster.wait_until_serving().await.unwrap();
    assert!(send_request(client, &reads[0].1).await.unwrap() == reads[0].0);
    change_pin(1, PinAction::Release).await.unwrap();
    wait_until(async || is_collected(&reads[0].1).await, TEST_TIMEOUT).await;
}

/// The writer sets two distant rows of `main` to its counter, and then replaces the branch `follower`.
pub async fn back_up_one_position_under_writes() {
    let (cluster, location) = (start_cluster("256KiB").await, Location::create_directory());
    let client = &cluster.client;
    load_tenant(client, "acme", 500).await;
    let write_counter = async |counter: u64| {
        let sql = format!("UPDATE t SET data = printf('%4000d', {counter}) WHERE id IN (1, 500)");
        client.execute_script("acme", "main", &sql).await.unwrap();
        fork_branch(client, "acme", &format!("follower-{counter}"), "main").await;
    };
    write_counter(0).await;
    let is_finished = Cell::new(false);
    let writer = async {
        for counter in (1..).take_while(|_| !is_finished.get()) {
            write_counter(counter).await;
            client.delete_branch("acme", &format!("follower-{}", counter - 1), true).await.unwrap();
        }
    };
    let backups = async {
        for index in 0..5 {
            location.run_command(&cluster, "create --tenant acme").await;
            let tenant = format!("t{index}");
            location.run_command(&cluster, &format!("restore --tenant acme --as {tenant}")).await;
            let mut counters = Vec::new();
            for branch in client.list_all_branches(&tenant, false).await.unwrap() {
                let sql = "SELECT data + 0 FROM t WHERE id IN (1, 500)";
                let rows = client.execute_sql(&tenant, &branch.name, sql).await.unwrap().rows;
                assert_eq!(rows[0], rows[1]);
                let counter = rows[0][0].as_integer().unwrap();
                assert!(["main".into(), format!("follower-{counter}")].contains(&branch.name));
                counters.push(counter);
            }
            let main_counter = counters.pop().unwrap();
            assert!(
                !counters.is_empty()
                    && counters.iter().all(|it| (0..=1).contains(&(main_counter - it)))
            );
        }
        is_finished.set(true);
    };
    tokio::join!(writer, backups);
}
