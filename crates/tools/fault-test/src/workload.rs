//! Chooses operations at random, runs them and records them.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::Result;
use futures_util::future::try_join_all;
use rand::{
    RngExt,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom},
};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::{
    client::OperationClient,
    database::{COUNTER_COUNT, LARGE_COUNTER_COUNT},
    history::{Event, HistoryWriter, Operation, Reply, Request, TransactionMode},
    tenant::{Branch, Position, Tenant, format_branch_name},
};

/// Per tenant: none is deleted below this range, and none is forked above it.
const LIVE_BRANCH_COUNTS: Range<usize> = 6..12;
const MAX_OPERATION_DELAY: Duration = Duration::from_millis(40);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Slightly more than a new database has, so that some reads are past its end.
const PAGE_COUNT: u64 = 560;

pub struct Workload {
    pub tenants: Vec<Tenant>,
    pub history: HistoryWriter,
    pub operation_count: AtomicU64,
    pub commit_count: AtomicU64,
    pub error_count: AtomicU64,
}

/// Where an operation is sent.
#[derive(Clone, Copy)]
struct Target<'a> {
    tenant: &'a Tenant,
    branch: &'a Branch,
    url_index: usize,
}

impl Workload {
    pub fn new(tenants: Vec<Tenant>, history: HistoryWriter) -> Self {
        let [operation_count, commit_count, error_count] = Default::default();
        Self { tenants, history, operation_count, commit_count, error_count }
    }

    pub async fn run_client(
        self: Arc<Self>,
        mut random: StdRng,
        stop: CancellationToken,
    ) -> Result<()> {
        while !stop.is_cancelled() {
            self.run_random_operation(&mut random).await?;
            sleep(MAX_OPERATION_DELAY.mul_f64(random.random())).await;
        }
        Ok(())
    }

    /// Writes, forks and reads every branch, and retries each operation until `deadline`. The checker
    /// reports those that never succeeded.
    pub async fn run_final_operations(&self, deadline: Instant) -> Result<()> {
        let tenants = self.tenants.iter().map(|tenant| async move {
            let branches: Vec<_> = tenant.branches.lock().values().cloned().collect();
            for branch in &branches {
                let mode = TransactionMode::Batch;
                let append = Request::Append { mode, first_counter: 1, counter_count: 1 };
                let fork = || Request::Fork { child: tenant.allocate_branch_number(), lsn: None };
                let target = Target { tenant, branch, url_index: 0 };
                self.retry_operation(target, || append, deadline).await?;
                self.retry_operation(target, fork, deadline).await?;
                self.retry_operation(target, || Request::CheckIntegrity, deadline).await?;
                for url_index in 0..tenant.clients.len() {
                    let target = Target { url_index, ..target };
                    self.retry_operation(target, || Request::Read { lsn: None }, deadline).await?;
                }
            }
            anyhow::Ok(())
        });
        try_join_all(tenants).await.map(drop)
    }

    async fn retry_operation(
        &self,
        target: Target<'_>,
        create_request: impl Fn() -> Request,
        deadline: Instant,
    ) -> Result<()> {
        while Instant::now() < deadline
            && self.run_at_head(target, create_request()).await?.error.is_some()
        {
            sleep(RETRY_INTERVAL).await;
        }
        Ok(())
    }

    async fn run_random_operation(&self, random: &mut StdRng) -> Result<()> {
        let tenant = self.tenants.choose(random).expect("there are tenants");
        let branch = &*tenant.choose_branch(random);
        let target =
            Target { tenant, branch, url_index: random.random_range(0..tenant.clients.len()) };
        let request = match (random.random_range(0..100), branch.choose_position(random)) {
            (0..5, position) => {
                let position = position.filter(|_| random.random_bool(0.4));
                return self.fork_branch(target, position).await;
            }
            (5..10, _) => return self.delete_branch(target, random).await,
            (10..20, Some(position)) => return self.read_position(target, position).await,
            (20, _) => Request::CheckIntegrity,
            (21, _) => Request::ReadWithForeignToken,
            (22, _) => Request::RepeatRead { delay_ms: 1 << random.random_range(0..=12) },
            (23..50, _) => Request::Read { lsn: None },
            _ => choose_append(random),
        };
        let known_length = branch.get_known_length();
        if let Some(lsn) = self.run_at_head(target, request).await?.lsn {
            let position = Position { lsn, known_length };
            if branch.save_position(position) {
                self.read_position(target, position).await?;
            }
        }
        Ok(())
    }

    /// The page numbers depend on the LSN alone, so that later reads of this position repeat them.
    async fn read_position(&self, target: Target<'_>, position: Position) -> Result<()> {
        let Position { lsn, known_length } = position;
        for page_number in [0, lsn % 4 + 1, lsn * 7919 % PAGE_COUNT] {
            let request = Request::ReadPage { page_number: page_number as u32, lsn };
            self.run_operation(target, request, known_length).await?;
        }
        self.run_operation(target, Request::Read { lsn: Some(lsn) }, known_length).await.map(drop)
    }

    async fn fork_branch(&self, target: Target<'_>, position: Option<Position>) -> Result<()> {
        let Target { tenant, branch: parent, url_index } = target;
        if tenant.branches.lock().len() >= LIVE_BRANCH_COUNTS.end {
            return Ok(());
        }
        let known_length = position.map_or(parent.get_known_length(), |fork| fork.known_length);
        let child = tenant.allocate_branch_number();
        let request = Request::Fork { child, lsn: position.map(|position| position.lsn) };
        let fork_lsn = self.run_at_head(target, request).await?.lsn;
        let branch = Branch::new(child, fork_lsn.map(|lsn| Position { lsn, known_length }));
        if fork_lsn.is_some() {
            tenant.branches.lock().insert(child, branch.clone());
        }
        // After a refusal, this shows whether the branch exists nevertheless.
        let url_index = (url_index + 1) % tenant.clients.len();
        let target = Target { tenant, branch: &branch, url_index };
        self.run_operation(target, Request::Read { lsn: None }, known_length).await.map(drop)
    }

    async fn delete_branch(&self, target: Target<'_>, random: &mut StdRng) -> Result<()> {
        let branch = {
            let mut branches = target.tenant.branches.lock();
            if branches.len() <= LIVE_BRANCH_COUNTS.start {
                return Ok(());
            }
            // `main` and the oldest fork stay for the whole run.
            let number = *branches.keys().skip(2).choose(random).expect("there are more branches");
            branches.remove(&number).expect("the number is a key")
        };
        let target = Target { branch: &branch, ..target };
        let reply = self.run_at_head(target, Request::Delete { purge: random.random() }).await?;
        if reply.error.is_some_and(|error| !error.may_be_applied) {
            target.tenant.branches.lock().insert(branch.number, branch.clone());
        }
        self.run_at_head(target, Request::Read { lsn: None }).await.map(drop)
    }

    async fn run_at_head(&self, target: Target<'_>, request: Request) -> Result<Reply> {
        self.run_operation(target, request, target.branch.get_known_length()).await
    }

    async fn run_operation(
        &self,
        Target { tenant, branch, url_index }: Target<'_>,
        request: Request,
        known_length: u64,
    ) -> Result<Reply> {
        let id = self.operation_count.fetch_add(1, Ordering::Relaxed) + 1;
        let client = OperationClient {
            tenants: &self.tenants,
            tenant,
            id,
            branch_name: format_branch_name(branch.number),
            idle_sessions: &branch.idle_sessions,
            url_index,
            known_length,
            reply: Reply::default(),
        };
        let start_us = self.history.get_time_us();
        let reply = client.execute_request(request).await;
        let end_us = self.history.get_time_us();
        self.history.write_event(&Event::Operation(Operation {
            id,
            tenant_index: tenant.index,
            branch: branch.number,
            url_index,
            start_us,
            end_us,
            request,
            reply: reply.clone(),
        }))?;
        for snapshot in &reply.snapshots {
            branch.known_length.fetch_max(snapshot.length, Ordering::Relaxed);
        }
        if reply.error.is_some() {
            self.error_count.fetch_add(1, Ordering::Relaxed);
        } else if matches!(request, Request::Append { .. }) {
            self.commit_count.fetch_add(1, Ordering::Relaxed);
        }
        Ok(reply)
    }
}

fn choose_append(random: &mut StdRng) -> Request {
    use TransactionMode::*;
    let mode = *[Autocommit, Batch, Immediate, Deferred].choose(random).expect("not empty");
    let counter_count =
        if random.random_bool(0.02) { LARGE_COUNTER_COUNT } else { random.random_range(0..=3) };
    let first_counter = random.random_range(1..=COUNTER_COUNT - counter_count);
    Request::Append { mode, first_counter, counter_count }
}
