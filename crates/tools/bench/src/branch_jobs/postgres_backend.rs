//! Runs the job over PostgreSQL's protocol, in the same way for Pagefork and for each peer.
//!
//! A commit reports no position there. Positions are therefore readings of a logical clock in this
//! process, taken before a request and after its response.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use async_trait::async_trait;
use futures_util::{TryFutureExt, future::try_join_all};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{self, Instant};
use tokio_postgres::Client;

use super::backend::{
    Answer, Backend, BranchRef, ForkAnswer, JobError, Position, Session, Statement,
};
use crate::{
    postgres::{PostgresServer, statements::execute_statement},
    usage::UsageSample,
};

/// As in an application's connection pool. Without it, no parent's instance would ever be idle.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);

/// By the names of the tenant and the branch, oldest first.
type IdleConnections = Mutex<FxHashMap<(String, String), Vec<IdleConnection>>>;

struct IdleConnection {
    client: Client,
    idle_since: Instant,
}

pub struct PostgresBackend {
    server: Arc<dyn PostgresServer>,
    clock: AtomicU64,
    idle_connections: Arc<IdleConnections>,
}

impl PostgresBackend {
    pub fn new(server: Arc<dyn PostgresServer>) -> Self {
        let idle_connections = Arc::default();
        tokio::spawn(close_idle_connections(Arc::downgrade(&idle_connections)));
        Self { server, clock: AtomicU64::new(1), idle_connections }
    }

    async fn measure_position<T>(
        &self,
        request: impl Future<Output = Result<T, JobError>>,
    ) -> Result<(T, Position), JobError> {
        let earliest = self.clock.fetch_add(1, Ordering::SeqCst);
        let value = request.await?;
        Ok((value, Position { earliest, latest: self.clock.fetch_add(1, Ordering::SeqCst) }))
    }

    fn take_idle_connection(&self, branch: BranchRef) -> Option<Client> {
        let mut idle_connections = self.idle_connections.lock();
        let connections = idle_connections.get_mut(&create_key(branch))?;
        connections.retain(|connection| !connection.client.is_closed());
        Some(connections.pop()?.client)
    }

    fn return_connection(&self, branch: BranchRef, client: Client) {
        if branch.is_job_fork() || self.server.can_fork_connected_branch() {
            let connection = IdleConnection { client, idle_since: Instant::now() };
            self.idle_connections.lock().entry(create_key(branch)).or_default().push(connection);
        }
    }
}

fn create_key(branch: BranchRef) -> (String, String) {
    (branch.tenant.to_owned(), branch.name.to_owned())
}

async fn close_idle_connections(idle_connections: Weak<IdleConnections>) {
    while let Some(idle_connections) = idle_connections.upgrade() {
        idle_connections.lock().retain(|_, connections| {
            connections.retain(|it| it.idle_since.elapsed() < IDLE_CONNECTION_TIMEOUT);
            !connections.is_empty()
        });
        time::sleep(IDLE_CONNECTION_TIMEOUT / 100).await;
    }
}

#[async_trait]
impl Backend for PostgresBackend {
    async fn create_tenant(&self, name: &str) -> Result<(), JobError> {
        self.server.create_tenant(name).await
    }

    async fn fork_branch(
        &self,
        branch: BranchRef<'_>,
        parent: &str,
        ttl: Option<Duration>,
    ) -> Result<ForkAnswer, JobError> {
        let (node_index, position) =
            self.measure_position(self.server.fork_branch(branch, parent, ttl)).await?;
        Ok(ForkAnswer { position, node_index })
    }

    async fn delete_branch(&self, branch: BranchRef<'_>) -> Result<(), JobError> {
        self.server.delete_branch(branch).await
    }

    /// The statements are pipelined. An error closes the connection.
    async fn execute_statements(
        &self,
        branch: BranchRef<'_>,
        statements: Vec<Statement>,
        mut session: Option<&mut Session>,
    ) -> Result<Answer, JobError> {
        let start = Instant::now();
        let client = session.as_mut().and_then(|session| session.connection.take());
        let (client, connect_duration) = match client.or_else(|| self.take_idle_connection(branch))
        {
            Some(client) => (client, None),
            None => (self.server.open_connection(branch).await?, Some(start.elapsed())),
        };
        let requests = statements.iter().map(|statement| execute_statement(&client, statement));
        let (results, position) = self.measure_position(try_join_all(requests).err_into()).await?;
        match session.filter(|session| !session.is_ending) {
            Some(session) => session.connection = Some(client),
            None => self.return_connection(branch, client),
        }
        Ok(Answer { results, position: Some(position), connect_duration })
    }

    fn close_connections(&self, branch: BranchRef<'_>) {
        self.idle_connections.lock().remove(&create_key(branch));
    }

    async fn sample_usage(&self) -> anyhow::Result<UsageSample> {
        self.server.sample_usage().await
    }
}
