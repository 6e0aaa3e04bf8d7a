//! One branch job, and the read and commit that it adds to its parent.
//!
//! Invariant: every answer is compared with the model. An error ends the job, and leaves its fork
//! to the TTL.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use rand::{RngExt, seq::IndexedRandom};
use rand_distr::{Distribution, LogNormal};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time::{self, Instant},
};
use tokio_util::sync::CancellationToken;

use super::{
    backend::{
        Answer, BranchRef, ForkAnswer, JOB_FORK_PREFIX, JobError, Position, Session, Target,
        apply_timeout,
    },
    data_set::{BACKFILL_ROW_COUNT, DataSetOptions, RowKey, Version},
    model::{BranchModel, FIRST_JOB_VERSION, Parent, Tenant},
    queries::{Migration, Query},
    statistics::{SharedStatistics, Step},
};
use crate::random::Random;

const MIGRATION_PROBABILITY: f64 = 0.3;
const ABANDON_PROBABILITY: f64 = 0.05;
/// The share of deleted forks that are checked to be gone. Every abandoned fork is checked.
const DELETION_CHECK_PROBABILITY: f64 = 0.05;
const MEDIAN_LIFETIME_SECONDS: f64 = 10.0;
const LIFETIME_SIGMA: f64 = 1.0;
const MAX_LIFETIME_SECONDS: f64 = 50.0;
const TTL_SECONDS: f64 = 60.0;
const COMMIT_COUNT: usize = 5;
const VERSIONS_PER_JOB: Version = 8;
/// A fork must be gone this long after its TTL.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(10);
const EXPIRY_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What all jobs of a run share.
pub struct JobContext {
    pub target: Target,
    pub request_timeout: Duration,
    pub tenants: Vec<Tenant>,
    pub data_set: DataSetOptions,
    /// Multiplies lifetimes and the TTL.
    pub lifetime_scale: f64,
    /// One permit for each job that is sending requests, as opposed to waiting out its lifetime.
    pub active_jobs: Arc<Semaphore>,
    /// Makes the first access of the parent race the first read instead of the fork, so that a refused job sends
    /// no SQL.
    pub accesses_parent_after_fork: bool,
    /// Ends the remaining lifetimes early, and skips the remaining expiry checks.
    pub early_end: CancellationToken,
}

pub struct Job<'a> {
    context: &'a JobContext,
    tenant: &'a Tenant,
    parent: &'a Parent,
    number: u64,
    name: String,
    /// Selects the query nodes of the fork request, the parent's requests and the last read.
    random_index: usize,
    /// The query node of the fork's later requests, except the last read.
    fork_node_index: OnceLock<usize>,
    statistics: &'a SharedStatistics,
}

impl<'a> Job<'a> {
    pub fn new(
        context: &'a JobContext,
        tenant_index: usize,
        number: u64,
        statistics: &'a SharedStatistics,
        random: &mut Random,
    ) -> Self {
        let tenant = &context.tenants[tenant_index];
        let first_level =
            if context.data_set.only_deepest_parent { tenant.parents.len() - 1 } else { 0 };
        let parent =
            tenant.parents[first_level..].choose(random).expect("a tenant has the parent main");
        let random_index = random.random::<u16>().into();
        Self {
            context,
            tenant,
            parent,
            number,
            name: format!("{JOB_FORK_PREFIX}{number}"),
            random_index,
            fork_node_index: OnceLock::new(),
            statistics,
        }
    }

    /// Runs the job and records its outcome.
    pub async fn run_job(
        &self,
        arrival: Instant,
        permit: OwnedSemaphorePermit,
        mut random: Random,
    ) {
        let active_result = self.run_active_steps(arrival, &mut random).await;
        drop(permit);
        self.statistics.lock().record_active_end();
        let result = match active_result {
            Ok(fork) => self.run_final_steps(fork, &mut random).await,
            Err(error) => Err(error),
        };
        self.statistics.lock().record_outcome(result.map_err(|error| {
            error.add_context(format_args!(
                "{} of {}/{}",
                self.name, self.tenant.name, self.parent.name
            ))
        }));
    }

    /// The parent's read and commit run beside the job: one races the fork, and the other follows it.
    async fn run_active_steps(
        &self,
        arrival: Instant,
        random: &mut Random,
    ) -> Result<Fork<'a>, JobError> {
        let commit_races_fork = random.random();
        let read_key = self.tenant.data.choose_row(random);
        let written_key = self.tenant.data.choose_row(random);
        let access_parent = async |is_commit| match is_commit {
            true => self.commit_to_parent(written_key).await,
            false => self.read_parent(read_key).await,
        };
        let (fork_sender, fork_receiver) = oneshot::channel();
        let first_access = async {
            match self.context.accesses_parent_after_fork && fork_receiver.await.is_err() {
                true => Ok(()),
                false => access_parent(commit_races_fork).await,
            }
        };
        let (fork, parent_result) =
            tokio::join!(self.create_fork(arrival, fork_sender), first_access);
        let mut fork = JobError::join_results(fork, parent_result)?;
        let (result, parent_result) =
            tokio::join!(self.use_fork(&mut fork, random), access_parent(!commit_races_fork));
        JobError::join_results(result, parent_result).map(|()| fork)
    }

    async fn commit_to_parent(&self, key: RowKey) -> Result<(), JobError> {
        let update = Query::Update(key, self.get_version(0));
        let send_commit = async {
            let answer = self.send_to_parent(Step::Commit, update).await?;
            update.check_affected_row_count(&answer.results[0]).map_err(JobError::WrongAnswer)?;
            answer.get_position()
        };
        self.parent.track_commit(key, self.get_version(0), send_commit).await.map(drop)
    }

    async fn read_parent(&self, key: RowKey) -> Result<(), JobError> {
        let (min_position, _) = self.parent.get_last_commit();
        let answer = self.send_to_parent(Step::Read, Query::Point(key)).await?;
        let mut model = self.open_model(answer.get_position()?, min_position).await?;
        check_answer(&mut model, &[Query::Point(key)], &answer)
    }

    async fn send_to_parent(&self, step: Step, query: Query) -> Result<Answer, JobError> {
        let node_index = self.choose_node(self.random_index / 2, None);
        let branch = BranchRef { tenant: &self.tenant.name, name: &self.parent.name, node_index };
        self.send_queries(branch, step, &[query], None).await
    }

    async fn open_model(
        &self,
        position: Position,
        min_position: Position,
    ) -> Result<BranchModel<'a>, JobError> {
        if position.earliest < min_position.latest {
            return Err(JobError::WrongAnswer(format!(
                "position={position} precedes the acknowledged commit at position={min_position}"
            )));
        }
        Ok(BranchModel::open(self.tenant, self.parent, position).await)
    }

    /// Forks, notifies `fork_sender`, and reads the row of the last commit that the parent acknowledged.
    async fn create_fork(
        &self,
        arrival: Instant,
        fork_sender: oneshot::Sender<()>,
    ) -> Result<Fork<'a>, JobError> {
        let (min_position, key) = self.parent.get_last_commit();
        let ttl = Duration::from_secs((TTL_SECONDS * self.context.lifetime_scale).ceil() as u64);
        let start = Instant::now();
        self.statistics.lock().record_latency(Step::Dispatch, start - arrival);
        let request = self.context.target.backend.fork_branch(
            self.get_branch(),
            &self.parent.name,
            Some(ttl),
        );
        let ForkAnswer { position, node_index } =
            self.measure_request(Step::Fork, request, |_| None).await?;
        self.fork_node_index.set(node_index).expect("a job forks once");
        let _ = fork_sender.send(());
        let queries = [Query::Point(key)];
        let answer = self.send_queries(self.get_branch(), Step::Read, &queries, None).await?;
        self.statistics.lock().record_latency(Step::FirstRow, arrival.elapsed());
        let mut model = self.open_model(position, min_position).await?;
        check_answer(&mut model, &queries, &answer)?;
        Ok(Fork { model, migration: None, start_time: start, earliest_expiry: start + ttl })
    }

    async fn use_fork(&self, fork: &mut Fork<'a>, random: &mut Random) -> Result<(), JobError> {
        let data = &self.tenant.data;
        if random.random_bool(MIGRATION_PROBABILITY) {
            let migration = self.choose_migration(random);
            let queries = [
                Query::Begin,
                Query::CreateTable(migration),
                Query::CreateIndex(migration),
                Query::AddColumn(migration),
                Query::Backfill(migration),
                Query::Commit,
            ];
            self.run_queries(fork, Step::Migration, &queries, None).await?;
            fork.migration = Some(migration);
        }
        for round in 0..COMMIT_COUNT {
            let reads = [
                Query::Point(self.choose_written_row(fork, round, random)),
                Query::Point(data.choose_row(random)),
                Query::Range(data.choose_row(random)),
                Query::Join(data.choose_row(random)),
            ];
            for read in reads {
                self.run_queries(fork, Step::Read, &[read], None).await?;
            }
            let (key, version) = (data.choose_row(random), self.get_version(1 + round));
            let write = match round {
                0 | 3 => Query::Update(key, version),
                // Siblings insert the same key, so a leak between them violates a constraint.
                1 => Query::Insert(
                    RowKey { id: data.get_row_count(key.table_index), ..key },
                    version,
                ),
                2 => {
                    let keys = [key, data.choose_row(random)];
                    self.run_transaction(fork, keys, [version, self.get_version(7)]).await?;
                    continue;
                }
                _ => Query::Delete(key),
            };
            self.run_queries(fork, Step::Commit, &[write], None).await?;
        }
        Ok(())
    }

    /// Chooses a row that an ancestor, a descendant of the parent, the parent or the job has written.
    fn choose_written_row(&self, fork: &Fork, round: usize, random: &mut Random) -> RowKey {
        let parents = match round {
            0 | 2 => &self.tenant.parents[..=self.parent.level],
            1 => return fork.model.own_writes[0].0,
            3 => &self.tenant.parents[..],
            _ => return self.parent.get_last_commit().1,
        };
        let level_rows = &parents.choose(random).expect("the range has level 0").level_rows;
        *level_rows.choose(random).expect("every level has rows")
    }

    fn choose_migration(&self, random: &mut Random) -> Migration {
        let data = &self.tenant.data;
        let mut key = data.choose_row(random);
        if data.get_row_count(key.table_index) < BACKFILL_ROW_COUNT {
            key.table_index = 0;
        }
        key.id = key.id.min(data.get_row_count(key.table_index) - BACKFILL_ROW_COUNT);
        Migration { number: self.number, first_backfilled_row: key }
    }

    /// Sends the requests that a stock client sends: `BEGIN` with the first statement, then each other
    /// statement, then `COMMIT`.
    async fn run_transaction(
        &self,
        fork: &mut Fork<'a>,
        keys: [RowKey; 2],
        versions: [Version; 2],
    ) -> Result<(), JobError> {
        let mut session = Session::default();
        let requests: [&[Query]; 3] = [
            &[Query::Begin, Query::Update(keys[0], versions[0])],
            &[Query::Point(keys[0])],
            &[Query::Update(keys[1], versions[1])],
        ];
        for queries in requests {
            self.run_queries(fork, Step::TransactionStatement, queries, Some(&mut session)).await?;
        }
        session.is_ending = true;
        self.run_queries(fork, Step::Commit, &[Query::Commit], Some(&mut session)).await
    }

    async fn run_final_steps(
        &self,
        mut fork: Fork<'a>,
        random: &mut Random,
    ) -> Result<(), JobError> {
        let JobContext { target: Target { backend, .. }, early_end, lifetime_scale, .. } =
            self.context;
        let lifetimes = LogNormal::new(MEDIAN_LIFETIME_SECONDS.ln(), LIFETIME_SIGMA)
            .expect("LIFETIME_SIGMA is positive");
        let lifetime_seconds = lifetimes.sample(random).min(MAX_LIFETIME_SECONDS) * lifetime_scale;
        let end_time = fork.start_time + Duration::from_secs_f64(lifetime_seconds);
        early_end.run_until_cancelled(time::sleep_until(end_time)).await;

        let permit = self.context.active_jobs.acquire().await.expect("it is never closed");
        match self.read_own_writes(&mut fork).await {
            Err(JobError::BranchNotFound(message)) if Instant::now() < fork.earliest_expiry => {
                return Err(JobError::WrongAnswer(format!("gone before its TTL: {message}")));
            }
            result => result?,
        }
        if random.random_bool(ABANDON_PROBABILITY) {
            drop(permit);
            let expiry = self.wait_for_expiry(fork.earliest_expiry);
            return early_end.run_until_cancelled(expiry).await.unwrap_or(Ok(()));
        }
        self.measure_request(Step::Delete, backend.delete_branch(self.get_branch()), |_| None)
            .await?;
        if random.random_bool(DELETION_CHECK_PROBABILITY) {
            if self.is_fork_readable().await? {
                return Err(JobError::WrongAnswer(
                    "the fork is readable after its deletion".into(),
                ));
            }
            self.statistics.lock().checked_deletion_count += 1;
        }
        Ok(())
    }

    /// Also reads the row of the parent's newest commit, which by now usually follows the fork. Uses
    /// another query node, so that the writer's cache cannot supply the answer.
    async fn read_own_writes(&self, fork: &mut Fork<'a>) -> Result<(), JobError> {
        let mut queries = vec![Query::Begin, Query::Point(self.parent.get_last_commit().1)];
        queries.extend(fork.model.own_writes.iter().map(|&(key, _)| Query::Point(key)));
        queries.extend(fork.migration.map(Query::ReadMigration));
        queries.push(Query::Commit);
        let mut branch = self.get_branch();
        branch.node_index = self.choose_node(self.random_index / 4, Some(branch.node_index));
        self.context.target.backend.close_connections(branch);
        let answer = self.send_queries(branch, Step::FinalRead, &queries, None).await?;
        self.context.target.backend.close_connections(branch);
        check_answer(&mut fork.model, &queries, &answer)
    }

    async fn wait_for_expiry(&self, earliest_expiry: Instant) -> Result<(), JobError> {
        time::sleep_until(earliest_expiry).await;
        loop {
            time::sleep(EXPIRY_POLL_INTERVAL).await;
            let delay = earliest_expiry.elapsed();
            if !self.is_fork_readable().await? {
                self.statistics.lock().checked_expiry_count += 1;
                return Ok(());
            }
            if delay > EXPIRY_TIMEOUT {
                return Err(JobError::WrongAnswer(format!("readable {delay:?} after its TTL")));
            }
        }
    }

    async fn is_fork_readable(&self) -> Result<bool, JobError> {
        let statement = Query::Point(self.parent.level_rows[0]).build_statement(&self.tenant.data);
        let request = self.context.target.backend.execute_statements(
            self.get_branch(),
            vec![statement],
            None,
        );
        let result = apply_timeout(self.context.request_timeout, request).await;
        self.context.target.backend.close_connections(self.get_branch());
        match result {
            Err(JobError::BranchNotFound(_)) => Ok(false),
            result => result.map(|_| true),
        }
    }

    async fn run_queries(
        &self,
        fork: &mut Fork<'a>,
        step: Step,
        queries: &[Query],
        session: Option<&mut Session>,
    ) -> Result<(), JobError> {
        let answer = self.send_queries(self.get_branch(), step, queries, session).await?;
        check_answer(&mut fork.model, queries, &answer)
    }

    /// Returns an answer with one result for each query.
    async fn send_queries(
        &self,
        branch: BranchRef<'_>,
        step: Step,
        queries: &[Query],
        session: Option<&mut Session>,
    ) -> Result<Answer, JobError> {
        let statements = queries.iter().map(|query| query.build_statement(&self.tenant.data));
        let request =
            self.context.target.backend.execute_statements(branch, statements.collect(), session);
        let answer = self.measure_request(step, request, |answer| answer.connect_duration).await?;
        match answer.results.len() {
            count if count == queries.len() => Ok(answer),
            count => Err(JobError::WrongAnswer(format!("{queries:?} returned {count} results"))),
        }
    }

    async fn measure_request<T>(
        &self,
        step: Step,
        request: impl Future<Output = Result<T, JobError>>,
        get_connect_duration: fn(&T) -> Option<Duration>,
    ) -> Result<T, JobError> {
        let start = Instant::now();
        let result = apply_timeout(self.context.request_timeout, request).await;
        let mut duration = start.elapsed();
        if let Some(connect_duration) = result.as_ref().ok().and_then(get_connect_duration) {
            self.statistics.lock().record_latency(Step::Connect, connect_duration);
            duration -= connect_duration;
        }
        let step =
            if matches!(result, Err(JobError::Overloaded(_))) { Step::Refusal } else { step };
        self.statistics.lock().record_latency(step, duration);
        result.map_err(|error| error.add_context(format_args!("{step:?}")))
    }

    fn choose_node(&self, random_index: usize, excluded_index: Option<usize>) -> usize {
        self.context.target.router.choose_node(&self.tenant.name, random_index, excluded_index)
    }

    fn get_branch(&self) -> BranchRef<'_> {
        let node_index = self.fork_node_index.get().copied();
        let node_index = node_index.unwrap_or_else(|| self.choose_node(self.random_index, None));
        BranchRef { tenant: &self.tenant.name, name: &self.name, node_index }
    }

    fn get_version(&self, write_index: usize) -> Version {
        FIRST_JOB_VERSION + self.number as Version * VERSIONS_PER_JOB + write_index as Version
    }
}

struct Fork<'a> {
    model: BranchModel<'a>,
    migration: Option<Migration>,
    /// Precedes the fork request. The lifetime counts from it, like the TTL.
    start_time: Instant,
    earliest_expiry: Instant,
}

fn check_answer(
    model: &mut BranchModel,
    queries: &[Query],
    answer: &Answer,
) -> Result<(), JobError> {
    let mut pairs = queries.iter().zip(&answer.results);
    pairs.try_for_each(|(query, result)| query.check_result(model, result)).map_err(|message| {
        JobError::WrongAnswer(format!("on the parent as of position={}: {message}", model.position))
    })
}
