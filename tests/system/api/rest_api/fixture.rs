use std::fmt::Debug;

use pagefork_protocol::{
    record::{AppendRecord, Fork, IdempotencyKey, Record},
    routing::Routed,
    tenant::{Position, Principal},
};
use pagefork_sdk::{
    ApiClient, ApiError, Branch, CreateBranchRequest, CreateTenantRequest, CreateTokenRequest,
    CreatedTenant, Method, Statement, Token, TokenAccess,
};
use pagefork_test_support::{NodeRole, TestCluster};
use pagefork_types::{TenantId, codec::encode};
use serde_json::Value;
use tokio::sync::{Semaphore, SemaphorePermit};

pub const BINARY_PATH: &str = env!("CARGO_BIN_EXE_pagefork");
pub const TENANT: &str = "acme";
pub const TENANT_PATH: &str = "/v1/tenants/acme";
pub const BRANCHES_PATH: &str = "/v1/tenants/acme/branches";

/// Bounds the processes of concurrent tests.
static CLUSTER_PERMITS: Semaphore = Semaphore::const_new(6);

/// A cluster with the tenant [`TENANT`], whose `main` has an empty table `items`.
pub struct Fixture {
    pub cluster: TestCluster,
    pub tenant: CreatedTenant,
    /// The admin token's client of each query node.
    pub admins: [ApiClient; 2],
    /// The tenant token's client of each query node.
    pub owners: [ApiClient; 2],
    _permit: SemaphorePermit<'static>,
}

impl Fixture {
    pub async fn start() -> Self {
        Self::start_with_storage_arguments(&[]).await
    }

    pub async fn start_with_storage_arguments(arguments: &[&str]) -> Self {
        let permit = CLUSTER_PERMITS.acquire().await.unwrap();
        let cluster = TestCluster::start_with_config(BINARY_PATH, |config| {
            config.query.node_count = Some(2);
            config.storage.extra_arguments = arguments.iter().map(ToString::to_string).collect();
        })
        .await;
        let admin_token = cluster.get_description().admin_token;
        let admins = [0, 1].map(|index| cluster.create_client(index, &admin_token));
        let tenant = create_tenant(&admins[0], TENANT).await;
        let owners = [0, 1].map(|index| cluster.create_client(index, &tenant.token));
        Self { cluster, tenant, admins, owners, _permit: permit }
    }

    pub async fn fork_branch(&self, name: &str, parent: &str) -> Branch {
        self.owners[0].create_branch(TENANT, &CreateBranchRequest::new(name, parent)).await.unwrap()
    }

    /// Commits through the first query node, and returns the commit's LSN.
    pub async fn insert_item(&self, branch: &str, item: &str) -> u64 {
        insert_item(&self.owners[0], TENANT, branch, item).await.unwrap()
    }

    /// Reads through the second query node.
    pub async fn list_items(&self, branch: &str) -> Vec<String> {
        list_items(&self.owners[1], TENANT, branch).await.unwrap()
    }

    /// Creates a token at the first query node, and returns it with its client of the second.
    pub async fn create_token(
        &self,
        access: TokenAccess,
        branch: Option<&str>,
    ) -> (Token, ApiClient) {
        let request =
            CreateTokenRequest { access, branch: branch.map(Into::into), ttl_seconds: None };
        let token = self.owners[0].create_token(TENANT, &request).await.unwrap();
        let client = self.owners[1].with_token(&token.token).unwrap();
        (token, client)
    }

    /// Restarts every storage and query node, so that no cache can hide a wrong page.
    pub async fn restart_caching_nodes(&self) {
        let node_ids = [NodeRole::Storage, NodeRole::Query]
            .map(|role| self.cluster.list_node_ids(role))
            .concat();
        self.cluster.kill_nodes(&node_ids).await;
        for node_id in node_ids {
            self.cluster.start_node(node_id).await.unwrap();
        }
        self.cluster.wait_until_serving().await.unwrap();
    }
}

/// Creates a tenant whose `main` has an empty table `items`.
pub async fn create_tenant(admin: &ApiClient, name: &str) -> CreatedTenant {
    let tenant = admin.create_tenant(&CreateTenantRequest::new(name)).await.unwrap();
    admin.execute_sql(name, "main", "CREATE TABLE items (item TEXT)").await.unwrap();
    tenant
}

pub async fn insert_item(
    client: &ApiClient,
    tenant: &str,
    branch: &str,
    item: &str,
) -> Result<u64, ApiError> {
    let statement = Statement::new("INSERT INTO items VALUES (?)", [item.into()]);
    Ok(client.execute_sql(tenant, branch, statement).await?.lsn.expect("a commit has an LSN"))
}

pub async fn list_items(
    client: &ApiClient,
    tenant: &str,
    branch: &str,
) -> Result<Vec<String>, ApiError> {
    let result =
        client.execute_sql(tenant, branch, "SELECT item FROM items ORDER BY rowid").await?;
    Ok(result.rows.iter().map(|row| row[0].as_text().unwrap().to_owned()).collect())
}

/// Sends `body` without a `Content-Type`. Returns the status and the JSON body, `null` if it is empty.
pub async fn send_request(
    client: &ApiClient,
    method: &str,
    path: &str,
    body: &str,
) -> (u16, Value) {
    let method: Method = method.parse().unwrap();
    let response = client.send_raw(method, path, &[], body.to_owned()).await.unwrap();
    let body = if response.body.is_empty() { Value::Null } else { response.parse_json().unwrap() };
    (response.status.as_u16(), body)
}

#[track_caller]
pub fn assert_rejected<T: Debug>(result: Result<T, ApiError>, status: u16, code: &str) {
    let error = result.unwrap_err();
    assert_eq!((error.get_status(), error.get_code()), (Some(status), Some(code)), "{error}");
}

/// Hrana reports an error either as the HTTP status or as the statement's result.
#[track_caller]
pub fn assert_sql_rejected<T: Debug>(result: Result<T, ApiError>, expected_text: &str) {
    let error = result.unwrap_err();
    assert!(matches!(error, ApiError::Response { .. } | ApiError::Sql(_)), "{error:?}");
    assert!(error.to_string().contains(expected_text), "{error:?}");
}

/// Forks `main` with the record, and the hashes of the `Idempotency-Key` `key`, that 0.1.0 used.
pub async fn append_legacy_fork(fixture: &Fixture, name: &str, key: &str) {
    let record = Record::LegacyFork(Fork {
        name: Some(name.into()),
        parent: "main".into(),
        position: Position::Head,
        ttl_seconds: None,
        if_not_exists: false,
    });
    let [key_hash, request_hash] = [encode(key), encode(&record)].map(|bytes| {
        let hash = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, &bytes);
        u128::from_le_bytes(*hash.as_ref().first_chunk().unwrap())
    });
    let key = IdempotencyKey { key_hash, request_hash: request_hash as u64 };
    append_log_record(fixture, TenantId(fixture.tenant.tenant.id), record, Some(key)).await;
}

/// Sends `record` directly to the leader of the tenant's partition.
pub async fn append_log_record(
    fixture: &Fixture,
    tenant_id: TenantId,
    record: Record,
    idempotency_key: Option<IdempotencyKey>,
) {
    let request = AppendRecord {
        tenant_id,
        principal: Principal::Admin,
        request_id: None,
        idempotency_key,
        record,
        undelete_lsn: None,
        release_lock: None,
        known_lsn: None,
        author_tokens: Vec::new(),
    };
    let request = Routed { partition_id: tenant_id.get_initial_partition_id(), request };
    let cluster = &fixture.cluster;
    let mut node_ids = cluster.list_node_ids(NodeRole::Log).into_iter().cycle();
    let append_record = async || {
        let address = cluster.get_node(node_ids.next().unwrap()).address;
        cluster
            .get_rpc_client()
            .call(&address, &request, pagefork_test_support::TEST_TIMEOUT)
            .await
            .is_ok()
    };
    pagefork_test_support::wait_until(append_record, pagefork_test_support::TEST_TIMEOUT).await;
}
