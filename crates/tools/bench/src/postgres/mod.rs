//! The systems that serve PostgreSQL branches in a benchmark: Pagefork's peers, and what they share
//! with it.
//!
//! Invariant: a peer is reached only through its public interfaces, and runs with fsync on.

pub mod local_server;
pub mod neon;
pub mod statements;

use std::time::Duration;

use anyhow::Result;
use async_trait::async_trait;
use pagefork_postgres::{Installation, find_installations, select_installation};
use tokio_postgres::Client;

use crate::{
    branch_jobs::{BranchRef, JobError},
    usage::UsageSample,
};

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "PostgreSQL")]
pub struct PostgresOptions {
    /// The major version [default: the newest installed]
    #[arg(long, value_name = "VERSION")]
    pub postgres_version: Option<u8>,
    /// The base URL of a Neon API, such as https://console.neon.tech/api/v2
    #[arg(long, value_name = "URL")]
    pub neon_url: Option<String>,
    /// The API key for --neon-url.
    #[arg(long, env = "NEON_API_KEY", hide_env_values = true, value_name = "KEY")]
    pub neon_api_key: Option<String>,
    /// The processes of a Neon on this machine. They and their descendants count as its server.
    #[arg(long = "neon-pid", value_delimiter = ',', value_name = "PID", requires = "neon_url")]
    pub neon_pids: Vec<u32>,
}

impl PostgresOptions {
    pub fn find_installation(&self) -> Result<Installation> {
        find_installation(self.postgres_version)
    }
}

/// `None` selects the newest.
pub fn find_installation(major_version: Option<u8>) -> Result<Installation> {
    Ok(select_installation(&find_installations(&[])?, major_version)?.clone())
}

/// What a client program needs to connect to a branch.
pub struct Login {
    pub url: String,
    /// `None` if `url` contains it.
    pub password: Option<String>,
}

#[async_trait]
pub trait PostgresServer: Send + Sync {
    /// Creates a tenant with an empty branch `main`.
    async fn create_tenant(&self, name: &str) -> Result<(), JobError>;

    /// Creates `branch` at the head of `parent`, and returns the `node_index` for its requests.
    async fn fork_branch(
        &self,
        branch: BranchRef<'_>,
        parent: &str,
        ttl: Option<Duration>,
    ) -> Result<usize, JobError>;

    async fn delete_branch(&self, branch: BranchRef<'_>) -> Result<(), JobError>;

    fn get_login(&self, branch: BranchRef<'_>) -> Result<Login, JobError>;

    async fn open_connection(&self, branch: BranchRef<'_>) -> Result<Client, JobError>;

    /// Returns whether a branch can be forked while it has a connection.
    fn can_fork_connected_branch(&self) -> bool {
        true
    }

    async fn sample_usage(&self) -> Result<UsageSample>;
}

/// Returns an SQL expression for incompressible bytes. It refers to the column `row_key`, so that
/// PostgreSQL evaluates it again for each row.
pub fn format_random_bytes(byte_count: i64, row_key: &str) -> String {
    format!(
        "(SELECT substr(string_agg(sha512(float8send(random() + part + {row_key})), ''), 1, {byte_count})
          FROM generate_series(0, {byte_count} / 64) part)"
    )
}

impl From<tokio_postgres::Error> for JobError {
    fn from(error: tokio_postgres::Error) -> Self {
        statements::convert_error(error).into()
    }
}
