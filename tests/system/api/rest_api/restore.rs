//! Reset, protection, and undoing deletions.

use pagefork_sdk::{
    CreateBranchRequest, ResetBranchRequest, TokenAccess, UndeleteBranchRequest,
    UndeleteTenantRequest, UpdateBranchRequest, UpdateTenantRequest,
};
use pagefork_test_support::{TEST_TIMEOUT, wait_until};

use crate::rest_api::fixture::*;

fn create_reset(source: &str, lsn: Option<u64>) -> ResetBranchRequest {
    ResetBranchRequest { source: Some(source.into()), lsn, timestamp: None }
}

#[tokio::test]
async fn reset_branch_and_restore_replaced_timeline() {
    let fixture = Fixture::start().await;
    let owner = &fixture.owners[0];
    let original = fixture.fork_branch("staging", "main").await;
    let (_, writer) = fixture.create_token(TokenAccess::Write, Some("staging")).await;
    let first_lsn = fixture.insert_item("staging", "first").await;
    fixture.insert_item("staging", "second").await;
    fixture.fork_branch("child", "staging").await;
    let mut stream = writer.open_stream(TENANT, "staging");
    stream.execute_batch(["BEGIN", "INSERT INTO items VALUES ('open')"]).await.unwrap();

    let request = create_reset("staging", Some(first_lsn));
    let reset = owner.reset_branch(TENANT, "staging", &request).await.unwrap();
    assert_eq!((reset.id, &reset.url, reset.fork_lsn), (original.id, &original.url, first_lsn));
    assert_ne!(reset.timeline_id, original.timeline_id);
    assert_sql_rejected(stream.execute_and_close("COMMIT").await, "reset");
    assert_eq!(list_items(&writer, TENANT, "staging").await.unwrap(), ["first"]);
    assert_eq!(fixture.list_items("child").await, ["first", "second"]);

    fixture.insert_item("main", "upstream").await;
    owner.reset_branch(TENANT, "staging", &create_reset("main", None)).await.unwrap();
    insert_item(&writer, TENANT, "staging", "third").await.unwrap();
    assert_eq!(fixture.list_items("staging").await, ["upstream", "third"]);

    let replaced = owner.list_all_branches(TENANT, true).await.unwrap();
    let replaced = replaced
        .iter()
        .map(|branch| (branch.timeline_id, branch.deletion.as_ref().unwrap().replaced));
    assert_eq!(Vec::from_iter(replaced), [(original.timeline_id, true), (reset.timeline_id, true)]);
    let result = owner.undelete_branch(TENANT, "staging", &Default::default()).await;
    assert_rejected(result, 409, "already_exists");
    let request = UndeleteBranchRequest {
        timeline_id: Some(original.timeline_id),
        new_name: Some("old".into()),
    };
    owner.undelete_branch(TENANT, "staging", &request).await.unwrap();
    fixture.restart_caching_nodes().await;
    assert_eq!(fixture.list_items("old").await, ["first", "second"]);
    assert_rejected(writer.get_branch(TENANT, "old").await, 404, "branch_not_found");
}

#[tokio::test]
async fn refuse_to_delete_or_reset_protected_branch() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.owners;
    let set_protected = async |name, protected| {
        let request = UpdateBranchRequest { protected: Some(protected), ttl_seconds: None };
        assert_eq!(first.update_branch(TENANT, name, &request).await.unwrap().protected, protected);
    };
    fixture.insert_item("main", "kept").await;
    fixture.fork_branch("release", "main").await;
    set_protected("release", true).await;
    for name in ["main", "release"] {
        for client in [second, &fixture.admins[1]] {
            assert_rejected(client.delete_branch(TENANT, name, true).await, 409, "protected");
            let result = client.reset_branch(TENANT, name, &create_reset("main", None)).await;
            assert_rejected(result, 409, "protected");
        }
        let request = UpdateBranchRequest { ttl_seconds: Some(Some(1)), protected: None };
        assert_rejected(second.update_branch(TENANT, name, &request).await, 409, "protected");
    }
    set_protected("main", false).await;
    second.delete_branch(TENANT, "main", true).await.unwrap();
    assert_eq!(list_items(&fixture.admins[1], TENANT, "release").await.unwrap(), ["kept"]);
}

#[tokio::test]
async fn restore_deleted_branch_beside_its_successor() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.owners;
    fixture.fork_branch("work", "main").await;
    let (_, reader) = fixture.create_token(TokenAccess::Read, Some("work")).await;
    fixture.insert_item("work", "old").await;
    assert_eq!(fixture.list_items("work").await, ["old"]);
    first.delete_branch(TENANT, "work", false).await.unwrap();
    assert_sql_rejected(list_items(second, TENANT, "work").await, "does not exist");

    fixture.fork_branch("work", "main").await;
    fixture.insert_item("work", "new").await;
    assert_eq!(fixture.list_items("work").await, ["new"]);
    assert_sql_rejected(list_items(&reader, TENANT, "work").await, "does not exist");

    first.delete_branch(TENANT, "work", true).await.unwrap();
    second.undelete_branch(TENANT, "work", &Default::default()).await.unwrap();
    assert_eq!(list_items(&reader, TENANT, "work").await.unwrap(), ["old"]);

    let request =
        CreateBranchRequest { ttl_seconds: Some(3600), ..CreateBranchRequest::new("ttl", "main") };
    first.create_branch(TENANT, &request).await.unwrap();
    first.delete_branch(TENANT, "ttl", false).await.unwrap();
    assert_eq!(second.list_all_branches(TENANT, true).await.unwrap(), []);
    let result = second.undelete_branch(TENANT, "ttl", &Default::default()).await;
    assert_rejected(result, 404, "branch_not_found");
}

#[tokio::test]
async fn restore_deleted_tenant() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.admins;
    fixture.fork_branch("work", "main").await;
    fixture.insert_item("work", "old").await;
    first.delete_tenant(TENANT, false).await.unwrap();
    assert_rejected(fixture.owners[1].get_branch(TENANT, "work").await, 404, "tenant_not_found");
    assert_eq!(second.list_all_tenants(false).await.unwrap(), []);

    let successor = create_tenant(second, TENANT).await;
    assert_rejected(
        first.undelete_tenant(TENANT, &Default::default()).await,
        409,
        "already_exists",
    );
    second.delete_tenant(TENANT, false).await.unwrap();
    let deleted = first.list_all_tenants(true).await.unwrap();
    assert_eq!(deleted.iter().filter(|tenant| tenant.restorable_until.is_some()).count(), 2);

    let request = UndeleteTenantRequest { id: Some(fixture.tenant.tenant.id) };
    assert_eq!(first.undelete_tenant(TENANT, &request).await.unwrap().id, fixture.tenant.tenant.id);
    assert_eq!(fixture.list_items("work").await, ["old"]);
    assert_eq!(list_items(second, TENANT, "work").await.unwrap(), ["old"]);

    first.delete_tenant(TENANT, true).await.unwrap();
    assert_rejected(second.undelete_tenant(TENANT, &request).await, 404, "tenant_not_found");
    let restored = second.undelete_tenant(TENANT, &Default::default()).await.unwrap();
    assert_eq!(restored.id, successor.tenant.id);
}

#[tokio::test]
async fn purge_deleted_tenants() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.admins;
    let mut ids = vec![fixture.tenant.tenant.id];
    for _ in 0..3 {
        first.delete_tenant(TENANT, false).await.unwrap();
        ids.push(create_tenant(first, TENANT).await.tenant.id);
    }
    assert_rejected(second.purge_deleted_tenant(TENANT, ids[3]).await, 404, "tenant_not_found");
    second.purge_deleted_tenant(TENANT, ids[1]).await.unwrap();
    assert_eq!(second.get_tenant(TENANT).await.unwrap().id, ids[3]);
    // The live tenant goes first, and then the last deleted one.
    for expected_ids in [&[ids[0], ids[2]][..], &[ids[0]], &[]] {
        second.delete_tenant(TENANT, true).await.unwrap();
        let deleted = first.list_all_tenants(true).await.unwrap();
        let mut deleted_ids: Vec<_> = deleted.iter().map(|tenant| tenant.id).collect();
        deleted_ids.sort_by_key(|id| ids.iter().position(|other_id| other_id == id));
        assert_eq!(deleted_ids, expected_ids);
    }
    assert_rejected(second.delete_tenant(TENANT, true).await, 404, "tenant_not_found");
}

#[tokio::test]
async fn forget_deletions_after_retention_period() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.admins;
    let update = UpdateTenantRequest { retention_seconds: Some(1), ..Default::default() };
    first.update_tenant(TENANT, &update).await.unwrap();
    fixture.fork_branch("work", "main").await;
    first.delete_branch(TENANT, "work", false).await.unwrap();
    let is_forgotten = async || second.list_all_branches(TENANT, true).await.unwrap().is_empty();
    wait_until(is_forgotten, TEST_TIMEOUT).await;
    let result = second.undelete_branch(TENANT, "work", &Default::default()).await;
    assert_rejected(result, 404, "branch_not_found");

    first.delete_tenant(TENANT, false).await.unwrap();
    wait_until(async || second.list_all_tenants(true).await.unwrap().is_empty(), TEST_TIMEOUT)
        .await;
    let result = second.undelete_tenant(TENANT, &Default::default()).await;
    assert_rejected(result, 404, "tenant_not_found");
}
