//! Purges restorable timelines in batches. Each request appends one record.

use axum::Json;
use pagefork_api::{PurgeBranchesRequest, PurgeBranchesResponse};
use pagefork_protocol::record::{BulkPurge, Record, RecordOutcome};
use pagefork_types::{MAX_BRANCH_NAME_BYTES, Result, TimelineId, Timestamp, ensure};

use super::{
    error::{RestResult, create_outcome_error},
    paging::{decode_cursor, encode_cursor},
    request::RestRequest,
    time::convert_from_api_time,
};

/// Purge deleted branches, and timelines that resets replaced
///
/// One request purges one batch. Repeat it with `next_cursor` until that is `null`. Live branches, and those
/// that are deleted after the first request, are unaffected.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/deleted-branches/purge", params(("tenant" = String, Path)),
    request_body = PurgeBranchesRequest,
    responses((status = 200, description = "One batch was purged", body = PurgeBranchesResponse)))]
pub(super) async fn purge_deleted_branches(
    RestRequest { context, path: tenant, body, .. }: RestRequest<String, PurgeBranchesRequest>,
) -> RestResult<Json<PurgeBranchesResponse>> {
    context.set_audit_detail(&body);
    let record = Record::PurgeDeletedBranches(parse_purge(body)?);
    match context.append_record(&tenant, record).await? {
        RecordOutcome::BranchesPurged { purged_count, remainder } => {
            let next_cursor =
                remainder.map(|purge| encode_cursor(&(purge.max_deleted_at, purge.start)));
            Ok(Json(PurgeBranchesResponse { purged_count, next_cursor }))
        }
        outcome => Err(create_outcome_error(&outcome).into()),
    }
}

fn parse_purge(request: PurgeBranchesRequest) -> Result<BulkPurge> {
    let (max_deleted_at, start) = match &request.cursor {
        Some(cursor) => decode_cursor(cursor)?,
        None => (Timestamp(u64::MAX), (String::new(), TimelineId(0))),
    };
    ensure!(
        request.prefix.len().max(start.0.len()) <= MAX_BRANCH_NAME_BYTES,
        InvalidArgument,
        "prefix, and the name in cursor, must have at most {MAX_BRANCH_NAME_BYTES} bytes"
    );
    let max_deleted_at = max_deleted_at
        .min(Timestamp(convert_from_api_time(request.deleted_before).0.saturating_sub(1)));
    Ok(BulkPurge { name_prefix: request.prefix, max_deleted_at, start })
}
