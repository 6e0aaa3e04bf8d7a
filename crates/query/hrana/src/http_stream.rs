//! Streams over HTTP: resumes one from its baton, runs a pipeline or a cursor, and issues the next
//! baton.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
};
use pagefork_executor::reach_sql_thread;
use pagefork_protocol::{cluster::NodeState, tenant::Position};
use pagefork_sqlite::{Abort, ControlStatement, SqlError, SqlResult};
use pagefork_store_client::ConnectionPermit;
use pagefork_types::{ErrorCode, Result, error};
use serde::Deserialize;
use tokio::sync::oneshot;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::{
    Service, Target,
    baton::{Baton, StreamState},
    client_kind::CloseIntent,
    control_statements::{classify_single_statement, is_prerequisite},
    cursor::{ChunkReader, Cursor},
    forwarding,
    http_message::{HttpRequest, Reply},
    limits::{PINNED_STREAM_IDLE_TIMEOUT, TRANSACTION_IDLE_TIMEOUT},
    output::{JsonBuffer, Output},
    path::Endpoint,
    pinned_streams::{Lease, StreamLookup},
    request::{Batch, Operation, Request, SqlOperation, Text, parse_json},
    sql_store::{SqlSource, SqlStore},
    stream::{Checkpoint, Stream, create_repeated_commit_error},
    work_tracker::create_stopping_error,
};

/// Applies to a stream that is idle on this node.
const TOKEN_CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub struct HttpStream {
    stream: Stream,
    store: SqlStore,
    connection_permit: ConnectionPermit,
    /// Whether the session was terminated before its last baton, which therefore cannot recover it.
    is_ended: bool,
    transaction_token: Option<TaskTrackerToken>,
}

impl HttpStream {
    pub fn release_lock(&mut self) {
        self.stream.release_lock();
    }

    /// Returns whether no statement can succeed again. No other token can continue the stream.
    pub fn is_unusable(&self) -> bool {
        self.is_ended
            || self.stream.get_target().context.token.poll_invalidity(TOKEN_CHECK_INTERVAL)
    }
}

#[derive(Deserialize)]
#[serde(bound(deserialize = "'de: 'a"))]
struct PipelineBody<'a> {
    baton: Option<Text<'a>>,
    requests: Vec<Request<'a>>,
}

#[derive(Deserialize)]
#[serde(bound(deserialize = "'de: 'a"))]
struct CursorBody<'a> {
    baton: Option<Text<'a>>,
    batch: Batch<'a>,
}

/// A stream in use. It has a lease while a baton refers to this node.
struct ActiveStream {
    stream: Stream,
    store: SqlStore,
    connection_permit: ConnectionPermit,
    lease: Option<Lease<HttpStream>>,
    /// See [`Self::admit_transaction`].
    transaction_token: Option<TaskTrackerToken>,
}

pub async fn serve_request(service: &Arc<Service>, request: HttpRequest) -> SqlResult<Reply> {
    let (target, task_service) = (request.target.clone(), service.clone());
    let request_bytes = request.body.len();
    // An open transaction is only slowed, because it could commit after a refused `ROLLBACK TO`.
    if let Err(error) = target.admit_request().await
        && !may_continue_transaction(service, &request)
    {
        return Err(error.into());
    }
    // The body, the forwarding and the quota may have delayed the request since its authentication.
    target.context.token.check_key_and_expiry().await?;
    let task = Box::pin(async move {
        match request.endpoint {
            Endpoint::Pipeline => serve_pipeline(&task_service, &request).await,
            Endpoint::Cursor => Box::pin(serve_cursor(&task_service, request)).await,
        }
    });
    service.supervise_task(&target, request_bytes, task).await?
}

pub fn may_continue_transaction(service: &Service, request: &HttpRequest) -> bool {
    find_pinned_baton(service, request).is_some()
}

/// Of a body that is incomplete, or too long to parse outside its tenant's share of the CPU, reads only the first
/// field, which is the baton in the requests of the stock clients.
pub fn find_pinned_baton(service: &Service, request: &HttpRequest) -> Option<String> {
    const MAX_PARSED_BYTES: usize = 128 * 1024;

    #[derive(Deserialize)]
    struct BatonField {
        baton: String,
    }

    let prefix = &request.body[..request.body.len().min(MAX_PARSED_BYTES)];
    let parse_first_field = || {
        let json = [&b"{"[..], br#""baton""#, b":"]
            .into_iter()
            .try_fold(prefix, |json, token| json.trim_ascii_start().strip_prefix(token))?;
        String::deserialize(&mut serde_json::Deserializer::from_slice(json)).ok()
    };
    let baton = parse_first_field()
        .or_else(|| parse_json(prefix).ok().map(|BatonField { baton }| baton))
        .or_else(|| request.get_url_baton().map(str::to_owned))?;
    let decoded_baton = service.baton_cipher.decode_baton(&request.target, &baton);
    matches!(decoded_baton, Ok(Baton::Pinned { .. })).then_some(baton)
}

async fn serve_pipeline(service: &Service, request: &HttpRequest) -> SqlResult<Reply> {
    let PipelineBody { baton, requests } = parse_json(&request.body)?;
    let target = &request.target;
    let may_commit = |store: &_| requests.iter().any(|request| request.may_commit(store));
    let client = request.client_kind.get_behavior();
    let is_rollback = || client.repeats_baton_after_error && is_rollback_pipeline(&requests);
    let mut active = match resume_stream(service, request, baton, may_commit, is_rollback).await? {
        Ok(active) => active,
        Err(forwarded_reply) => return Ok(forwarded_reply),
    };
    let mut output = create_output(service, target);
    let (mut is_closed, mut has_skipped_close) = (false, false);
    active.stream.set_lacks_get_autocommit(client.lacks_get_autocommit);
    let close_intent = client.classify_close(request.session_url.is_some(), &requests);
    if matches!(close_intent, CloseIntent::KeepSession)
        || !requests.iter().any(|it| matches!(it.operation, Operation::Close))
    {
        active.admit_transaction(service)?;
    }
    let was_autocommit = active.stream.is_autocommit();
    output.json.write_raw(r#"{"results":["#);
    for (index, Request { operation, .. }) in requests.iter().enumerate() {
        output.json.write_separator();
        let start_length = output.get_length();
        output.json.write_raw(r#"{"type":"ok","response":"#);
        let result = match operation {
            _ if is_closed => Err(SqlError::Sql {
                code: "STREAM_CLOSED",
                message: "an earlier request of this pipeline closed the stream".into(),
            }),
            Operation::Sql(operation) => {
                let is_closing = async {
                    !client.has_single_stream && closes_before_statement(&requests[index + 1..])
                };
                active.stream.run_operation(operation, &active.store, &mut output, is_closing).await
            }
            Operation::StoreSql { sql_id, sql } => {
                output.json.write_raw(r#"{"type":"store_sql"}"#);
                let result = active.store.store_sql(service, target, *sql_id, sql.as_ref().into());
                if let Err(error @ SqlError::Store(_)) = &result
                    && is_prerequisite(sql.as_ref())
                {
                    active.stream.fail_prerequisite(error).await;
                }
                result
            }
            Operation::CloseSql { sql_id } => {
                output.json.write_raw(r#"{"type":"close_sql"}"#);
                active.store.remove_sql(*sql_id);
                Ok(())
            }
            Operation::Close => {
                output.json.write_raw(r#"{"type":"close"}"#);
                let result = active.stream.run_close(close_intent, was_autocommit).await;
                result.map(|has_ended| (is_closed, has_skipped_close) = (has_ended, !has_ended))
            }
            _ => Err(error!(InvalidArgument, "this request type requires a WebSocket").into()),
        };
        if let Err(error) = result {
            output.truncate_to(start_length);
            output.json.write_raw(r#"{"type":"error","error":"#);
            output.json.write_error(&error);
        }
        output.json.write_raw("}");
    }
    active.stream.check_admission()?;
    output.charge_errors()?;
    let lsn = active.stream.take_lsn();
    let baton = (!is_closed).then(|| active.suspend_stream(service, target));
    let base_url = request.session_url.as_ref().and_then(|url| match &baton {
        Some(baton) if has_skipped_close => Some(url.format_with_baton(baton)),
        // A baton in the client's URL is now obsolete.
        _ => url.baton.is_some().then(|| url.database_url.clone()),
    });
    output.json.write_raw("],");
    write_baton_fields(&mut output.json, baton.as_deref(), base_url.as_deref());
    Ok(Reply { status: 200, lsn, is_cursor: false, body: output.take_bytes(), remainder: None })
}

/// Returns whether `requests` execute or describe `ROLLBACK`, and no other statement.
fn is_rollback_pipeline(requests: &[Request<'_>]) -> bool {
    let sources = requests.iter().flat_map(|request| match &request.operation {
        Operation::Sql(SqlOperation::Describe(source)) => vec![source],
        operation => operation.list_sources(),
    });
    let statements = sources.map(|source| match source {
        SqlSource::Text(sql) => classify_single_statement(sql),
        SqlSource::Stored(_) => None,
    });
    statements.eq([Some(ControlStatement::Rollback)])
}

fn closes_before_statement(requests: &[Request<'_>]) -> bool {
    use SqlOperation::{Batch, Execute, Sequence};
    let is_close = |request: &Request<'_>| match request.operation {
        Operation::Close => Some(true),
        Operation::Sql(Execute(_) | Batch(_) | Sequence(_)) => Some(false),
        _ => None,
    };
    requests.iter().find_map(is_close).unwrap_or(false)
}

/// The baton precedes the entries. It is delayed until the first chunk is full, so that a batch
/// with a small result gets the same baton as a pipeline would.
async fn serve_cursor(service: &Arc<Service>, request: HttpRequest) -> SqlResult<Reply> {
    let CursorBody { baton, batch } = parse_json(&request.body)?;
    let may_commit = move |store: &_| batch.may_commit(store);
    let mut active = match resume_stream(service, &request, baton, may_commit, || false).await? {
        Ok(active) => active,
        Err(forwarded_reply) => return Ok(forwarded_reply),
    };
    active.admit_transaction(service)?;
    let client = request.client_kind.get_behavior();
    active.stream.set_lacks_get_autocommit(client.lacks_get_autocommit_after_cursor);
    let (cursor, reader) = Cursor::new(create_output(service, &request.target));
    let (baton_sender, baton_receiver) = oneshot::channel();
    // A task of its own, because the next request may need it to finish while nobody reads it.
    let (service, target) = (service.clone(), request.target.clone());
    let request_bytes = request.body.len();
    let task = Box::pin(run_cursor(service.clone(), request, active, cursor, baton_sender));
    tokio::spawn(async move { service.supervise_task(&target, request_bytes, task).await });
    let baton = baton_receiver
        .await
        .map_err(|_| error!(OutcomeUnknown, "the cursor stopped before its first entry"))??;
    let mut json = JsonBuffer::default();
    json.write_raw("{");
    write_baton_fields(&mut json, Some(&baton), None);
    json.write_raw("\n");
    Ok(Reply {
        status: 200,
        lsn: None,
        is_cursor: true,
        body: json.0.into(),
        remainder: Some(read_chunks(reader)),
    })
}

async fn run_cursor(
    service: Arc<Service>,
    HttpRequest { target, body, _permit, .. }: HttpRequest,
    mut active: ActiveStream,
    mut cursor: Cursor,
    baton_sender: oneshot::Sender<Result<String>>,
) {
    let CursorBody { batch, .. } = parse_json(&body).expect("the body was parsed before");
    let mut baton_sender = Some(baton_sender);
    let ActiveStream { stream, store, lease, .. } = &mut active;
    let mut send_early_baton = |checkpoint| {
        let baton = issue_baton(&service, &target, checkpoint, store, lease);
        let _ = baton_sender.take().expect("streaming begins once").send(Ok(baton));
        lease.as_ref().map(Lease::subscribe_to_next_request).unwrap_or_default()
    };
    if !cursor.run_batch(stream, store, &batch, false, &mut send_early_baton).await {
        return;
    }
    match baton_sender {
        None => active.return_stream(false),
        Some(sender) if sender.is_closed() => {}
        Some(sender) => {
            let admission = active.stream.check_admission();
            let _ = sender.send(admission.map(|()| active.suspend_stream(&service, &target)));
        }
    }
    cursor.send_last_chunk();
}

fn read_chunks(reader: ChunkReader) -> BoxStream<'static, Result<Bytes>> {
    let read_next_chunk = |reader: Option<ChunkReader>| async {
        let Some(mut reader) = reader else { return Ok(None) };
        let chunk = reader.read_chunk().await?;
        Ok(Some((chunk.bytes, (!chunk.is_last).then_some(reader))))
    };
    stream::try_unfold(Some(reader), read_next_chunk).boxed()
}

fn create_output(service: &Service, target: &Target) -> Output {
    Output::new(service.memory_limiter.create_empty_permit(target.branch.tenant_id))
}

fn write_baton_fields(json: &mut JsonBuffer, baton: Option<&str>, base_url: Option<&str>) {
    json.write_raw(r#""baton":"#);
    json.write_json(&baton);
    json.write_raw(r#","base_url":"#);
    json.write_json(&base_url);
    json.write_raw("}");
}

fn is_refusal_of_stopping_node(reply: &Reply) -> bool {
    reply.status != 200 && reply.body == Reply::from(SqlError::from(create_stopping_error())).body
}

/// Returns the stream, or the reply of the node that holds it. `may_commit` and `is_rollback` describe
/// the request.
async fn resume_stream(
    service: &Service,
    request: &HttpRequest,
    baton: Option<Text<'_>>,
    may_commit: impl FnOnce(&SqlStore) -> bool,
    is_rollback: impl Fn() -> bool,
) -> SqlResult<Result<ActiveStream, Reply>> {
    let target = &request.target;
    let baton = baton.as_ref().map(|Text(text)| &**text).or(request.get_url_baton());
    let baton = baton.map(|text| service.baton_cipher.decode_baton(target, text));
    let baton = baton.transpose()?;
    if !matches!(baton, Some(Baton::Pinned { .. }))
        && !request.is_forwarded
        && target.position == Position::Head
        && let Some(address) = service.engine.find_pinned_owner(&target.branch).await
    {
        match Box::pin(forwarding::forward_request(service, address, request)).await {
            // The request was not sent. This node can still read, and explains why it cannot write.
            Err(error) if error.code == ErrorCode::Unavailable => {}
            // This node runs the request, and takes the branch over for a write.
            Ok(reply) if is_refusal_of_stopping_node(&reply) => {}
            reply => return Ok(Err(reply?)),
        }
    }
    let mut is_outcome_known = true;
    let state = match baton {
        None => StreamState::default(),
        Some(Baton::Portable(state)) => state,
        Some(Baton::OutcomeUnknown(state)) => {
            is_outcome_known = false;
            state
        }
        Some(Baton::Pinned { node_address, ticket, recovery_state }) => {
            // The stream may have a connection and long SQL texts.
            reach_sql_thread().await;
            if node_address != service.address {
                match Box::pin(forwarding::forward_request(service, node_address.clone(), request))
                    .await
                {
                    // The request was not sent, and the client will never commit the transaction.
                    Err(error)
                        if error.code == ErrorCode::Unavailable
                            && (recovery_state.is_some()
                                || is_node_lost(service, &node_address)) =>
                    {
                        is_outcome_known = false
                    }
                    reply => return Ok(Err(reply?)),
                }
            } else {
                match service.pinned_streams.take_stream(ticket, &is_rollback).await? {
                    StreamLookup::Found(
                        HttpStream {
                            mut stream, store, connection_permit, transaction_token, ..
                        },
                        lease,
                    ) => {
                        stream.abort_if_terminated().await;
                        if may_commit(&store) {
                            lease.record_possible_commit();
                            stream.record_possible_commit();
                        }
                        let lease = Some(lease);
                        return Ok(Ok(ActiveStream {
                            stream,
                            store,
                            connection_permit,
                            lease,
                            transaction_token,
                        }));
                    }
                    StreamLookup::Expired => {}
                    StreamLookup::Unknown => is_outcome_known = false,
                    // After a lost response, the Rust and Python clients have no other baton.
                    StreamLookup::Reused(_) if is_rollback() => is_outcome_known = false,
                    StreamLookup::Reused(error) => return Err(error),
                }
            }
            match recover_lost_stream(recovery_state) {
                Ok(state) => state,
                Err(error) => {
                    let may_repeat_commit = !is_outcome_known && may_commit(&SqlStore::default());
                    return Err(if may_repeat_commit {
                        create_repeated_commit_error()
                    } else {
                        error
                    });
                }
            }
        }
    };
    let connection_permit = target.context.quota.acquire_connection().await?;
    let mut store = SqlStore::default();
    for (sql_id, sql) in state.stored_sql {
        store.store_sql(service, target, sql_id, sql)?;
    }
    let is_aborted = state.abort_reason.is_some();
    let abort =
        state.abort_reason.map(|reason| Abort { reason, is_outcome_unknown: !is_outcome_known });
    let mut stream = Stream::open(service, target, state.session, abort)?;
    if is_aborted
        && (request.client_kind.get_behavior().repeats_baton_after_error || may_commit(&store))
    {
        stream.record_possible_commit();
    }
    if !is_aborted {
        stream.require_admission();
    }
    Ok(Ok(ActiveStream { stream, store, connection_permit, lease: None, transaction_token: None }))
}

/// Returns whether the node at `address` was removed, or is no longer expected to return.
fn is_node_lost(service: &Service, address: &str) -> bool {
    (service.cluster.get_map().nodes.iter())
        .all(|node| node.descriptor.address != address || node.state == NodeState::Lost)
}

fn recover_lost_stream(recovery_state: Option<StreamState>) -> SqlResult<StreamState> {
    let state = recovery_state.ok_or_else(|| SqlError::Sql {
        code: "STREAM_EXPIRED",
        message: format!(
            "the stream no longer exists, nor do its temporary objects, stored SQL and open \
             transaction: it was closed, evicted or terminated, its query node failed, or it was idle for \
             {PINNED_STREAM_IDLE_TIMEOUT:?} ({TRANSACTION_IDLE_TIMEOUT:?} in a transaction)"
        ),
    })?;
    let abort_reason = format!(
        "it was idle for {TRANSACTION_IDLE_TIMEOUT:?}, a request was refused for lack of memory, or its query node failed"
    );
    Ok(StreamState { abort_reason: Some(abort_reason), ..state })
}

/// Leaves a lease in `lease` exactly if the baton refers to this node.
fn issue_baton(
    service: &Service,
    target: &Target,
    checkpoint: Checkpoint,
    store: &SqlStore,
    lease: &mut Option<Lease<HttpStream>>,
) -> String {
    let Checkpoint { state, is_in_transaction, abort } = checkpoint;
    let is_outcome_unknown = abort.as_ref().is_some_and(|abort| abort.is_outcome_unknown);
    let abort_reason = abort.map(|abort| abort.reason);
    let state = state.and_then(|session| {
        Some(StreamState { session, stored_sql: store.export_texts()?, abort_reason })
    });
    let baton = match state {
        Some(state) if !is_in_transaction => {
            *lease = None;
            if is_outcome_unknown { Baton::OutcomeUnknown(state) } else { Baton::Portable(state) }
        }
        recovery_state => {
            let register_stream =
                || service.pinned_streams.register_stream(target.branch.tenant_id);
            let ticket = lease.get_or_insert_with(register_stream).next_ticket;
            Baton::Pinned { node_address: service.address.clone(), ticket, recovery_state }
        }
    };
    service.baton_cipher.encode_baton(target, &baton)
}

impl ActiveStream {
    /// Precedes a request that can leave a transaction open. A stopping node admits only one that continues it.
    fn admit_transaction(&mut self, service: &Service) -> Result<()> {
        if self.transaction_token.is_none() {
            self.transaction_token = Some(service.work_tracker.admit_http_transaction()?);
        }
        Ok(())
    }

    /// Returns the baton that continues the stream.
    fn suspend_stream(mut self, service: &Service, target: &Target) -> String {
        let (is_ended, checkpoint) = (self.stream.is_terminated(), self.stream.create_checkpoint());
        let baton = issue_baton(service, target, checkpoint, &self.store, &mut self.lease);
        self.return_stream(is_ended);
        baton
    }

    fn return_stream(self, is_ended: bool) {
        let Self { mut stream, store, connection_permit, lease, transaction_token } = self;
        if let Some(lease) = lease {
            stream.finish_request();
            let is_in_transaction = stream.has_transaction();
            let transaction_token = transaction_token.filter(|_| is_in_transaction);
            lease.return_stream(
                HttpStream { stream, store, connection_permit, is_ended, transaction_token },
                is_in_transaction,
            );
        }
    }
}
