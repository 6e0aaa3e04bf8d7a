//! Explains the refusal of a position that a reset has moved out of a branch's history.

use pagefork_auth::Access;
use pagefork_protocol::{lookup::ListDeletedBranches, tenant::Position};
use pagefork_types::{Error, ErrorCode, TimelineId};

use super::request::RequestContext;

const MAX_TIMELINE_COUNT: u32 = 100;

/// Adds to `error` the replaced timeline of the branch `name` that has `position`, if the token can list it.
pub(super) async fn name_replaced_timeline(
    context: &RequestContext,
    (tenant, name): (&str, &str),
    position: Position,
    mut error: Error,
) -> Error {
    if error.code != ErrorCode::PositionNotRetained {
        return error;
    }
    let list_timelines = |Access { tenant_id, principal, .. }| {
        let after = Some((name.to_owned(), TimelineId(0)));
        let request =
            ListDeletedBranches { tenant_id, principal, after, limit: MAX_TIMELINE_COUNT };
        async move { context.state.cluster.query_tenant(&request).await }
    };
    let timelines = context.run_with_access(tenant, list_timelines).await.unwrap_or_default();
    // They are in the order of their creation, so an earlier time belongs to the first that lasted until then.
    let timeline =
        timelines.iter().filter(|it| it.was_replaced && it.branch.name == name).find(|it| {
            match position {
                Position::Head => false,
                Position::Lsn(lsn) => (it.branch.fork_lsn..=it.branch.head_lsn).contains(&lsn),
                Position::Timestamp(time) => (it.branch.created_at..=it.deleted_at).contains(&time),
            }
        });
    if let Some(id) = timeline.map(|it| it.branch.timeline_id.0) {
        error.message += &format!(
            "; a reset has replaced timeline {id}, which had that position: undelete it under a new name, as with \
             `pagefork branch undelete TENANT BRANCH --timeline-id {id} --new-name NAME`, and use that branch as the source"
        );
    }
    error
}
