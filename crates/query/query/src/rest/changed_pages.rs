//! The pages in which two positions may differ, from the catalog's lists of written pages.

use std::collections::BTreeSet;

use axum::response::Response;
use pagefork_api::{ChangedPages, ChangedPagesOptions};
use pagefork_auth::Access;
use pagefork_protocol::{lookup::GetWrittenPages, tenant::Position};
use pagefork_store_client::BranchAddress;
use pagefork_types::{Lsn, PageNumber, Result, TimelineId, error, validate_branch_name};

use super::{
    RestState,
    error::RestResult,
    page_response::create_sized_response,
    request::{NoFields, RestRequest},
};

/// The lists of one request can be as large as a list of this many branches.
const LIST_COST: u32 = 5000;

/// A timeline that a position reads.
struct Ancestor {
    timeline_id: TimelineId,
    /// The last LSN that the position sees of it.
    visible_lsn: Lsn,
    page_numbers: Option<Vec<PageNumber>>,
}

struct Ancestry {
    head_lsn: Lsn,
    /// `None` if a forced recovery has replaced the fork point.
    fork_lsn: Option<Lsn>,
    /// Begins with the branch's own timeline, and can end before the root.
    ancestors: Vec<Ancestor>,
}

/// List the pages that may differ from the fork point, or from another branch
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/changed-pages",
    params(("tenant" = String, Path), ("branch" = String, Path), ChangedPagesOptions),
    responses((status = 200, description = "The positions and pages", body = ChangedPages)))]
pub(super) async fn list_changed_pages(
    request: RestRequest<(String, String), NoFields, ChangedPagesOptions>,
) -> RestResult<Response> {
    let RestRequest { context, path: (tenant, name), query, .. } = request;
    let (context, name, base) = (&context, &name, query.base.as_deref());
    let compare = |access: Access| async move {
        let quota = context.state.client.get_tenant_quota(access.tenant_id);
        let permit = quota.clone().acquire_list_permit(LIST_COST).await?;
        let pages = compare_branches(&context.state, access, name, base).await?;
        let lease = context.create_token_lease(access);
        create_sized_response(pages, quota, Some((permit, LIST_COST)), lease).await
    };
    Ok(context.run_with_access(&tenant, compare).await?)
}

async fn compare_branches(
    state: &RestState,
    access: Access,
    name: &str,
    base: Option<&str>,
) -> Result<ChangedPages> {
    let branch = fetch_ancestry(state, access, name).await?;
    let (base_lsn, page_numbers) = match base {
        Some(base) => {
            let base = fetch_ancestry(state, access, base).await?;
            (base.head_lsn, merge_page_lists(&branch.ancestors, &base.ancestors))
        }
        None => {
            let fork_lsn = branch.fork_lsn.ok_or_else(|| {
                error!(
                    PositionNotRetained,
                    "a forced recovery has discarded the fork point of branch {name:?}; name \
                     another branch as the base"
                )
            })?;
            (fork_lsn, branch.ancestors.into_iter().next().and_then(|own| own.page_numbers))
        }
    };
    Ok(ChangedPages { lsn: branch.head_lsn.0, base_lsn: base_lsn.0, page_numbers })
}

async fn fetch_ancestry(
    state: &RestState,
    Access { tenant_id, principal, .. }: Access,
    name: &str,
) -> Result<Ancestry> {
    validate_branch_name(name)?;
    let address = BranchAddress { tenant_id, principal, name: name.into() };
    let snapshot = state.client.open_snapshot(&address, Position::Head).await?;
    let (head_lsn, link) = (snapshot.get_info().lsn, snapshot.get_info().timeline);
    let request = GetWrittenPages { tenant_id, timeline_id: link.id };
    let lists = state.cluster.query_tenant(&request).await?;
    let mut lsn = head_lsn;
    // A deposed leader can return lists from before the snapshot.
    let ancestors =
        lists.into_iter().take_while(|list| list.last_lsn >= head_lsn).map(|list| Ancestor {
            timeline_id: list.link.id,
            visible_lsn: std::mem::replace(&mut lsn, list.link.fork_lsn).min(list.head_lsn),
            page_numbers: list.page_numbers,
        });
    let fork_lsn = (!snapshot.get_info().has_lost_fork_point).then_some(link.fork_lsn);
    Ok(Ancestry { head_lsn, fork_lsn, ancestors: ancestors.collect() })
}

/// Returns the pages of every timeline of which the two sides see different commits.
fn merge_page_lists(left: &[Ancestor], right: &[Ancestor]) -> Option<Vec<PageNumber>> {
    let (left_index, right_index) = left.iter().enumerate().find_map(|(index, ancestor)| {
        Some((index, right.iter().position(|other| other.timeline_id == ancestor.timeline_id)?))
    })?;
    // Each side's list was fetched after only its own snapshot, and can lack the commits that the other sees.
    let common = [&left[left_index], &right[right_index]];
    let common = common.into_iter().filter(|_| common[0].visible_lsn != common[1].visible_lsn);
    let mut page_numbers = BTreeSet::<PageNumber>::new();
    for ancestor in left[..left_index].iter().chain(&right[..right_index]).chain(common) {
        page_numbers.extend(ancestor.page_numbers.as_ref()?);
    }
    Some(page_numbers.into_iter().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn include_a_commit_between_the_two_sides_lists() {
        let create_ancestry = |lsn, page_numbers| {
            [Ancestor { timeline_id: TimelineId(1), visible_lsn: Lsn(lsn), page_numbers }]
        };
        let left = create_ancestry(2, Some(vec![0]));
        assert_eq!(
            merge_page_lists(&left, &create_ancestry(3, Some(vec![0, 5]))),
            Some(vec![0, 5])
        );
        assert_eq!(merge_page_lists(&left, &create_ancestry(3, None)), None);
    }
}
