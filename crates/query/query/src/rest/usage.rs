use std::collections::HashSet;

use axum::Json;
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use pagefork_api::{
    MAX_LIST_LIMIT, PageOptions, QuotaUse, TenantLoad, TopOptions, TopTenants, Usage, UsageList,
    UsageSummary,
};
use pagefork_auth::Access;
use pagefork_membership::fetch_segment_statuses;
use pagefork_protocol::{
    directory::{DirectoryEntry, ListTenants},
    quota::{self, ListBusiestTenants, Rate},
    tenant::Principal,
};
use pagefork_types::{ErrorCode, Result, TenantId, error};

use super::{
    error::RestResult,
    paging::PageRequest,
    request::{NoFields, RequestContext, RestRequest},
};

const DEFAULT_TOP_LIMIT: u32 = 20;
const MAX_CONCURRENT_LOOKUPS: usize = 128;
const MICROS_PER_MILLI: u64 = 1_000;

/// Get a tenant's sizes, cumulative counters and quota
#[utoipa::path(get, path = "/v1/tenants/{tenant}/usage", params(("tenant" = String, Path)),
    responses((status = 200, description = "The usage", body = Usage)))]
pub(super) async fn get_usage(
    RestRequest { context, path: tenant, .. }: RestRequest<String>,
) -> RestResult<Json<Usage>> {
    let fetch_tenant = async |access: Access| {
        // The counters then include every request that this query node has answered.
        context.state.client.get_tenant_quota(access.tenant_id).refresh_grant().await;
        context.fetch_tenant(access).await
    };
    let (info, segments) = context.run_with_access(&tenant, fetch_tenant).await?;
    let statuses = fetch_segment_statuses(&context.state.cluster, info.id, &segments).await?;
    let counters = info.usage.counters;
    Ok(Json(Usage {
        logical_bytes: info.usage.logical_bytes,
        physical_bytes: statuses.values().map(|status| status.physical_bytes).sum(),
        storage_bytes: info.storage_bytes,
        branch_count: info.usage.branch_count,
        restorable_branch_count: info.restorable_branch_count,
        connection_count: info.connection_count,
        fork_count: info.usage.fork_count,
        commit_count: info.usage.commit_count,
        written_bytes: info.usage.written_bytes,
        read_pages: counters.used[Rate::ReadPages],
        branch_ops: counters.used[Rate::BranchOps],
        sql_cpu_millis: counters.used[Rate::SqlCpuMicros] / MICROS_PER_MILLI,
        throttled_millis: counters.throttled_micros / MICROS_PER_MILLI,
        refusal_count: counters.refusal_count,
        quota: info.settings.quota.list_values().into(),
        retention_seconds: info.settings.retention_seconds,
        default_ttl_seconds: info.settings.default_ttl_seconds,
    }))
}

/// List the usage of all live tenants, by name (admin)
#[utoipa::path(get, path = "/v1/usage", params(PageOptions),
    responses((status = 200, description = "One page", body = UsageList)))]
pub(super) async fn list_usage(
    RestRequest { context, query, .. }: RestRequest<(), NoFields, PageOptions>,
) -> RestResult<Json<UsageList>> {
    context.require_admin(None)?;
    let page = PageRequest::new(query.limit, query.cursor.as_deref())?;
    let after = page.after.clone().map(|(name, id)| (name, TenantId(id)));
    let request = ListTenants { deleted: false, after, limit: page.get_fetch_limit() };
    let mut entries = context.state.cluster.query_controller(&request).await?;
    let next_cursor = page.truncate_to_page(&mut entries, |entry| (&entry.name, entry.id.0));
    let lookups = stream::iter(entries).map(|entry| summarize_usage(&context, entry));
    let summaries: Vec<_> = lookups.buffered(MAX_CONCURRENT_LOOKUPS).try_collect().await?;
    Ok(Json(UsageList { tenants: summaries.into_iter().flatten().collect(), next_cursor }))
}

/// Returns `None` for a tenant that was just deleted, or whose restore is incomplete.
async fn summarize_usage(
    context: &RequestContext,
    DirectoryEntry { id, name, .. }: DirectoryEntry,
) -> Result<Option<UsageSummary>> {
    let access = Access { tenant_id: id, principal: Principal::Admin, expires_at: None };
    let (info, _) = match context.fetch_tenant(access).await {
        Err(error)
            if matches!(error.code, ErrorCode::TenantNotFound | ErrorCode::InvalidArgument) =>
        {
            return Ok(None);
        }
        result => result?,
    };
    let (usage, used) = (&info.usage, &info.usage.counters.used);
    Ok(Some(UsageSummary {
        id: id.0,
        name,
        logical_bytes: usage.logical_bytes,
        storage_bytes: info.storage_bytes,
        branch_count: usage.branch_count,
        fork_count: usage.fork_count,
        commit_count: usage.commit_count,
        written_bytes: usage.written_bytes,
        read_pages: used[Rate::ReadPages],
        branch_ops: used[Rate::BranchOps],
        sql_cpu_millis: used[Rate::SqlCpuMicros] / MICROS_PER_MILLI,
    }))
}

/// List the tenants that use the largest fraction of a quota (admin)
#[utoipa::path(get, path = "/v1/top", params(TopOptions),
    responses((status = 200, description = "The busiest tenants", body = TopTenants)))]
pub(super) async fn list_top_tenants(
    RestRequest { context, query, .. }: RestRequest<(), NoFields, TopOptions>,
) -> RestResult<Json<TopTenants>> {
    context.require_admin(None)?;
    let limit = query.limit.unwrap_or(DEFAULT_TOP_LIMIT);
    if !(1..=MAX_LIST_LIMIT).contains(&limit) {
        let error = error!(InvalidArgument, "limit={limit} must be from 1 to {MAX_LIST_LIMIT}");
        return Err(error.into());
    }
    let cluster = &context.state.cluster;
    let map = cluster.get_map();
    let responses = map.partitions.iter().map(async |partition| {
        let request = ListBusiestTenants { partition_id: partition.id, limit };
        cluster.query_partition(partition.id, &request).await
    });
    let mut loads = try_join_all(responses).await?.concat();
    quota::TenantLoad::retain_busiest(&mut loads, usize::MAX);
    // Both partitions of a recent move list the tenant. The higher utilization counts.
    let mut tenant_ids = HashSet::new();
    loads.retain(|load| tenant_ids.len() < limit as usize && tenant_ids.insert(load.tenant_id));
    let mut names = context.state.authenticator.find_tenant_names(&tenant_ids);
    // A tenant without a name has been deleted.
    let tenants =
        loads.iter().filter_map(|load| Some(describe_load(names.remove(&load.tenant_id)?, load)));
    Ok(Json(TopTenants { tenants: tenants.collect() }))
}

fn describe_load(name: String, load: &quota::TenantLoad) -> TenantLoad {
    let round_value = |value: f64| (value * 1000.0).round() / 1000.0;
    let get_rate = |rate: Rate| {
        round_value(load.get_use_per_second(rate) / rate.get_units_per_quota_unit() as f64)
    };
    let throttled_millis = load.recent_usage.throttled_micros as f64 / MICROS_PER_MILLI as f64;
    TenantLoad {
        id: load.tenant_id.0,
        name,
        utilization: round_value(load.get_utilization()),
        usage: QuotaUse {
            read_pages_per_second: get_rate(Rate::ReadPages),
            write_bytes_per_second: get_rate(Rate::WriteBytes),
            branch_ops_per_second: get_rate(Rate::BranchOps),
            sql_cpu_millis_per_second: get_rate(Rate::SqlCpuMicros),
            connection_count: load.connection_count,
            branch_count: load.branch_count,
            storage_bytes: load.storage_bytes,
        },
        quota: load.quota.list_values().into(),
        throttled_millis_per_second: round_value(throttled_millis / load.window_seconds),
        refusals_per_second: round_value(
            load.recent_usage.refusal_count as f64 / load.window_seconds,
        ),
    }
}
