//! A cluster with one tenant, and builders of raw Hrana JSON.

use std::time::Duration;

use pagefork_launcher::LocalClusterConfig;
use pagefork_sdk::{ApiClient, Method, RawResponse};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, TestCluster, wait_until};
use serde_json::{Value, json};

pub const MAIN_PATH: &str = "/db/acme/main/";
pub const ENDLESS_QUERY: &str =
    "WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s) SELECT max(n) FROM s";

/// Tenant `acme`, whose `main` branch has the table `items (id, name)`.
pub struct Fixture {
    pub cluster: TestCluster,
    pub token: String,
    /// One for each query node, with the tenant's token.
    pub clients: [ApiClient; 2],
}

impl Fixture {
    pub async fn start() -> Self {
        Self::start_with_config(|_| {}).await
    }

    pub async fn start_with_config(modify_config: impl FnOnce(&mut LocalClusterConfig)) -> Self {
        let cluster = TestCluster::start_with_config(env!("CARGO_BIN_EXE_pagefork"), |config| {
            config.query.node_count = Some(2);
            modify_config(config);
        })
        .await;
        let tenant = post_json(&cluster.client, "/v1/tenants", json!({"name": "acme"})).await;
        let token = tenant["token"].as_str().unwrap().to_owned();
        let clients = [0, 1].map(|node_index| cluster.create_client(node_index, &token));
        let fixture = Self { cluster, token, clients };
        fixture.query_rows("CREATE TABLE items (id INTEGER PRIMARY KEY, name TEXT UNIQUE)").await;
        fixture
    }

    /// Returns the path of the branch's `url`.
    pub async fn create_branch(&self, name: &str) -> String {
        let request = json!({"name": name});
        let branch = post_json(&self.clients[0], "/v1/tenants/acme/branches", request).await;
        let url = branch["url"].as_str().unwrap();
        url[url.find("/db/").unwrap()..].to_owned()
    }

    /// Returns the token and its ID.
    pub async fn create_token(&self, request: Value) -> (String, String) {
        let token = post_json(&self.clients[0], "/v1/tenants/acme/tokens", request).await;
        ["token", "id"].map(|field| token[field].as_str().unwrap().to_owned()).into()
    }

    /// Runs `sql` on `main`, in a new stream.
    pub async fn query_rows(&self, sql: &str) -> Value {
        HttpStream::new(MAIN_PATH).query_rows(&self.clients[0], sql).await
    }

    pub fn get_query_node_id(&self, node_index: usize) -> u32 {
        self.cluster.list_node_ids(NodeRole::Query)[node_index]
    }

    /// Waits until the query node is running [`ENDLESS_QUERY`], or has stopped running it.
    pub async fn wait_for_cpu_use(&self, node_index: usize, is_busy: bool) {
        const SAMPLE_DURATION: Duration = Duration::from_millis(500);
        let node_id = self.get_query_node_id(node_index);
        let read_cpu_time = || self.cluster.read_resource_usage(node_id).unwrap().cpu_time;
        let has_expected_use = async || {
            let initial_cpu_time = read_cpu_time();
            tokio::time::sleep(SAMPLE_DURATION).await;
            let cpu_time = read_cpu_time() - initial_cpu_time;
            if is_busy { cpu_time >= SAMPLE_DURATION / 10 } else { cpu_time.is_zero() }
        };
        wait_until(has_expected_use, TEST_TIMEOUT).await;
    }
}

/// Sends no `Content-Type`, like the Rust and Python clients.
pub async fn post_body(client: &ApiClient, path: &str, body: impl ToString) -> RawResponse {
    client.send_raw(Method::POST, path, &[], body.to_string()).await.unwrap()
}

pub async fn post_json(client: &ApiClient, path: &str, body: Value) -> Value {
    post_body(client, path, body).await.check_status().unwrap().parse_json().unwrap()
}

#[track_caller]
pub fn assert_error(response: &RawResponse, status: u16, code: &str, message_part: &str) {
    let error: Value = response.parse_json().unwrap();
    assert_eq!((response.status.as_u16(), error["code"].as_str()), (status, Some(code)), "{error}");
    assert_eq!(response.headers["content-type"], "application/json");
    assert!(error["message"].as_str().unwrap().contains(message_part), "{error}");
}

pub fn create_execute(sql: &str) -> Value {
    json!({"type": "execute", "stmt": {"sql": sql}})
}

pub fn create_batch(statements: &[&str]) -> Value {
    json!({"steps": statements.iter().map(|sql| json!({"stmt": {"sql": sql}})).collect::<Value>()})
}

/// Returns a query for `row_count` rows of about 1 KB, numbered from 1.
pub fn create_series_query(row_count: u64) -> String {
    format!(
        "WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT {row_count}) \
         SELECT n, printf('%1000d', n) FROM s"
    )
}

/// Returns the `value` fields of the rows in a successful result or response.
#[track_caller]
pub fn extract_rows(result: &Value) -> Value {
    let rows = result["response"]["result"]["rows"].as_array();
    let extract_row = |row: &Value| -> Value {
        row.as_array().unwrap().iter().map(|value| value["value"].clone()).collect()
    };
    rows.unwrap_or_else(|| panic!("expected rows: {result}")).iter().map(extract_row).collect()
}

/// Keeps the baton between requests.
#[derive(Clone)]
pub struct HttpStream {
    pub path: String,
    pub baton: Value,
}

impl HttpStream {
    pub fn new(path: &str) -> Self {
        Self { path: path.to_owned(), baton: Value::Null }
    }

    pub async fn post_pipeline(&self, client: &ApiClient, requests: &[Value]) -> RawResponse {
        let body = json!({"baton": self.baton, "requests": requests});
        post_body(client, &format!("{}v3/pipeline", self.path), body).await
    }

    /// Returns the results.
    pub async fn run_pipeline(&mut self, client: &ApiClient, requests: &[Value]) -> Vec<Value> {
        let response = self.post_pipeline(client, requests).await.check_status().unwrap();
        let mut body: Value = response.parse_json().unwrap();
        self.baton = body["baton"].take();
        serde_json::from_value(body["results"].take()).unwrap()
    }

    pub async fn execute_sql(&mut self, client: &ApiClient, sql: &str) -> Value {
        self.run_pipeline(client, &[create_execute(sql)]).await.remove(0)
    }

    pub async fn query_rows(&mut self, client: &ApiClient, sql: &str) -> Value {
        extract_rows(&self.execute_sql(client, sql).await)
    }
}
