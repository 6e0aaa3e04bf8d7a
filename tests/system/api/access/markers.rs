//! Tenants that differ only in a marker, through deletion, recreation and the replacement of nodes.
//!
//! They have the same branch names, LSNs, page numbers and schema, so a key or a path that lacked the
//! tenant's ID would mix them up.

use pagefork_sdk::{ApiClient, CreateTenantRequest, Method, UndeleteTenantRequest};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, TestCluster, retry_until_success, wait_until};

use crate::access::fixture::*;

struct Instance {
    name: &'static str,
    id: u64,
    marker: String,
    token: String,
}

async fn create_instance(admin: &ApiClient, name: &'static str, number: usize) -> Instance {
    let marker = format!("marker-{number:04}");
    let created = create_tenant(admin, name, &marker).await;
    Instance { name, id: created.tenant.id, marker, token: created.token }
}

async fn assert_isolated(cluster: &TestCluster, live: &[Instance], deleted: &[Instance]) {
    let admin_token = cluster.get_description().admin_token;
    for node_index in 0..2 {
        for Instance { name, marker, token, .. } in live {
            for client in [token, &admin_token].map(|it| cluster.create_client(node_index, it)) {
                for branch in ["main", "target"] {
                    let read = async || read_marker(&client, name, branch).await;
                    assert_eq!(&retry_until_success(read, TEST_TIMEOUT).await, marker);
                    let page = client.read_page(name, branch, 1, None).await.unwrap();
                    assert!(page.ends_with(marker.as_bytes()), "the page of {name} lacks {marker}");
                }
            }
        }
        for Instance { name, token, .. } in deleted {
            let client = cluster.create_client(node_index, token);
            assert_eq!(
                client.read_page(name, "main", 1, None).await.unwrap_err().get_status(),
                Some(404)
            );
            read_marker(&client, name, "main").await.unwrap_err();
        }
    }
}

#[tokio::test]
async fn never_show_marker_of_another_tenant() {
    let cluster = TestCluster::start_with_config(BINARY_PATH, |config| {
        config.query.node_count = Some(2);
        config.controller.extra_arguments = vec!["--partitions=2".into()];
    })
    .await;
    let admin = &cluster.client;
    let (mut live, mut deleted) = (Vec::new(), Vec::new());
    for (number, name) in ["acme", "Acme", "acme.", "acme-1"].into_iter().enumerate() {
        live.push(create_instance(admin, name, number).await);
    }
    assert_isolated(&cluster, &live, &deleted).await;

    for role in [NodeRole::Storage, NodeRole::Log, NodeRole::Controller, NodeRole::Query] {
        for (index, instance) in live.iter_mut().enumerate() {
            admin.delete_tenant(instance.name, index % 2 == 1).await.unwrap();
            let successor = create_instance(admin, instance.name, 4 + deleted.len()).await;
            assert!(deleted.iter().chain([&*instance]).all(|old| old.id != successor.id));
            deleted.push(std::mem::replace(instance, successor));
        }
        assert_isolated(&cluster, &live, &deleted).await;
        let node_id = cluster.list_node_ids(role)[0];
        cluster.erase_node(node_id).await.unwrap();
        cluster.restart_node(node_id).await.unwrap();
        cluster.wait_until_serving().await.unwrap();
        assert_isolated(&cluster, &live, &deleted).await;
    }

    // The first `acme` returns, and only the storage node that was rebuilt from its peers serves.
    admin.delete_tenant("acme", false).await.unwrap();
    admin
        .undelete_tenant("acme", &UndeleteTenantRequest { id: Some(deleted[0].id) })
        .await
        .unwrap();
    std::mem::swap(&mut live[0], &mut deleted[0]);
    let is_repaired =
        async || admin.verify_cluster(|_| {}).await.is_ok_and(|it| it.problems.is_empty());
    wait_until(is_repaired, TEST_TIMEOUT).await;
    cluster.kill_nodes(&cluster.list_node_ids(NodeRole::Storage)[1..]).await;
    assert_isolated(&cluster, &live, &deleted).await;
}

#[tokio::test]
async fn refuse_empty_names_and_ids() {
    let cluster = start_cluster().await;
    let admin = &cluster.client;
    create_tenant(admin, "acme", "marker").await;
    admin.create_tenant(&CreateTenantRequest::new("deleted")).await.unwrap();
    admin.delete_tenant("deleted", false).await.unwrap();
    let pipeline = r#"{"requests": []}"#;
    for (method, path, body) in [
        (Method::POST, "/v1/tenants", r#"{"name": ""}"#),
        (Method::DELETE, "/v1/tenants/", ""),
        (Method::GET, "/v1/tenants//branches", ""),
        (Method::POST, "/v1/tenants//undelete", ""),
        (Method::POST, "/v1/tenants/deleted/undelete", r#"{"id": 0}"#),
        (Method::POST, "/v1/tenants/deleted/undelete", r#"{"id": ""}"#),
        (Method::POST, "/v1/tenants/acme/branches", r#"{"name": ""}"#),
        (Method::POST, "/v1/tenants/acme/branches", r#"{"parent": ""}"#),
        (Method::DELETE, "/v1/tenants/acme/branches/", ""),
        (Method::DELETE, "/v1/tenants/acme/branches/target?purge=true&timeline_id=", ""),
        (Method::GET, "/v1/tenants/acme/branches//pages/0", ""),
        (Method::POST, "/v1/tenants/acme/branches/target/reset", r#"{"source": ""}"#),
        (Method::POST, "/v1/tenants/acme/tokens", r#"{"access": "write", "branch": ""}"#),
        (Method::DELETE, "/v1/tenants/acme/tokens/", ""),
        (Method::POST, "/db//main/v3/pipeline", pipeline),
        (Method::POST, "/db/acme//v3/pipeline", pipeline),
        (Method::POST, "/db/acme/main/v3/pipeline", r#"{"baton": "", "requests": []}"#),
    ] {
        let response = admin.send_raw(method, path, &[], body).await.unwrap();
        assert!([400, 404].contains(&response.status.as_u16()), "{path} {body}: {response:?}");
    }
}
