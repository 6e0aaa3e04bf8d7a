//! An `Idempotency-Key` keeps its one outcome through an upgrade from the release 0.1.0, and new keys work at once.

use std::path::Path;

use libtest_mimic::Failed;
use pagefork_launcher::ClusterDescription;
use pagefork_sdk::{ApiClient, CreateTenantRequest};
use pagefork_test_support::{
    ClusterDirectory, LocalCluster, LocalClusterConfig, TEST_TIMEOUT, retry_until_success,
};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::process::{Child, Command};

use crate::BINARY_PATH;

const FIRST_RELEASE_PATH: &str = "/opt/pagefork-known-issues/1f8eafa/bin/pagefork";
/// The method, the path below the tenant, and the body. A second application of each would fail or be visible.
const BRANCH_REQUESTS: [(&str, &str, &str); 9] = [
    ("POST", "/branches", r#"{"name": "job"}"#),
    ("POST", "/branches", "{}"),
    ("POST", "/branches/job/reset", r#"{"source": "main"}"#),
    ("PATCH", "/branches/job", r#"{"ttl_seconds": 3600}"#),
    ("PATCH", "/branches/job", r#"{"ttl_seconds": null}"#),
    ("DELETE", "/branches/job", ""),
    ("POST", "/branches/job/undelete", "{}"),
    ("DELETE", "/branches/job?purge=true", ""),
    ("POST", "/branches", r#"{"name": "job"}"#),
];
const FORK_REQUEST: (&str, &str, &str) = ("POST", "/branches", r#"{"name": "fork"}"#);

/// Returns the status, and the `timeline_id` of a branch in the response.
async fn send_keyed_request(
    client: &ApiClient,
    tenant: &str,
    key: &str,
    (method, path, body): (&str, &str, &'static str),
) -> (u16, Value) {
    let (path, headers) = (format!("/v1/tenants/{tenant}{path}"), [("Idempotency-Key", key)]);
    let response = client.send_raw(method.parse().unwrap(), &path, &headers, body).await.unwrap();
    let body: Value = serde_json::from_slice(&response.body).unwrap_or_default();
    (response.status.as_u16(), body["timeline_id"].clone())
}

async fn send_branch_requests(client: &ApiClient, tenant: &str) -> Vec<(u16, Value)> {
    let mut responses = Vec::new();
    for (index, request) in BRANCH_REQUESTS.into_iter().enumerate() {
        responses.push(send_keyed_request(client, tenant, &format!("key-{index}"), request).await);
    }
    responses
}

async fn start_first_release(directory: &Path) -> Result<(Child, ApiClient), Failed> {
    let mut command = Command::new(FIRST_RELEASE_PATH);
    command.args(["up", "--listen=127.0.0.1:0", "--log-nodes=1", "--storage-nodes=1"]);
    command.args(["--controller-nodes=1", "--data-dir"]).arg(directory).kill_on_drop(true);
    let process = command.stdout(std::process::Stdio::null()).spawn()?;
    let read_description = async || ClusterDescription::read_file(directory);
    let description = retry_until_success(read_description, TEST_TIMEOUT).await;
    Ok((process, ApiClient::new(&description.url, &description.admin_token)?))
}

pub async fn apply_each_key_once() -> Result<(), Failed> {
    let directory = ClusterDirectory::create_temporary()?;
    let (mut process, admin) = start_first_release(directory.get_path()).await?;
    let create_tenant = async |admin: &ApiClient, name| {
        admin.create_tenant(&CreateTenantRequest::new(name)).await.unwrap().token
    };
    create_tenant(&admin, "admin-keys").await;
    let token = create_tenant(&admin, "token-keys").await;
    let admin_responses = send_branch_requests(&admin, "admin-keys").await;
    let token_responses = send_branch_requests(&admin.with_token(&token)?, "token-keys").await;
    assert!(admin_responses.iter().chain(&token_responses).all(|(status, _)| *status < 300));

    // Each name has a fork in a former tenant. Its successor is created before or after the upgrade.
    let reused_names = [
        ("deleted-early", false, true),
        ("deleted-late", false, false),
        ("purged-early", true, true),
        ("purged-late", true, false),
    ];
    for (name, is_purged, is_recreated_early) in reused_names {
        create_tenant(&admin, name).await;
        assert_eq!(send_keyed_request(&admin, name, "former", FORK_REQUEST).await.0, 201);
        admin.delete_tenant(name, is_purged).await?;
        if is_recreated_early {
            create_tenant(&admin, name).await;
        }
    }
    kill_process(Pid::from_raw(process.id().unwrap() as i32).unwrap(), Signal::TERM)?;
    process.wait().await?;

    let cluster =
        LocalCluster::start(LocalClusterConfig::new(BINARY_PATH, directory.get_path())).await?;
    let description = cluster.get_description();
    let admin = ApiClient::new(&description.url, &description.admin_token)?;
    for (client, tenant, expected_responses) in [
        (&admin, "admin-keys", admin_responses),
        (&admin.with_token(&token)?, "token-keys", token_responses),
    ] {
        let timeline_id = admin.get_branch(tenant, "job").await?.timeline_id;
        assert_eq!(send_branch_requests(client, tenant).await, expected_responses, "{tenant}");
        assert_eq!(admin.get_branch(tenant, "job").await?.timeline_id, timeline_id);
        assert_eq!(send_keyed_request(client, tenant, "key-0", FORK_REQUEST).await.0, 400);
        assert_eq!(send_keyed_request(client, tenant, "new", FORK_REQUEST).await.0, 201);
    }
    for (name, is_purged, is_recreated_early) in reused_names {
        if !is_recreated_early {
            create_tenant(&admin, name).await;
        }
        // The release 0.1.0 discarded a purged tenant's outcomes, so a retry is indistinguishable from a new request.
        let expected_status = if is_purged { 503 } else { 201 };
        let response = send_keyed_request(&admin, name, "former", FORK_REQUEST).await;
        assert_eq!(response.0, expected_status, "{name}");
        assert_eq!(admin.get_branch(name, "fork").await.unwrap_err().get_status(), Some(404));
        let response = send_keyed_request(&admin, name, "new", FORK_REQUEST).await;
        assert_eq!(response.0, expected_status, "{name}");
    }
    cluster.stop().await;
    Ok(())
}
