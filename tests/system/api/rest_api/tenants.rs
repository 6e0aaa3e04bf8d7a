use pagefork_sdk::{CreateTenantRequest, ListOptions, UpdateTenantRequest};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, wait_until};
use serde_json::json;

use crate::rest_api::fixture::*;

#[tokio::test]
async fn create_get_update_and_list_tenants() {
    let Fixture { admins, .. } = &Fixture::start().await;
    let body = r#"{"name": "beta", "engine": "sqlite", "default_ttl_seconds": 600}"#;
    let (status, created) = send_request(&admins[0], "POST", "/v1/tenants", body).await;
    assert_eq!((status, &created["name"]), (201, &json!("beta")));
    let owner = admins[1].with_token(created["token"].as_str().unwrap()).unwrap();
    let branches = owner.list_all_branches("beta", false).await.unwrap();
    let [main] = &branches[..] else { panic!("{branches:?}") };
    assert_eq!((&*main.name, &main.parent, main.protected), ("main", &None, true));
    assert_eq!(main.expires_at, None);

    let fork = owner.create_branch("beta", &Default::default()).await.unwrap();
    assert_eq!(fork.created_at.duration_until(fork.expires_at.unwrap()).as_secs(), 600);
    let tenant = admins[1].get_tenant("beta").await.unwrap();
    assert_eq!((tenant.retention_seconds, tenant.default_ttl_seconds), (3 * 86_400, Some(600)));

    let update = UpdateTenantRequest { retention_seconds: Some(60), ..Default::default() };
    let tenant = admins[0].update_tenant("beta", &update).await.unwrap();
    assert_eq!((tenant.retention_seconds, tenant.default_ttl_seconds), (60, Some(600)));
    send_request(&admins[0], "PATCH", "/v1/tenants/beta", r#"{"default_ttl_seconds": null}"#).await;
    let tenant = admins[1].get_tenant("beta").await.unwrap();
    assert_eq!((tenant.retention_seconds, tenant.default_ttl_seconds), (60, None));

    let duplicate = admins[1].create_tenant(&CreateTenantRequest::new("beta")).await;
    assert_rejected(duplicate, 409, "already_exists");
    assert_rejected(admins[1].get_tenant("missing").await, 404, "tenant_not_found");
    assert_rejected(admins[1].delete_tenant("missing", false).await, 404, "tenant_not_found");

    let mut options = ListOptions { limit: Some(1), ..Default::default() };
    for (admin, expected_name) in admins.iter().zip(["acme", "beta"]) {
        let page = admin.list_tenants(&options).await.unwrap();
        assert_eq!(Vec::from_iter(page.tenants.iter().map(|tenant| &tenant.name)), [expected_name]);
        options.cursor = page.next_cursor;
    }
    assert_eq!(options.cursor, None);
}

#[tokio::test]
async fn apply_repeated_tenant_request_once() {
    let Fixture { admins, .. } = &Fixture::start().await;
    let [first, second] = admins.each_ref().map(|admin| admin.with_idempotency_key("k").unwrap());
    let request = CreateTenantRequest::new("beta");
    let created = first.create_tenant(&request).await.unwrap();
    let repeated = second.create_tenant(&request).await.unwrap();
    assert_eq!((repeated.tenant.id, repeated.token), (created.tenant.id, created.token));

    first.delete_tenant("beta", false).await.unwrap();
    let successor = admins[0].create_tenant(&request).await.unwrap();
    second.delete_tenant("beta", false).await.unwrap();
    assert_eq!(admins[1].get_tenant("beta").await.unwrap().id, successor.tenant.id);
}

#[tokio::test]
async fn report_usage_of_one_replica() {
    let fixture = Fixture::start().await;
    let owner = &fixture.owners[1];
    let blob_bytes = 4 << 20;
    let sql = format!("CREATE TABLE blobs AS SELECT randomblob({blob_bytes})");
    owner.execute_sql(TENANT, "main", sql).await.unwrap();
    let fork = fixture.fork_branch("fork", "main").await;

    let is_ingested = async || owner.get_usage(TENANT).await.unwrap().physical_bytes >= blob_bytes;
    wait_until(is_ingested, TEST_TIMEOUT).await;
    let usage = owner.get_usage(TENANT).await.unwrap();
    assert!(usage.physical_bytes < 2 * blob_bytes, "{usage:?}");
    assert!(fork.logical_bytes > blob_bytes && usage.written_bytes > blob_bytes, "{usage:?}");
    assert_eq!(usage.logical_bytes, 2 * fork.logical_bytes);
    assert_eq!((usage.branch_count, usage.fork_count, usage.commit_count), (2, 1, 2));

    fixture.cluster.kill_node(fixture.cluster.list_node_ids(NodeRole::Storage)[0]).await;
    wait_until(is_ingested, TEST_TIMEOUT).await;
}

/// Tenants with one name and schema, deleted and created again, must never see each other's rows.
#[tokio::test]
async fn isolate_recreated_tenant_from_its_predecessors() {
    let fixture = Fixture::start().await;
    let admins = &fixture.admins;
    let mut old_token = fixture.tenant.token.clone();
    for generation in 0..20 {
        let (admin, other_admin) = (&admins[generation % 2], &admins[1 - generation % 2]);
        let marker = format!("generation {generation}");
        admin.delete_tenant(TENANT, generation % 4 < 2).await.unwrap();
        assert_rejected(other_admin.get_tenant(TENANT).await, 404, "tenant_not_found");
        let created = admin.create_tenant(&CreateTenantRequest::new(TENANT)).await.unwrap();
        let sql = format!("CREATE TABLE items (item TEXT); INSERT INTO items VALUES ('{marker}')");
        other_admin.execute_script(TENANT, "main", &sql).await.unwrap();

        for admin in admins {
            assert_eq!(admin.get_tenant(TENANT).await.unwrap().id, created.tenant.id);
            assert_eq!(list_items(admin, TENANT, "main").await.unwrap(), [&*marker]);
            let predecessor = admin.with_token(&old_token).unwrap();
            assert_rejected(predecessor.get_branch(TENANT, "main").await, 404, "tenant_not_found");
            assert_sql_rejected(list_items(&predecessor, TENANT, "main").await, "does not exist");
        }
        old_token = created.token;
    }
    fixture.restart_caching_nodes().await;
    assert_eq!(list_items(&admins[1], TENANT, "main").await.unwrap(), ["generation 19"]);
}

#[tokio::test]
async fn serve_existing_tenant_without_controller() {
    let fixture = Fixture::start().await;
    let controller_ids = fixture.cluster.list_node_ids(NodeRole::Controller);
    // A mirror may lag behind the creation of a tenant, but not behind its use.
    fixture.admins[1].get_tenant(TENANT).await.unwrap();
    fixture.cluster.kill_nodes(&controller_ids).await;

    for (index, client) in fixture.admins.iter().chain(&fixture.owners).enumerate() {
        let branch = client.create_branch(TENANT, &Default::default()).await.unwrap().name;
        insert_item(client, TENANT, &branch, &index.to_string()).await.unwrap();
        assert_eq!(fixture.list_items(&branch).await, [index.to_string()]);
        client.delete_branch(TENANT, &branch, false).await.unwrap();
        client.check_health().await.unwrap();
    }
    let response = fixture.admins[0].send_raw("GET".parse().unwrap(), "/v1/tenants", &[], "").await;
    assert!(response.as_ref().unwrap().headers.contains_key("retry-after"));
    assert_rejected(response.unwrap().check_status(), 503, "unavailable");
}

#[tokio::test]
async fn describe_cluster_metrics_and_routes() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admins[1];
    let status = admin.get_cluster_status().await.unwrap();
    let mut addresses = Vec::from_iter(status.nodes.iter().map(|node| &node.address));
    let description = fixture.cluster.get_description();
    let mut expected_addresses = Vec::from_iter(description.nodes.iter().map(|node| &node.address));
    addresses.sort();
    expected_addresses.sort();
    assert_eq!(addresses, expected_addresses);
    assert!(
        admin
            .get_metrics()
            .await
            .unwrap()
            .contains("pagefork_http_responses_total{status=\"200\"}")
    );

    let anonymous = admin.with_token("").unwrap();
    anonymous.check_health().await.unwrap();
    let (_, document) = send_request(&anonymous, "GET", "/openapi.json", "").await;
    let fork_operation = &document["paths"]["/v1/tenants/{tenant}/branches"]["post"];
    let reference =
        &fork_operation["responses"]["201"]["content"]["application/json"]["schema"]["$ref"];
    let schema = document.pointer(&reference.as_str().unwrap()[1..]).unwrap();
    assert_eq!(schema["properties"]["fork_lsn"]["type"], "integer");
}
