//! Sends the HTTP requests of one operation, and collects what they return.

use std::{hash::BuildHasher, time::Duration};

use pagefork_sdk::{
    ApiClient, ApiError, Batch, CreateBranchRequest, Engine, Result, SqlStream, Statement,
    StatementResult, StreamRequest, StreamResponse,
};
use rustc_hash::FxBuildHasher;

use crate::{
    database::{create_append_statement, create_snapshot_statement, parse_snapshot},
    history::{OperationError, Reply, Request, TransactionMode},
    idle_sessions::IdleSessions,
    tenant::{Tenant, format_branch_name},
};

const MAX_IDEMPOTENT_ATTEMPTS: usize = 4;

pub struct OperationClient<'a> {
    pub tenants: &'a [Tenant],
    pub tenant: &'a Tenant,
    pub id: u64,
    pub branch_name: String,
    pub idle_sessions: &'a IdleSessions,
    pub url_index: usize,
    pub known_length: u64,
    pub reply: Reply,
}

impl<'a> OperationClient<'a> {
    pub async fn execute_request(mut self, request: Request) -> Reply {
        let is_rest_call = matches!(
            request,
            Request::ReadPage { .. } | Request::Fork { .. } | Request::Delete { .. }
        );
        let result = if self.tenant.engine == Engine::Postgres && !is_rest_call {
            self.send_postgres_requests(request).await
        } else {
            self.send_requests(request).await.map_err(OperationError::from)
        };
        if let Err(error) = result {
            self.reply.error = Some(error);
        }
        self.reply
    }

    async fn send_requests(&mut self, request: Request) -> Result<()> {
        let (client, tenant) = (self.get_client(0), self.tenant.name.as_str());
        let branch = &self.branch_name.clone();
        let mut stream = client.open_stream(tenant, branch);
        match request {
            Request::Append { mode, first_counter, counter_count } => {
                let marker = &self.tenant.marker;
                let append = create_append_statement(self.id, first_counter, counter_count, marker);
                match mode {
                    TransactionMode::Autocommit => {
                        self.reply.lsn = stream.execute_and_close(append).await?.lsn;
                    }
                    TransactionMode::Batch => self.append_in_batch(stream, append).await?,
                    TransactionMode::Immediate => {
                        self.append_interactively(stream, "BEGIN IMMEDIATE", append).await;
                    }
                    TransactionMode::Deferred => {
                        self.append_interactively(stream, "BEGIN DEFERRED", append).await;
                    }
                }
            }
            Request::Read { lsn } => {
                let stream = lsn.map_or(stream, |lsn| client.open_stream_at(tenant, branch, lsn));
                self.read_snapshot(stream).await?;
            }
            Request::ReadWithForeignToken => {
                stream.set_client(self.get_foreign_client());
                self.read_snapshot(stream).await?;
            }
            Request::RepeatRead { delay_ms } => {
                self.begin_and_read(&mut stream, "BEGIN").await?;
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                stream.set_client(self.get_client(1));
                let result = stream.execute_and_close(self.create_snapshot_statement()).await?;
                self.record_snapshot(&result)?;
            }
            Request::ReadPage { page_number, lsn } => {
                let page = client.read_page(tenant, branch, page_number, Some(lsn)).await?;
                self.reply.page_hash = Some(FxBuildHasher.hash_one(&page));
                let text = String::from_utf8_lossy(&page);
                let markers = self.tenants.iter().map(|tenant| &tenant.marker);
                self.reply.markers =
                    markers.filter(|&marker| text.contains(marker)).cloned().collect();
            }
            Request::Fork { child, lsn } => {
                let request = CreateBranchRequest::new(format_branch_name(child), branch);
                let request = &CreateBranchRequest { lsn, ..request };
                let fork =
                    |client: ApiClient| async move { client.create_branch(tenant, request).await };
                self.reply.lsn = Some(self.send_idempotently(fork).await?.fork_lsn);
            }
            Request::Delete { purge } => {
                let delete = |client: ApiClient| async move {
                    client.delete_branch(tenant, branch, purge).await
                };
                self.send_idempotently(delete).await?;
            }
            Request::CheckIntegrity => {
                let rows = stream.execute_and_close("PRAGMA integrity_check").await?.rows;
                let lines: Vec<_> =
                    rows.iter().flatten().filter_map(|line| line.as_text()).collect();
                self.reply.integrity_result = Some(lines.join("\n"));
            }
        }
        Ok(())
    }

    async fn read_snapshot(&mut self, mut stream: SqlStream) -> Result<()> {
        let result = stream.execute_and_close(self.create_snapshot_statement()).await?;
        self.reply.lsn = result.lsn;
        self.record_snapshot(&result)
    }

    async fn append_in_batch(&mut self, mut stream: SqlStream, append: Statement) -> Result<()> {
        let statements =
            ["BEGIN IMMEDIATE".into(), self.create_snapshot_statement(), append, "COMMIT".into()];
        let batch = StreamRequest::Batch { batch: Batch::from_statements(statements) };
        let mut response = stream.send_pipeline(&[batch, StreamRequest::Close]).await?;
        let StreamResponse::Batch(steps) = response.results.swap_remove(0)? else {
            unreachable!("a response is decoded according to its request")
        };
        if let Some(Some(Ok(result))) = steps.get(1) {
            self.record_snapshot(result)?;
        }
        steps.into_iter().flatten().try_for_each(|step| step.map(drop))?;
        self.reply.lsn = response.lsn;
        Ok(())
    }

    async fn append_interactively(
        &mut self,
        mut stream: SqlStream,
        begin: &str,
        append: Statement,
    ) {
        let mut is_commit_sent = false;
        let transaction = async {
            self.begin_and_read(&mut stream, begin).await?;
            stream.set_client(self.get_client(1));
            stream.execute(append).await?;
            stream.set_client(self.get_client(2));
            is_commit_sent = true;
            self.reply.lsn = stream.execute_and_close("COMMIT").await?.lsn;
            Ok::<_, ApiError>(())
        };
        if let Err(error) = transaction.await {
            let may_be_applied = is_commit_sent && error.may_be_applied();
            self.reply.error = Some(OperationError { may_be_applied, ..error.into() });
            // Releases the write lock early. If this fails, the idle timeout releases it.
            stream.set_client(self.get_client(0));
            let _ = stream.close().await;
        }
    }

    async fn begin_and_read(&mut self, stream: &mut SqlStream, begin: &str) -> Result<()> {
        let results =
            stream.execute_batch([begin.into(), self.create_snapshot_statement()]).await?;
        self.record_snapshot(results.last().unwrap_or(&StatementResult::default()))
    }

    /// Repeats a request with an unknown outcome through the next query node.
    async fn send_idempotently<T, F: Future<Output = Result<T>>>(
        &self,
        send: impl Fn(ApiClient) -> F,
    ) -> Result<T> {
        let mut unknown_outcome = None;
        for attempt_index in 0..MAX_IDEMPOTENT_ATTEMPTS {
            let client =
                self.get_client(attempt_index).with_idempotency_key(&self.id.to_string())?;
            match send(client).await {
                Err(error) if error.may_be_applied() => unknown_outcome = Some(error),
                // This says nothing about the earlier attempt.
                Err(error) if unknown_outcome.is_some() && is_transient(&error) => {}
                result => return result,
            }
        }
        Err(unknown_outcome.expect("the first attempt had an unknown outcome"))
    }

    /// Returns a client with the token of another tenant.
    pub fn get_foreign_client(&self) -> &'a ApiClient {
        &self.tenants[(self.tenant.index + 1) % self.tenants.len()].clients[self.url_index]
    }

    pub fn get_client(&self, step_index: usize) -> &'a ApiClient {
        &self.tenant.clients[(self.url_index + step_index) % self.tenant.clients.len()]
    }

    fn create_snapshot_statement(&self) -> Statement {
        create_snapshot_statement(self.known_length)
    }

    pub fn record_snapshot(&mut self, result: &StatementResult) -> Result<()> {
        let (snapshot, markers) = parse_snapshot(result)?;
        self.reply.snapshots.push(snapshot);
        self.reply.markers.extend(markers);
        Ok(())
    }
}

fn is_transient(error: &ApiError) -> bool {
    matches!(error.get_status(), None | Some(429 | 503 | 507))
}
