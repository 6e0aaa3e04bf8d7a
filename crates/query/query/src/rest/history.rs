use axum::response::Response;
use pagefork_api::{History, HistoryEntry, HistoryEvent, PageOptions};
use pagefork_auth::Access;
use pagefork_protocol::history::{self, ListHistory};
use pagefork_types::{Lsn, validate_branch_name};

use super::{
    error::RestResult,
    page_response::create_page_response,
    paging::PageRequest,
    request::{NoFields, RestRequest},
    time::convert_to_api_time,
};

/// List a branch's recent history, newest first
///
/// It has the head, every commit that changed the schema or the size, a sample of the other commits,
/// and the fork or reset. Positions between the entries can be read and forked too.
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/history",
    params(("tenant" = String, Path), ("branch" = String, Path), PageOptions),
    responses((status = 200, description = "One page", body = History)))]
pub(super) async fn list_history(
    request: RestRequest<(String, String), NoFields, PageOptions>,
) -> RestResult<Response> {
    let RestRequest { context, path: (tenant, name), query, .. } = request;
    validate_branch_name(&name)?;
    let page = PageRequest::new(query.limit, query.cursor.as_deref())?;
    let (before_lsn, limit) =
        (page.after.as_ref().map(|&(_, lsn)| Lsn(lsn)), page.get_fetch_limit());
    let (client, cluster) = (&context.state.client, &context.state.cluster);
    let fetch_page = |access @ Access { tenant_id, principal, .. }| {
        let request = ListHistory { tenant_id, principal, name: name.clone(), before_lsn, limit };
        async move {
            let permit = client.get_tenant_quota(tenant_id).acquire_list_permit(limit).await?;
            Ok((cluster.query_tenant(&request).await?, permit, access))
        }
    };
    let (mut entries, permit, access) = context.run_with_access(&tenant, fetch_page).await?;
    let next_cursor = page.truncate_to_page(&mut entries, |entry| ("", entry.lsn.0));
    let (entry_count, lease) = (entries.len(), context.create_token_lease(access));
    let entries = entries.into_iter().map(describe_entry).collect();
    Ok(create_page_response(&History { entries, next_cursor }, entry_count, permit, lease))
}

fn describe_entry(entry: history::HistoryEntry) -> HistoryEntry {
    HistoryEntry {
        event: match entry.event {
            history::HistoryEvent::Create => HistoryEvent::Create,
            history::HistoryEvent::Fork => HistoryEvent::Fork,
            history::HistoryEvent::Reset => HistoryEvent::Reset,
            history::HistoryEvent::Commit => HistoryEvent::Commit,
            history::HistoryEvent::SchemaChange => HistoryEvent::SchemaChange,
        },
        lsn: entry.lsn.0,
        previous_lsn: entry.previous_lsn.map(|lsn| lsn.0),
        time: entry.time.map(convert_to_api_time),
        logical_bytes: entry.logical_bytes,
    }
}
