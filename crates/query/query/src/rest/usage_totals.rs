use std::collections::HashSet;

use axum::Json;
use pagefork_api::{PageOptions, TenantState, UsageTotals, UsageTotalsList};
use pagefork_protocol::{
    quota::Rate,
    usage_totals::{self, ListUsageTotals},
};
use pagefork_types::{PartitionId, TenantId};

use super::{
    error::RestResult,
    paging::{PageRequest, decode_cursor, encode_cursor},
    request::{NoFields, RestRequest},
    tenants::convert_engine,
    time::convert_to_api_time,
};

/// List the cumulative usage of live, deleted and recently purged tenants (admin)
///
/// A page can be short or empty. A tenant that moves during the listing can be missing or repeated.
#[utoipa::path(get, path = "/v1/usage/totals", params(PageOptions),
    responses((status = 200, description = "One page", body = UsageTotalsList)))]
pub(super) async fn list_usage_totals(
    RestRequest { context, query, .. }: RestRequest<(), NoFields, PageOptions>,
) -> RestResult<Json<UsageTotalsList>> {
    context.require_admin(None)?;
    let limit = PageRequest::new(query.limit, None)?.get_fetch_limit();
    let cursor = query.cursor.as_deref().filter(|cursor| !cursor.is_empty());
    let (min_partition_id, start) =
        cursor.map_or(Ok((PartitionId(0), TenantId(0))), decode_cursor)?;
    let cluster = &context.state.cluster;
    let mut partition_ids = Vec::from_iter(cluster.get_map().partitions.iter().map(|it| it.id));
    partition_ids.retain(|&id| id >= min_partition_id);
    partition_ids.sort();
    let Some(&partition_id) = partition_ids.first() else { return Ok(Json(Default::default())) };

    let request = ListUsageTotals { partition_id, start, limit };
    let mut tenants = cluster.query_partition(partition_id, &request).await?;
    let next_position = match tenants.len() == limit as usize {
        true => tenants.pop().map(|next_tenant| (partition_id, next_tenant.id)),
        false => partition_ids.get(1).map(|&id| (id, TenantId(0))),
    };
    let unnamed_ids =
        HashSet::from_iter(tenants.iter().filter(|it| it.name.is_none()).map(|it| it.id));
    let mut names = context.state.authenticator.find_tenant_names(&unnamed_ids);
    let tenants = tenants.into_iter().map(|totals| {
        let name = totals.name.clone().or_else(|| names.remove(&totals.id));
        describe_totals(name, &totals)
    });
    let next_cursor = next_position.as_ref().map(encode_cursor);
    Ok(Json(UsageTotalsList { tenants: tenants.collect(), next_cursor }))
}

fn describe_totals(name: Option<String>, totals: &usage_totals::UsageTotals) -> UsageTotals {
    let usage_totals::UsageTotals { usage, meters, storage_byte_micros, .. } = totals;
    let counters = [
        ("fork_count", usage.fork_count),
        ("commit_count", usage.commit_count),
        ("written_bytes", usage.written_bytes),
        ("read_pages", usage.counters.used[Rate::ReadPages]),
        ("branch_ops", usage.counters.used[Rate::BranchOps]),
        ("sql_cpu_millis", usage.counters.used[Rate::SqlCpuMicros] / 1000),
    ];
    let mut counters =
        Vec::from(counters.map(|(name, value)| (name.to_owned(), u128::from(value))));
    for (kind, meters, byte_micros) in [
        ("throwaway", meters.throwaway, storage_byte_micros.throwaway),
        ("permanent", meters.permanent, storage_byte_micros.permanent),
    ] {
        counters.extend([
            (format!("{kind}_instance_millis"), meters.instance_millis.into()),
            (format!("{kind}_instance_mib_seconds"), (meters.instance_mib_millis / 1000).into()),
            (format!("{kind}_storage_byte_seconds"), byte_micros / 1_000_000),
            (format!("{kind}_egress_bytes"), meters.egress_bytes.into()),
        ]);
    }
    UsageTotals {
        id: totals.id.0,
        name,
        engine: convert_engine(totals.engine),
        state: match totals.state {
            usage_totals::TenantState::Live => TenantState::Live,
            usage_totals::TenantState::Deleted => TenantState::Deleted,
            usage_totals::TenantState::Purged => TenantState::Purged,
        },
        created_at: convert_to_api_time(totals.created_at),
        storage_bytes: totals.storage_bytes,
        counters: counters.into_iter().collect(),
    }
}
