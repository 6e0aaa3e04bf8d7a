//! A SQLite branch as one file.

use std::sync::Arc;

use axum::{
    Json,
    body::{Body, Bytes, HttpBody},
    extract::{FromRequest, Request, State},
    http::header,
    response::IntoResponse,
};
use futures_util::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use pagefork_api::{
    DATABASE_CONTENT_TYPE, DatabaseChecksum, ExportOptions, ImportOptions, ImportedDatabase,
    LSN_HEADER,
};
use pagefork_auth::{Access, TokenLease};
use pagefork_protocol::record::StoredOutcome;
use pagefork_sqlite::DatabaseImport;
use pagefork_store_client::BranchAddress;
use pagefork_types::{ErrorCode, RequestScope, Result, ensure, error, validate_branch_name};
use parking_lot::Mutex;

use super::{
    RestState,
    branches::parse_position,
    error::RestResult,
    idempotency::{create_record_key, find_outcome},
    import_key::ImportKey,
    request::{NoFields, RestRequest},
};

/// Import a SQLite database file into an empty branch
///
/// The file becomes one commit after its last byte has arrived. It must not be in WAL mode, or have
/// a `-journal` file.
#[utoipa::path(put, path = "/v1/tenants/{tenant}/branches/{branch}/database",
    params(("tenant" = String, Path), ("branch" = String, Path), ImportOptions),
    request_body(content_type = "application/vnd.sqlite3"),
    responses((status = 200, description = "The commit", body = ImportedDatabase)))]
pub(super) async fn import_database(
    State(state): State<Arc<RestState>>,
    request: Request,
) -> Result<Json<ImportedDatabase>, impl IntoResponse> {
    // The server closes a connection with an unread body, so the client must not use it again.
    run_import(state, request).await.map_err(|error| ([(header::CONNECTION, "close")], error))
}

async fn run_import(
    state: Arc<RestState>,
    mut request: Request,
) -> RestResult<Json<ImportedDatabase>> {
    let body = std::mem::take(request.body_mut());
    let RestRequest { context, path: (tenant, name), query, .. } =
        RestRequest::<(String, String), NoFields, ImportOptions>::from_request(request, &state)
            .await?;
    validate_branch_name(&name)?;
    context.restrict_precondition(&[])?;
    let is_inspected = query.inspected;
    let key =
        create_record_key(&context.headers, &("import", &name, &query.checksum, is_inspected))?
            .map(|key| ImportKey { key });
    let begin_import =
        |access| begin_import(&state, access, &name, key).map_ok(move |start| (access, start));
    let (access, start) =
        context.run_with_key(&tenant, key.map(|key| key.key), begin_import).await?;
    let file_bytes = body.size_hint().exact();
    let chunks =
        supervise_stream(read_chunks(body, query.checksum), context.create_token_lease(access));
    // The end of the body, which starts the commit, can arrive long after its last chunk.
    let token = context.create_token_lease(access);
    let key_id = token.get_key_id();
    let last_check = async move { stream::iter(token.confirm_token().await.err().map(Err)) };
    let chunks = chunks.chain(stream::once(last_check).flatten()).boxed();
    let mut import = match start {
        ImportStart::New(import) => import,
        ImportStart::Repeated(key, outcome) => {
            return Ok(Json(key.replay_import(outcome, chunks, file_bytes).await?));
        }
    };
    import.set_signing_key(key_id);
    let checksum = Arc::new(Mutex::new(DatabaseChecksum::default()));
    let chunks = chunks.inspect_ok({
        let checksum = checksum.clone();
        move |chunk| checksum.lock().add_bytes(chunk)
    });
    let create_key = move || key.map(|key| key.create_commit_key(&checksum.lock()));
    let commit = import.import_file(chunks.boxed(), file_bytes, is_inspected, create_key);
    // A task, so that a complete upload also commits after a disconnect. One during the upload ends `chunks`.
    let task = tokio::spawn(RequestScope::new(async move {
        let (lsn, size_bytes) = commit.await?;
        Ok(Json(ImportedDatabase { lsn: lsn.0, size_bytes }))
    }));
    task.await.map_err(|cause| error!(OutcomeUnknown, "the import failed: {cause}"))?
}

enum ImportStart {
    New(Box<DatabaseImport>),
    Repeated(ImportKey, StoredOutcome),
}

async fn begin_import(
    state: &RestState,
    access: Access,
    name: &str,
    key: Option<ImportKey>,
) -> Result<ImportStart> {
    if let Some(key) = key
        && let Some(outcome) = find_outcome(state, access, key.key.key_hash).await?
    {
        return Ok(ImportStart::Repeated(key, outcome));
    }
    match (state.engine.begin_import(&create_address(access, name)).await, key) {
        (Err(error), Some(key)) if error.code.is_final_refusal() => {
            Ok(ImportStart::Repeated(key, key.store_refusal(state, access, error).await?))
        }
        // A copy of this request may hold the lock, so the refusal is not final.
        (Err(error), Some(_)) if error.code == ErrorCode::LockTimeout => {
            Err(error!(Unavailable, "{error}"))
        }
        (result, _) => Ok(ImportStart::New(result?.into())),
    }
}

/// Export a branch as a SQLite database file
///
/// The position stays retained until the response ends. After a failure the body is shorter than its
/// `Content-Length`.
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/database",
    params(("tenant" = String, Path), ("branch" = String, Path), ExportOptions),
    responses((status = 200, description = "The file", content_type = "application/vnd.sqlite3",
        headers(("Pagefork-Lsn" = u64, description = "The position that was read")))))]
pub(super) async fn export_database(
    request: RestRequest<(String, String), NoFields, ExportOptions>,
) -> RestResult<impl IntoResponse> {
    let RestRequest { context, path: (tenant, name), query, .. } = request;
    validate_branch_name(&name)?;
    let position = parse_position(query.lsn, query.timestamp)?;
    let open_snapshot = |access| {
        let (client, branch) = (&context.state.client, create_address(access, &name));
        async move { Ok((access, client.open_export_snapshot(&branch, position).await?)) }
    };
    let (access, snapshot) = context.run_with_access(&tenant, open_snapshot).await?;
    let lsn = snapshot.get_info().lsn.0;
    if !query.raw {
        let branch = create_address(access, &name);
        context.state.engine.check_no_deleted_values(branch, snapshot.clone()).await?;
    }
    let (size_bytes, chunks) = context.state.engine.export_database(snapshot).await?;
    let chunks = supervise_stream(chunks, context.create_token_lease(access))
        .inspect_err(move |error| tracing::warn!(tenant, lsn, %error, "an export failed"));
    Ok((
        [(header::CONTENT_TYPE, DATABASE_CONTENT_TYPE)],
        [("content-length", size_bytes), (LSN_HEADER, lsn)],
        Body::from_stream(chunks),
    ))
}

fn create_address(Access { tenant_id, principal, .. }: Access, name: &str) -> BranchAddress {
    BranchAddress { tenant_id, principal, name: name.to_owned() }
}

/// Ends with an error unless the body has `expected_checksum`.
fn read_chunks(body: Body, expected_checksum: Option<String>) -> impl Stream<Item = Result<Bytes>> {
    let state = (body.into_data_stream(), DatabaseChecksum::default(), expected_checksum);
    stream::try_unfold(state, async |(mut body, mut checksum, expected_checksum)| {
        let chunk = (body.try_next().await)
            .map_err(|cause| error!(InvalidArgument, "cannot read the request body: {cause}"))?;
        if let Some(chunk) = chunk {
            checksum.add_bytes(&chunk);
            return Ok(Some((chunk, (body, checksum, expected_checksum))));
        }
        if let Some(expected_checksum) = expected_checksum {
            let checksum = checksum.format_value();
            ensure!(
                expected_checksum.eq_ignore_ascii_case(&checksum),
                InvalidArgument,
                "the file changed or was damaged in transit: it has checksum={checksum}, expected \
                 {expected_checksum:.32}"
            );
        }
        Ok(None)
    })
}

/// Replaces a chunk by an error unless the request's token is confirmed.
fn supervise_stream(
    chunks: impl Stream<Item = Result<Bytes>> + Send,
    token: TokenLease,
) -> impl Stream<Item = Result<Bytes>> + Send {
    let token = Arc::new(token);
    chunks.and_then(move |chunk| {
        let token = token.clone();
        async move { token.confirm_token().await.map(|()| chunk) }
    })
}
