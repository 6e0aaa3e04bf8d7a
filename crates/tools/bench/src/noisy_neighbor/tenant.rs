//! A tenant of the benchmark, reached through the public API with its own token.

use anyhow::{Context, Result, ensure};
use pagefork_sdk::{
    ApiClient, ApiError, CreateBranchRequest, CreateTenantRequest, Engine, Statement,
    StatementResult, Value,
};
use pagefork_types::MAIN_BRANCH;

use crate::{
    data_error::is_data_error,
    postgres::statements::{convert_error, execute_statement},
};

/// One row fills one page.
pub const PAYLOAD_BYTES: usize = 3900;
/// Short, so that garbage collection runs during the benchmark.
const RETENTION_SECONDS: u64 = 5;
const SCHEMA: &str = "CREATE TABLE counter(value INTEGER); INSERT INTO counter VALUES (0); \
    CREATE TABLE rows(id INTEGER PRIMARY KEY, payload BLOB)";
/// Two rows fill one of PostgreSQL's pages, which are twice as large.
const POSTGRES_SCHEMA: &str = "CREATE TABLE counter(value INTEGER); INSERT INTO counter VALUES (0); \
    CREATE TABLE rows(id INTEGER PRIMARY KEY, payload BYTEA); \
    ALTER TABLE rows ALTER payload SET STORAGE PLAIN";

pub struct Tenant {
    pub name: String,
    pub engine: Engine,
    /// One for each query node.
    clients: Vec<ApiClient>,
}

impl Tenant {
    /// The tenant's requests use the connections of `admin_clients`.
    pub async fn create(admin_clients: &[ApiClient], name: String, engine: Engine) -> Result<Self> {
        let retention_seconds = Some(RETENTION_SECONDS);
        let request = CreateTenantRequest {
            engine: Some(engine),
            retention_seconds,
            ..CreateTenantRequest::new(&name)
        };
        let created = admin_clients[0].create_tenant(&request).await;
        let token = created.with_context(|| format!("cannot create tenant {name}"))?.token;
        let clients = admin_clients.iter().map(|client| client.with_token(&token));
        let tenant = Self { name, engine, clients: clients.collect::<Result<_, _>>()? };
        match engine {
            Engine::Sqlite => {
                tenant.clients[0].execute_script(&tenant.name, MAIN_BRANCH, SCHEMA).await?;
            }
            Engine::Postgres => {
                tenant.open_session(0, MAIN_BRANCH).await?.batch_execute(POSTGRES_SCHEMA).await?;
            }
        }
        Ok(tenant)
    }

    /// Any `node_index` selects a query node.
    pub fn get_client(&self, node_index: usize) -> &ApiClient {
        &self.clients[node_index % self.clients.len()]
    }

    pub async fn execute_sql(
        &self,
        node_index: usize,
        branch: &str,
        statement: Statement,
    ) -> Result<StatementResult, ApiError> {
        match self.engine {
            Engine::Sqlite => {
                self.get_client(node_index).execute_sql(&self.name, branch, statement).await
            }
            Engine::Postgres => {
                execute_statement(&self.open_session(node_index, branch).await?, &statement).await
            }
        }
    }

    async fn open_session(
        &self,
        node_index: usize,
        branch: &str,
    ) -> Result<tokio_postgres::Client, ApiError> {
        let client = self.get_client(node_index);
        client
            .connect_postgres(&client.format_postgres_url(&self.name, branch))
            .await
            .map_err(convert_error)
    }

    /// Forks `main`, and returns the fork's name.
    pub async fn fork_main(
        &self,
        node_index: usize,
        ttl_seconds: Option<u64>,
    ) -> Result<String, ApiError> {
        let request = CreateBranchRequest { ttl_seconds, ..CreateBranchRequest::default() };
        Ok(self.get_client(node_index).create_branch(&self.name, &request).await?.name)
    }

    pub fn check_row(&self, result: &StatementResult, expected_row: &[Value]) -> Result<()> {
        ensure!(
            result.rows == [expected_row],
            "WRONG ANSWER: tenant {} returned {:.200}, expected {:.200}",
            self.name,
            format!("{:?}", result.rows),
            format!("{expected_row:?}")
        );
        Ok(())
    }
}

/// Returns the error of a request that was refused, failed or timed out. Fails with any other.
pub fn extract_request_error(error: anyhow::Error) -> Result<ApiError> {
    let error = error.downcast::<ApiError>()?;
    ensure!(!is_data_error(&error), "WRONG ANSWER: {error}");
    Ok(error)
}
