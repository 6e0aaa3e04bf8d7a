//! Runs a request within its tenant's share of the CPU, and stops it when its token becomes invalid.

use std::pin::Pin;

use pagefork_auth::TokenLease;
use pagefork_protocol::quota::Rate;
use pagefork_scheduler::Priority;
use pagefork_sqlite::{Column, Interrupt, Row, RowVisitor, SqlResult};
use pagefork_types::{Result, error};
use tokio::time::{self, Duration, Instant};

use crate::{Service, Target};

const ROW_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the work that reaches no check of its interrupt, such as a compilation or a wait for pages.
const INTERRUPT_TIMEOUT: Duration = Duration::from_secs(30);

/// Stops `task`, which uses the session of `interrupt`, and keeps that session's temporary objects.
pub async fn interrupt_task(interrupt: &Interrupt, task: impl Future + Unpin) {
    interrupt.request_stop();
    // After the timeout the caller drops the task, which ends the session.
    let _ = time::timeout(INTERRUPT_TIMEOUT, task).await;
}

impl Target {
    /// Waits for the tenant's CPU quota, or fails with its name.
    pub async fn admit_request(&self) -> Result<()> {
        self.context.quota.admit_work(Rate::SqlCpuMicros, 0, Priority::High).await
    }

    /// Fails if `task` was stopped because of its token.
    pub async fn run_while_authorized<T>(&self, task: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            biased;
            output = task => Ok(output),
            cause = self.context.token.renew_until_invalid() => Err(error!(
                OutcomeUnknown,
                "the request was stopped, and its earlier statements may have committed: {}",
                cause.message
            )),
        }
    }
}

impl Service {
    /// Fails if `task` was stopped because of its token. The caller boxes it, so that no future around it copies it.
    pub fn supervise_task<F: Future<Output: Send> + Send + 'static>(
        &self,
        target: &Target,
        request_bytes: usize,
        task: Pin<Box<F>>,
    ) -> impl Future<Output = Result<F::Output>> {
        let task = self.engine.run_request(
            target.branch.tenant_id,
            &target.context.quota,
            request_bytes,
            task,
        );
        target.run_while_authorized(task)
    }
}

/// Passes a statement's rows on only while its token is confirmed.
pub struct AuthorizedVisitor<'a, V> {
    token: &'a TokenLease,
    visitor: &'a mut V,
    /// Initially the start of the statement, whose session validates the token.
    checked_time: Instant,
}

impl<'a, V> AuthorizedVisitor<'a, V> {
    pub fn new(token: &'a TokenLease, visitor: &'a mut V) -> Self {
        Self { token, visitor, checked_time: Instant::now() }
    }
}

impl<V: RowVisitor> RowVisitor for AuthorizedVisitor<'_, V> {
    fn reserve_columns(&mut self, columns: &[Column]) -> SqlResult<()> {
        self.visitor.reserve_columns(columns)
    }

    fn visit_columns(&mut self, columns: &[Column]) {
        self.visitor.visit_columns(columns);
    }

    async fn visit_row(&mut self, row: Row<'_>) -> SqlResult<()> {
        if self.checked_time.elapsed() >= ROW_CHECK_INTERVAL {
            Box::pin(self.token.confirm_token()).await?;
            self.checked_time = Instant::now();
        }
        self.visitor.visit_row(row).await
    }

    fn can_discard_result(&self) -> bool {
        self.visitor.can_discard_result()
    }

    fn discard_result(&mut self) {
        self.visitor.discard_result();
    }
}
