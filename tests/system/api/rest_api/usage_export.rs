//! `pagefork usage export` on SQLite tenants.

use std::{collections::BTreeMap, fs, path::Path};

use pagefork_sdk::{CreateBranchRequest, MoveTenantRequest, PageOptions, TenantState};
use pagefork_test_support::{TEST_TIMEOUT, capture_output, create_client_command, wait_until};
use pagefork_usage_export::UsageLine;
use serde_json::json;
use tokio::process::Command;

use crate::rest_api::fixture::*;

/// The result of [`READ_TEXT`], without the few hundred bytes around it.
const TEXT_BYTES: u128 = 100_000;
const READ_TEXT: &str = "SELECT hex(zeroblob(50000)), count(*) FROM items";

fn create_command(fixture: &Fixture, arguments: &[&str], location: &Path) -> Command {
    let description = fixture.cluster.get_description();
    let mut command =
        create_client_command(BINARY_PATH, &description.url, &description.admin_token);
    command.args(arguments).arg(location);
    command
}

/// Returns the tenant's last state, and the sum of each of its counters. Checks that its intervals are contiguous.
fn sum_lines(location: &Path, tenant: &str) -> (Option<TenantState>, BTreeMap<String, u128>) {
    let texts = (1..)
        .map_while(|number| fs::read_to_string(location.join(format!("{number:010}.jsonl"))).ok());
    let (mut state, mut sums, mut previous_end) = (None, BTreeMap::new(), None);
    for text in String::from_iter(texts).lines() {
        let line: UsageLine = serde_json::from_str(text).unwrap();
        if line.tenant.as_deref() == Some(tenant) {
            assert_eq!(line.start, previous_end.replace(line.end).unwrap_or(line.created_at));
            state = Some(line.state);
            line.counters
                .into_iter()
                .for_each(|(name, value)| *sums.entry(name).or_default() += value);
        }
    }
    (state, sums)
}

#[tokio::test]
async fn export_all_usage_through_a_move_a_purge_and_a_restore() {
    let fixture = Fixture::start().await;
    let [location, backup_location] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let create_exporter =
        || create_command(&fixture, &["usage", "export", "--interval=1s"], location.path());
    let _exporters =
        [(); 2].map(|()| create_exporter().stdout(std::process::Stdio::null()).spawn().unwrap());
    let (admin, owner) = (&fixture.admins[0], &fixture.owners[1]);
    let request =
        CreateBranchRequest { ttl_seconds: Some(600), ..CreateBranchRequest::new("job", "main") };
    owner.create_branch(TENANT, &request).await.unwrap();
    fixture.insert_item("job", "row").await;
    capture_output(&mut create_command(&fixture, &["backup", "create"], backup_location.path()))
        .await
        .unwrap();

    owner.execute_sql(TENANT, "main", READ_TEXT).await.unwrap();
    // This reports the query node's usage to the leader, which has not stored it when the tenant moves.
    owner.get_usage(TENANT).await.unwrap();
    admin.move_tenant(TENANT, &MoveTenantRequest { partition_id: None }).await.unwrap();
    owner.execute_sql(TENANT, "job", READ_TEXT).await.unwrap();
    let cursor = json!({"baton": null, "batch": {"steps": [{"stmt": {"sql": READ_TEXT}}]}});
    let response =
        owner.send_raw("POST".parse().unwrap(), "/db/acme/job/v3/cursor", &[], cursor.to_string());
    assert!(response.await.unwrap().body.len() as u128 > TEXT_BYTES);
    let commit_count = admin.get_usage(TENANT).await.unwrap().commit_count;
    admin.delete_tenant(TENANT, true).await.unwrap();
    let arguments = ["backup", "restore", "--tenant=acme", "--as=copy"];
    capture_output(&mut create_command(&fixture, &arguments, backup_location.path()))
        .await
        .unwrap();

    let is_complete = async || {
        let ((state, sums), (_, copy_sums)) =
            (sum_lines(location.path(), TENANT), sum_lines(location.path(), "copy"));
        state == Some(TenantState::Purged)
            && sums["throwaway_egress_bytes"] >= 2 * TEXT_BYTES
            && copy_sums.get("permanent_storage_byte_seconds") > Some(&0)
    };
    wait_until(is_complete, TEST_TIMEOUT).await;
    let (_, sums) = sum_lines(location.path(), TENANT);
    assert_eq!(sums["permanent_egress_bytes"] / TEXT_BYTES, 1);
    assert_eq!(sums["throwaway_egress_bytes"] / TEXT_BYTES, 2);
    assert_eq!((sums["fork_count"], sums["commit_count"]), (1, commit_count.into()));
    assert!(sums["throwaway_storage_byte_seconds"] > 0, "{sums:?}");
    let (_, sums) = sum_lines(location.path(), "copy");
    assert_eq!([sums["written_bytes"], sums["commit_count"], sums["fork_count"]], [0; 3]);
}

#[tokio::test]
async fn list_each_tenant_once_in_small_pages() {
    let fixture = Fixture::start().await;
    let expected_names = [TENANT, "b", "c", "d", "e"];
    for name in &expected_names[1..] {
        create_tenant(&fixture.admins[0], name).await;
    }
    fixture.admins[0].move_tenant("e", &MoveTenantRequest { partition_id: None }).await.unwrap();
    fixture.admins[0].delete_tenant("b", true).await.unwrap();
    fixture.admins[0].delete_tenant("c", false).await.unwrap();
    let (mut names, mut options) = (Vec::new(), PageOptions { limit: Some(1), cursor: None });
    loop {
        let page = fixture.admins[1].list_usage_totals(&options).await.unwrap();
        names.extend(page.tenants.into_iter().flat_map(|totals| totals.name));
        let Some(cursor) = page.next_cursor else { break };
        options.cursor = Some(cursor);
    }
    names.sort();
    assert_eq!(names, expected_names);
}
