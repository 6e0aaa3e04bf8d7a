//! Each quota, through REST and Hrana on two query nodes.

use std::time::Duration;

use futures_util::{
    StreamExt,
    future::join_all,
    stream::{self, FuturesUnordered},
};
use pagefork_sdk::{ApiError, CreateBranchRequest, Method};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, retry_until_success, wait_until};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
};

use crate::rest_api::fixture::{
    BRANCHES_PATH, Fixture, TENANT, TENANT_PATH, assert_rejected, assert_sql_rejected,
    create_tenant, insert_item, send_request,
};

const INSERT_LARGE_ITEM: &str = "INSERT INTO items VALUES (randomblob(300000))";

/// Goes through each query node, so that both apply the quota at once.
async fn set_quota(fixture: &Fixture, quota: Value) {
    let body = json!({ "quota": quota }).to_string();
    for admin in &fixture.admins {
        let (status, response) = send_request(admin, "PATCH", TENANT_PATH, &body).await;
        assert_eq!(status, 200, "{response}");
    }
}

/// Repeats a burst of requests through both nodes until one is refused with `quota_name`. Returns the
/// number of successful requests.
async fn exceed_quota<T>(
    quota_name: &str,
    send: impl AsyncFn(usize) -> Result<T, ApiError>,
) -> usize {
    let mut success_count = 0;
    let send_burst = async || {
        let results = join_all((0..16).map(|index| send(index % 2))).await;
        success_count += results.iter().flatten().count();
        let errors = results.iter().filter_map(|result| result.as_ref().err());
        errors.inspect(|error| assert!(error.to_string().contains(quota_name), "{error}")).count()
            > 0
    };
    wait_until(send_burst, TEST_TIMEOUT).await;
    success_count
}

#[tokio::test]
async fn validate_show_and_change_quotas() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admins[0];
    let body = r#"{"name": "other", "quota": {"max_branches": 7}}"#;
    let (_, tenant) = send_request(admin, "POST", "/v1/tenants", body).await;
    assert_eq!(tenant["quota"]["max_branches"], 7);
    assert_eq!(tenant["quota"]["max_storage_bytes"], fixture.tenant.tenant.quota.max_storage_bytes);

    for (field, value) in [("max_branches", "0"), ("max_connections", "-1"), ("max_rows", "1")] {
        for (method, path, name) in
            [("PATCH", TENANT_PATH, ""), ("POST", "/v1/tenants", r#""name": "new","#)]
        {
            let body = format!(r#"{{{name} "quota": {{"{field}": {value}}}}}"#);
            let (status, response) = send_request(admin, method, path, &body).await;
            assert!(status == 400 && response.to_string().contains(field), "{response}");
        }
    }
    let body = r#"{"quota": {"max_branches": 2}}"#;
    assert_eq!(send_request(&fixture.owners[0], "PATCH", TENANT_PATH, body).await.0, 403);
    assert_eq!(admin.get_tenant(TENANT).await.unwrap().quota, fixture.tenant.tenant.quota);

    set_quota(&fixture, json!({ "max_branches": 2 })).await;
    fixture.fork_branch("first", "main").await;
    let response =
        fixture.owners[1].send_raw(Method::POST, BRANCHES_PATH, &[], "{}").await.unwrap();
    assert!(response.status == 429 && response.headers.contains_key("retry-after"));
    assert!(String::from_utf8_lossy(&response.body).contains("max_branches=2"));
    set_quota(&fixture, json!({ "max_branches": 3 })).await;
    fixture.fork_branch("second", "main").await;
}

#[tokio::test]
async fn refuse_each_rate_by_name_and_apply_nothing() {
    let fixture = Fixture::start().await;
    let owners = &fixture.owners;
    create_tenant(&fixture.admins[0], "quiet").await;
    set_quota(&fixture, json!({ "read_pages_per_second": 2, "branch_ops_per_second": 2 })).await;

    let path = format!("{BRANCHES_PATH}/main/pages/0");
    let read_count = exceed_quota("read_pages_per_second", async |index| {
        owners[index].send_raw(Method::GET, &path, &[], "").await?.check_status()
    })
    .await;
    let request = CreateBranchRequest::default();
    let fork_count = exceed_quota("branch_ops_per_second", async |index| {
        owners[index].create_branch(TENANT, &request).await
    })
    .await;
    let top = fixture.admins[1].list_top_tenants(1).await.unwrap().tenants;
    assert!(top.len() == 1 && top[0].name == TENANT && top[0].refusals_per_second > 0.0, "{top:?}");
    assert_rejected(owners[0].list_top_tenants(1).await, 403, "permission_denied");
    owners[0].get_usage(TENANT).await.unwrap();
    let usage = owners[1].get_usage(TENANT).await.unwrap();
    assert_eq!((usage.branch_count, usage.branch_ops), (1 + fork_count as u64, fork_count as u64));
    assert!(usage.read_pages >= read_count as u64 && usage.throttled_millis > 0, "{usage:?}");
    insert_item(&fixture.admins[0], "quiet", "main", "unaffected").await.unwrap();

    // Writers of one branch wait for its lock, so only those of different branches can be refused.
    let quota = json!({
        "read_pages_per_second": 100_000,
        "branch_ops_per_second": 1_000,
        "write_bytes_per_second": 300_000,
    });
    set_quota(&fixture, quota).await;
    let write_count = exceed_quota("write_bytes_per_second", async |index| {
        let branch = owners[index].create_branch(TENANT, &request).await?.name;
        owners[index].execute_sql(TENANT, &branch, INSERT_LARGE_ITEM).await
    })
    .await;
    let commit_count = owners[0].get_usage(TENANT).await.unwrap().commit_count;
    assert_eq!(commit_count, usage.commit_count + write_count as u64);

    let metrics = fixture.admins[0].send_raw(Method::GET, "/metrics", &[], "").await.unwrap().body;
    let metrics = String::from_utf8_lossy(&metrics);
    assert!(metrics.contains(r#"pagefork_quota_refusals_total{quota="max_branches"} 0"#));
}

#[tokio::test]
async fn limit_sql_cpu_and_connections() {
    let fixture = Fixture::start().await;
    set_quota(&fixture, json!({ "max_connections": 2 })).await;
    let mut streams = fixture.owners.each_ref().map(|owner| owner.open_stream(TENANT, "main"));
    for stream in &mut streams {
        stream.execute_batch(["BEGIN", "SELECT * FROM items"]).await.unwrap();
    }
    for owner in &fixture.owners {
        assert_sql_rejected(
            owner.execute_sql(TENANT, "main", "SELECT 1").await,
            "max_connections=2",
        );
    }
    streams[0].close().await.unwrap();
    let run_query = async || fixture.owners[1].execute_sql(TENANT, "main", "SELECT 1").await;
    retry_until_success(run_query, TEST_TIMEOUT).await;

    set_quota(&fixture, json!({ "max_connections": 1_000, "sql_cpu_millis_per_second": 20 })).await;
    // A request is refused only while others are in debt, and a statement pays its debt before it ends.
    let run_sql =
        async |index: usize, sql| fixture.owners[index].execute_sql(TENANT, "main", sql).await;
    // Each takes several slices. One sequential client is only slowed.
    let sql = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000) \
               SELECT count(*) FROM n";
    for _ in 0..8 {
        assert_eq!(run_sql(0, sql).await.unwrap().rows, [[pagefork_sdk::Value::Integer(20_000)]]);
    }
    let sql =
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n";
    let run_endless_query = async |index: usize| {
        assert_sql_rejected(run_sql(index % 2, sql).await, "sql_cpu_millis_per_second")
    };
    // An admitted statement never ends, so each attempt adds one until a node refuses the next.
    let mut queries = FuturesUnordered::new();
    let is_refused = async || {
        queries.push(run_endless_query(queries.len()));
        tokio::time::timeout(Duration::from_millis(50), queries.next()).await.is_ok()
    };
    wait_until(is_refused, TEST_TIMEOUT).await;
    drop(queries);
    assert!(fixture.owners[0].get_usage(TENANT).await.unwrap().sql_cpu_millis >= 20);
}

#[tokio::test]
async fn read_delete_and_drop_at_the_storage_quota() {
    let fixture = Fixture::start().await;
    let run_sql = async |branch, sql| fixture.owners[1].execute_sql(TENANT, branch, sql).await;
    set_quota(&fixture, json!({ "max_storage_bytes": 1_000_000 })).await;
    run_sql("main", INSERT_LARGE_ITEM).await.unwrap();
    fixture.fork_branch("a", "main").await;
    let rewrite_item = "UPDATE items SET item = randomblob(300000)";
    run_sql("a", rewrite_item).await.unwrap();
    run_sql("a", rewrite_item).await.unwrap();
    for sql in [
        INSERT_LARGE_ITEM,
        "INSERT INTO items VALUES (randomblob(5000000))",
        "INSERT INTO items VALUES (zeroblob(5000000))",
    ] {
        assert_sql_rejected(run_sql("main", sql).await, "max_storage_bytes=1000000");
    }
    fixture.owners[0].delete_branch(TENANT, "a", true).await.unwrap();
    run_sql("main", INSERT_LARGE_ITEM).await.unwrap();

    set_quota(&fixture, json!({ "max_storage_bytes": 1_000 })).await;
    assert_sql_rejected(run_sql("main", "INSERT INTO items VALUES (1)").await, "max_storage_bytes");
    assert_eq!(run_sql("main", "SELECT length(item) FROM items").await.unwrap().rows.len(), 2);
    let result = run_sql("main", "DELETE FROM items WHERE rowid = 1").await.unwrap();
    assert_eq!(result.affected_row_count, 1);
    run_sql("main", "DROP TABLE items").await.unwrap();
    run_sql("main", "VACUUM").await.unwrap();
}

/// The paused log nodes keep every admitted list in progress.
#[tokio::test]
async fn bound_the_lists_in_progress() {
    let fixture = Fixture::start().await;
    let (client, log_ids) = (&fixture.owners[0], fixture.cluster.list_node_ids(NodeRole::Log));
    for suffix in ["?limit=5000", "?deleted=true", "/main/history"] {
        let path = format!("{BRANCHES_PATH}{suffix}");
        let fetch_status = async || send_request(client, "GET", &path, "").await.0;
        wait_until(async || fetch_status().await == 200, TEST_TIMEOUT).await;
        log_ids.iter().for_each(|&id| fixture.cluster.pause_node(id).unwrap());
        let mut statuses: FuturesUnordered<_> = (0..280).map(|_| fetch_status()).collect();
        assert!(statuses.by_ref().any(async |status| status == 429).await, "{path}");
        log_ids.iter().for_each(|&id| fixture.cluster.resume_node(id).unwrap());
        statuses.count().await;
    }
}

/// Returns connections whose unread responses to the tenant's token hold all of its list permits.
async fn exhaust_list_permits(fixture: &Fixture) -> Vec<TcpStream> {
    let parent = "p".repeat(250);
    fixture.fork_branch(&parent, "main").await;
    let fork_branch =
        async |index| drop(fixture.fork_branch(&format!("{index:x>250}"), &parent).await);
    stream::iter(0..5000).for_each_concurrent(32, &fork_branch).await;

    let address =
        fixture.cluster.get_description().url.trim_start_matches("http://").parse().unwrap();
    let request = format!(
        "GET {BRANCHES_PATH}?limit=5000 HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {}\r\n\r\n",
        fixture.tenant.token
    );
    let (mut streams, mut status_line) = (Vec::new(), *b"HTTP/1.1 200");
    while status_line != *b"HTTP/1.1 429" {
        assert!(streams.len() < 10, "{} unread responses were admitted", streams.len());
        // A small window keeps the kernel from buffering the response.
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        let mut stream = socket.connect(address).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.read_exact(&mut status_line).await.unwrap();
        streams.push(stream);
    }
    streams
}

async fn wait_for_list_admission(fixture: &Fixture, timeout: Duration) {
    let is_admitted =
        async || send_request(&fixture.cluster.client, "GET", BRANCHES_PATH, "").await.0 == 200;
    wait_until(is_admitted, timeout).await;
}

#[tokio::test]
async fn count_a_list_until_its_response_is_read() {
    let fixture = Fixture::start().await;
    drop(exhaust_list_permits(&fixture).await);
    wait_for_list_admission(&fixture, TEST_TIMEOUT).await;
}

#[tokio::test]
async fn end_the_unread_lists_of_a_revoked_token() {
    let fixture = Fixture::start().await;
    let _streams = exhaust_list_permits(&fixture).await;
    fixture.admins[0].revoke_token(TENANT, &fixture.tenant.token_id).await.unwrap();
    // After 90 s, the server closes a stalled connection of any token.
    wait_for_list_admission(&fixture, Duration::from_secs(60)).await;
}
