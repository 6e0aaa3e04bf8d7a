//! What the job needs from the system under test.

use std::{fmt, sync::Arc, time::Duration};

use async_trait::async_trait;
pub use pagefork_sdk::{Statement, StatementResult, Value};

use super::node_router::NodeRouter;
use crate::{page_request::TimedPage, usage::UsageSample};

/// The name of a job's fork is this and the job's number.
pub const JOB_FORK_PREFIX: &str = "job-";

/// The bounds of a point in the order of one branch's commits. A point contains every commit up to
/// and including it. The bounds are equal if the backend reports the point.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Position {
    pub earliest: u64,
    pub latest: u64,
}

impl From<u64> for Position {
    fn from(point: u64) -> Self {
        Self { earliest: point, latest: point }
    }
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}..={}", self.earliest, self.latest)
    }
}

pub struct Answer {
    pub results: Vec<StatementResult>,
    /// The position of the request's last commit, else of the snapshot that it read.
    pub position: Option<Position>,
    /// The part of the request's time that opened a PostgreSQL session.
    pub connect_duration: Option<Duration>,
}

impl Answer {
    pub fn new(results: Vec<StatementResult>, position: Option<u64>) -> Self {
        Self { results, position: position.map(Position::from), connect_duration: None }
    }

    pub fn get_position(&self) -> Result<Position, JobError> {
        self.position.ok_or_else(|| JobError::WrongAnswer("the response has no position".into()))
    }
}

pub struct ForkAnswer {
    /// The parent's position that the fork contains.
    pub position: Position,
    /// The [`BranchRef::node_index`] for the fork's requests.
    pub node_index: usize,
}

/// Keeps a connection, and so a transaction, open between requests.
#[derive(Default)]
pub struct Session {
    pub baton: Option<String>,
    pub connection: Option<tokio_postgres::Client>,
    /// The next request closes the connection.
    pub is_ending: bool,
}

#[derive(Clone, Copy)]
pub struct BranchRef<'a> {
    pub tenant: &'a str,
    pub name: &'a str,
    /// Selects the query node, modulo their number.
    pub node_index: usize,
}

impl BranchRef<'_> {
    pub fn is_job_fork(&self) -> bool {
        self.name.starts_with(JOB_FORK_PREFIX)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum JobError {
    /// An error or a timeout.
    #[error("failure: {0}")]
    Failure(String),
    /// A query node has refused the fork because of overload.
    #[error("overloaded: {0}")]
    Overloaded(String),
    #[error("branch not found: {0}")]
    BranchNotFound(String),
    #[error("WRONG ANSWER: {0}")]
    WrongAnswer(String),
}

impl JobError {
    pub fn add_context(mut self, context: impl fmt::Display) -> Self {
        let (Self::Failure(message)
        | Self::Overloaded(message)
        | Self::BranchNotFound(message)
        | Self::WrongAnswer(message)) = &mut self;
        *message = format!("{context}: {message}");
        self
    }

    /// Combines the results of two concurrent steps. A failure never hides a wrong answer.
    pub fn join_results<T>(first: Result<T, Self>, second: Result<(), Self>) -> Result<T, Self> {
        match second {
            Err(error @ Self::WrongAnswer(_)) => Err(error),
            _ => first.and_then(|value| second.map(|()| value)),
        }
    }
}

/// Fails a request that takes longer than `timeout`.
pub async fn apply_timeout<T>(
    timeout: Duration,
    request: impl Future<Output = Result<T, JobError>>,
) -> Result<T, JobError> {
    let result = tokio::time::timeout(timeout, request).await;
    result.unwrap_or_else(|_| Err(JobError::Failure(format!("no response within {timeout:?}"))))
}

/// The system under test, and the choice among its nodes.
#[derive(Clone)]
pub struct Target {
    pub backend: Arc<dyn Backend>,
    pub router: Arc<NodeRouter>,
}

impl Target {
    pub fn from_peer(backend: impl Backend + 'static) -> Self {
        Self { backend: Arc::new(backend), router: Arc::default() }
    }
}

#[async_trait]
pub trait Backend: Send + Sync {
    /// Creates a tenant with an empty branch `main`.
    async fn create_tenant(&self, name: &str) -> Result<(), JobError>;

    /// Creates `branch` at the head of `parent`.
    async fn fork_branch(
        &self,
        branch: BranchRef<'_>,
        parent: &str,
        ttl: Option<Duration>,
    ) -> Result<ForkAnswer, JobError>;

    async fn delete_branch(&self, branch: BranchRef<'_>) -> Result<(), JobError>;

    /// Executes the statements in one request, and fails if any of them does.
    async fn execute_statements(
        &self,
        branch: BranchRef<'_>,
        statements: Vec<Statement>,
        session: Option<&mut Session>,
    ) -> Result<Answer, JobError>;

    /// Makes the branch's next request open a new session.
    fn close_connections(&self, _branch: BranchRef<'_>) {}

    /// Reads a page from a storage node. Returns `None` if the backend has no storage nodes.
    async fn read_raw_page(
        &self,
        _branch: BranchRef<'_>,
        _page_number: u32,
    ) -> Option<Result<TimedPage, JobError>> {
        None
    }

    async fn sample_usage(&self) -> anyhow::Result<UsageSample>;
}
