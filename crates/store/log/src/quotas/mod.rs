//! Shares each tenant's quota between query nodes, and counts its usage.
//!
//! The accounts belong to one term of a partition's leader. A new leader starts with full buckets,
//! and with the counters that were last written to the catalog.
//!
//! Lock order: a partition's accounts, then its state.

mod account;
mod account_table;
mod storage;

use std::{sync::Arc, time::Duration};

use pagefork_catalog::{Catalog, Command, UsageUpdate};
use pagefork_membership::Cluster;
use pagefork_protocol::{
    lookup::{GetTenant, SegmentInfo},
    metering::Meters,
    quota::{
        ListBusiestTenants, Quota, QuotaGrant, ReportUsage, StorageState, TenantLoad,
        UsageCounters, UsageReport,
    },
    routing::Routed,
    tenant::TenantInfo,
    usage_totals::{ListUsageTotals, UsageTotals},
};
use pagefork_rpc::Router;
use pagefork_types::{ErrorCode, Result, TenantId};
use tokio::{
    task,
    time::{self, Instant},
};

use self::account::{Account, TenantSizes};
pub(crate) use self::account_table::Accounts;
use crate::{node::LogNode, partition::Partition};

/// Counters are written to the catalog this often. It is also the length of a window.
const FLUSH_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds the time for which one step holds the accounts or occupies the log.
const MAX_TENANTS_PER_STEP: usize = 128;

pub(crate) fn add_routes(node: &Arc<LogNode>, router: &mut Router) {
    router.add_route(node.clone(), report_usage);
    router.add_route(node.clone(), list_busiest_tenants);
    router.add_route(node.clone(), get_tenant);
    router.add_route(node.clone(), list_usage_totals);
}

/// Also returns those of a purged tenant.
fn find_durable_counters(
    catalog: &Catalog,
    tenant_id: TenantId,
) -> Option<(UsageCounters, Meters)> {
    match catalog.get_tenant(tenant_id) {
        Some(tenant) => Some((tenant.get_usage().counters, tenant.get_meters())),
        None => catalog.find_purged_usage(tenant_id).map(|it| (it.usage.counters, it.meters)),
    }
}

async fn report_usage(node: Arc<LogNode>, request: ReportUsage) -> Result<Vec<Result<QuotaGrant>>> {
    let partition = node.confirm_partition(request.partition_id).await?;
    let is_log_full =
        partition.group.check_disk_space().is_err_and(|error| error.code == ErrorCode::StorageFull);
    let mut accounts = partition.accounts.0.lock();
    let (state, now) = (partition.machine.0.read(), Instant::now());
    let apply_report = |report: &UsageReport| {
        let sender = (request.client_id, request.sequence_number);
        let create_account = |quota| {
            let counters = find_durable_counters(&state.catalog, report.tenant_id);
            Box::new(Account::new(&quota, counters.unwrap_or_default(), now))
        };
        if state.catalog.find_purged_usage(report.tenant_id).is_some() {
            let account =
                accounts.entry(report.tenant_id).or_insert_with(|| create_account(Quota::MAX));
            account.apply_report(sender, report, Quota::MAX, 0, now);
        }
        let tenant = state.catalog.require_tenant(report.tenant_id)?;
        let mut quota =
            if node.context.isolation.is_enabled() { *tenant.get_quota() } else { Quota::MAX };
        let delivery = state.leader.as_ref().map(|leader| &leader.delivery);
        let write_limit = (delivery
            .and_then(|delivery| delivery.find_write_limit(report.tenant_id)))
        .filter(|&limit| limit < quota.write_bytes_per_second);
        quota.write_bytes_per_second = write_limit.unwrap_or(quota.write_bytes_per_second).max(1);
        let is_rationed = is_log_full
            || delivery
                .is_some_and(|delivery| delivery.is_tenant_rationed(report.tenant_id, tenant));
        // PostgreSQL cannot abandon a refused commit, so a `DELETE` or `VACUUM FULL` that used up the share
        // for deletions would block `DROP` and `TRUNCATE`.
        let storage_state =
            if is_rationed { StorageState::ReserveExhausted } else { tenant.get_storage_state() };
        let account = (accounts.entry(report.tenant_id)).or_insert_with(|| create_account(quota));
        account.last_sizes = TenantSizes::new(tenant);
        let inherited_count =
            partition.accounts.claim_reservation(report.tenant_id, request.client_id);
        let grant = account.apply_report(sender, report, quota, inherited_count, now);
        Ok(QuotaGrant { storage_state, has_storage_write_limit: write_limit.is_some(), ..grant })
    };
    Ok(request.reports.iter().map(apply_report).collect())
}

async fn get_tenant(
    node: Arc<LogNode>,
    Routed { partition_id, request }: Routed<GetTenant>,
) -> Result<(TenantInfo, Vec<SegmentInfo>)> {
    let GetTenant { tenant_id, principal } = request;
    let partition = node.confirm_partition(partition_id).await?;
    let mut accounts = partition.accounts.0.lock();
    let state = partition.machine.0.read();
    let (mut info, segments) =
        state.catalog.find_tenant(tenant_id, principal)?.describe_tenant(principal)?;
    if let Some(account) = accounts.get_mut(&tenant_id) {
        info.usage.counters = account.counters;
        info.connection_count = account.count_connections(Instant::now());
    }
    Ok((info, segments))
}

async fn list_usage_totals(
    node: Arc<LogNode>,
    request: ListUsageTotals,
) -> Result<Vec<UsageTotals>> {
    let partition = node.confirm_partition(request.partition_id).await?;
    // Storage counts until the catalog's time, which stands still in an idle partition. After a failure, the
    // next listing has the rest.
    if request.start == TenantId(0) {
        let _ = partition.group.propose(Command::AdvanceTime).await;
    }
    let catalog = partition.machine.0.read().catalog.clone();
    Ok(catalog.list_usage_totals(request.start, request.limit as usize))
}

async fn list_busiest_tenants(
    node: Arc<LogNode>,
    request: ListBusiestTenants,
) -> Result<Vec<TenantLoad>> {
    let partition = node.confirm_partition(request.partition_id).await?;
    let catalog = partition.machine.0.read().catalog.clone();
    let mut loads = Vec::new();
    for tenant_ids in partition.accounts.list_tenant_ids().chunks(MAX_TENANTS_PER_STEP) {
        task::yield_now().await;
        let (mut accounts, now) = (partition.accounts.0.lock(), Instant::now());
        loads.extend(tenant_ids.iter().filter_map(|&tenant_id| {
            let account = accounts.get_mut(&tenant_id)?;
            let TenantSizes { quota, branch_count, storage_bytes } = match catalog
                .get_tenant(tenant_id)
            {
                Some(tenant) => TenantSizes::new(tenant),
                None if catalog.get_location(tenant_id).partition_id != request.partition_id => {
                    account.last_sizes
                }
                None => return None,
            };
            let (recent_usage, window_seconds) = account.get_recent_usage(now);
            Some(TenantLoad {
                tenant_id,
                quota,
                recent_usage,
                window_seconds,
                connection_count: account.count_connections(now),
                branch_count,
                storage_bytes,
            })
        }));
        if loads.len() / 2 > request.limit as usize {
            TenantLoad::retain_busiest(&mut loads, request.limit as usize);
        }
    }
    TenantLoad::retain_busiest(&mut loads, request.limit as usize);
    Ok(loads)
}

/// Writes counters and storage measurements to the catalog. Runs until its future is dropped.
pub(crate) async fn run_usage_updates(partition: &Partition, cluster: &Cluster) {
    let flush_periodically = async {
        loop {
            time::sleep(FLUSH_INTERVAL).await;
            for tenant_ids in partition.accounts.list_tenant_ids().chunks(MAX_TENANTS_PER_STEP) {
                propose_updates(partition, close_windows(partition, tenant_ids)).await;
            }
        }
    };
    tokio::join!(biased; flush_periodically, storage::run_measurements(partition, cluster));
}

/// Returns the counters that the catalog lacks, and drops idle accounts.
fn close_windows(partition: &Partition, tenant_ids: &[TenantId]) -> Vec<(TenantId, UsageUpdate)> {
    let mut accounts = partition.accounts.0.lock();
    let (state, now) = (partition.machine.0.read(), Instant::now());
    let mut updates = Vec::new();
    for &tenant_id in tenant_ids {
        let Some(account) = accounts.get_mut(&tenant_id) else { continue };
        account.start_window(now);
        let Some((durable_counters, durable_meters)) =
            find_durable_counters(&state.catalog, tenant_id)
        else {
            if !account.has_recent_usage() {
                accounts.remove(&tenant_id);
            }
            continue;
        };
        account.counters = account.counters.combine_with(&durable_counters, u64::max);
        account.meters = account.meters.combine_with(&durable_meters, u64::max);
        if account.meters != durable_meters {
            updates.push((tenant_id, UsageUpdate::Meters(account.meters)));
        }
        if account.counters != durable_counters {
            updates.push((tenant_id, UsageUpdate::Counters(account.counters)));
        } else if account.meters == durable_meters && account.is_idle(now) {
            accounts.remove(&tenant_id);
        }
    }
    updates
}

/// The next round repeats an update that fails.
async fn propose_updates(partition: &Partition, updates: Vec<(TenantId, UsageUpdate)>) {
    if updates.is_empty() {
        task::yield_now().await;
    } else if let Err(error) = partition.group.propose(Command::UpdateUsage(updates)).await {
        tracing::debug!(%error, "cannot record usage");
    }
}
