//! Stops an instance cleanly before a deletion, a reset or an expiry that can be undone. The removal itself
//! kills the instance, which would empty its unlogged tables.
//!
//! Invariant: a request that the catalog would refuse or replay stops no instance. Neither does one that finds the
//! disks full, because that stop could not end, and would block the logins that can free space.

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, SystemTime},
};

use futures_util::future::join_all;
use pagefork_protocol::{
    cluster::NodeRole,
    define_request,
    lookup::{GetBranch, GetTenant},
    ownership::{CheckRemoval, NodeLeaseState, OwnerInfo},
    quota::StorageState,
    record::{Fork, Record},
    tenant::{Engine, Principal, TtlOrigin},
};
use pagefork_rpc::Router;
use pagefork_store_client::BranchAddress;
use pagefork_types::{ErrorCode, MAIN_BRANCH, Result, TenantId, TimelineId, ensure, error};
use pagefork_volume::Volume;
use serde::{Deserialize, Serialize};
use tokio::time;

use crate::{Service, owner_calls::wait_for_silence, registry::Instance, server::Server};

/// An instance that cannot start within this time is left to the removal, which may be the only way to end that start.
const INSPECTION_TIMEOUT: Duration = Duration::from_secs(5);
const STOP_TIMEOUT: Duration = Duration::from_secs(20);
/// A stopped instance keeps its branch this long, so that no login starts it again before the removal.
const HOLD_DURATION: Duration = Duration::from_secs(5);
/// A tenant's deletion also waits for its other instances.
const TENANT_HOLD_DURATION: Duration = Duration::from_secs(30);
/// An instance stops this long before its branch expires. The expiry must be within [`HOLD_DURATION`] of the stop.
const EXPIRY_STOP_MARGIN: Duration = Duration::from_secs(4);
const EXPIRY_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// An owner that misses a ping for this long counts as failed.
const PING_TIMEOUT: Duration = Duration::from_secs(2);

/// Stops one or all of a tenant's instances that have unlogged relations. Returns false after [`STOP_TIMEOUT`].
/// Fails with `StorageFull`, and stops none, if the disks are full.
#[derive(Serialize, Deserialize)]
struct StopInstances(TenantId, Option<TimelineId>);
define_request!(428, StopInstances => bool);

pub fn add_routes(service: &Arc<Service>, router: &mut Router) {
    router.add_route(service.clone(), |service, request| async move {
        stop_local_instances(&service, &request).await
    });
}

/// Returns the live branch whose timeline `record` makes restorable.
pub fn find_removed_name(record: &Record) -> Option<&String> {
    match record.strip_precondition() {
        Record::DeleteBranch { name, purge: false }
        | Record::ResetBranch { name, .. }
        | Record::ResetToParent { name }
        | Record::ReplaceBranch(Fork { name: Some(name), .. }) => Some(name),
        _ => None,
    }
}

/// The record reports a lookup's final error itself. After an outage it could succeed without the stop.
fn ignore_final_error<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.code == ErrorCode::Unavailable => Err(error),
        result => Ok(result.ok()),
    }
}

pub async fn stop_branch(service: &Service, name: String, request: CheckRemoval) -> Result<()> {
    let (tenant_id, principal) = (request.tenant_id, request.principal);
    let branch = BranchAddress { tenant_id, principal, name };
    let Some(info) = ignore_final_error(service.client.find_owner(&branch).await)? else {
        return Ok(());
    };
    if info.snapshot.engine == Engine::Sqlite {
        service.sqlite_tenants.insert(tenant_id, ());
    }
    let is_purge = info.is_throwaway
        && matches!(request.record.strip_precondition(), Record::DeleteBranch { .. });
    if let Some(owner) = info.owner
        && info.owner_lease != NodeLeaseState::Expired
        && !is_purge
        && ignore_final_error(service.cluster.query_tenant(&request).await)? == Some(true)
    {
        let request = StopInstances(tenant_id, Some(info.snapshot.timeline.id));
        return stop_on_node(service, owner.address, &request).await;
    }
    Ok(())
}

pub async fn stop_tenant(service: &Service, tenant_id: TenantId) -> Result<()> {
    let main = BranchAddress { tenant_id, principal: Principal::Admin, name: MAIN_BRANCH.into() };
    if service.client.find_owner(&main).await.is_ok_and(|it| it.snapshot.engine == Engine::Sqlite) {
        return Ok(());
    }
    stop_on_every_node(service, tenant_id).await?;
    // Logins may have started other instances during the first pass.
    stop_on_every_node(service, tenant_id).await
}

async fn stop_on_every_node(service: &Service, tenant_id: TenantId) -> Result<()> {
    let request = StopInstances(tenant_id, None);
    let stops = Vec::from_iter(
        (service.cluster.get_map().list_nodes(NodeRole::Query))
            .map(|node| stop_on_node(service, node.descriptor.address.clone(), &request)),
    );
    join_all(stops).await.into_iter().collect()
}

/// The catalog expires a branch without a request, so the owner looks its TTL up. A wrong clock only moves the
/// period in which the instance stops.
pub async fn stop_before_expiry(
    service: &Service,
    tenant_id: TenantId,
    info: &OwnerInfo,
) -> Infallible {
    // Its expiry is final, unless its TTL is removed and added again.
    if info.is_throwaway {
        time::sleep(EXPIRY_POLL_INTERVAL).await;
    }
    loop {
        let delay = match find_remaining_ttl(service, tenant_id, info).await {
            Some(ttl) if ttl <= EXPIRY_STOP_MARGIN => {
                let request = StopInstances(tenant_id, Some(info.snapshot.timeline.id));
                if let Err(error) = stop_local_instances(service, &request).await {
                    tracing::warn!(%error, "cannot store the unlogged tables of an expiring branch");
                }
                EXPIRY_POLL_INTERVAL
            }
            Some(ttl) => EXPIRY_POLL_INTERVAL.min(ttl - EXPIRY_STOP_MARGIN),
            None => EXPIRY_POLL_INTERVAL,
        };
        time::sleep(delay).await;
    }
}

/// Returns `None` unless the timeline has a future expiry that can be undone.
async fn find_remaining_ttl(
    service: &Service,
    tenant_id: TenantId,
    info: &OwnerInfo,
) -> Option<Duration> {
    let request =
        GetBranch { tenant_id, principal: Principal::Admin, name: info.branch_name.clone() };
    let branch = service.cluster.query_tenant(&request).await.ok()?;
    let is_restorable = branch.timeline_id == info.snapshot.timeline.id
        && branch.ttl_origin != Some(TtlOrigin::Creation);
    let expires_at = branch.expires_at.filter(|_| is_restorable)?;
    Duration::from_micros(expires_at.0).checked_sub(SystemTime::UNIX_EPOCH.elapsed().ok()?)
}

async fn stop_on_node(service: &Service, address: String, request: &StopInstances) -> Result<()> {
    let is_stopped = if address == service.address {
        stop_local_instances(service, request).await?
    } else {
        let cluster = &service.cluster;
        let route = cluster.find_node_route(address, cluster.locate_tenant(request.0)).await;
        tokio::select! {
            result = cluster.get_rpc_client().call(&route, request, 3 * STOP_TIMEOUT) => match result {
                Err(error) if error.code == ErrorCode::StorageFull => return Err(error),
                result => result != Ok(false),
            },
            () = wait_for_silence(service, &route, PING_TIMEOUT) => true,
        }
    };
    ensure!(
        is_stopped,
        Unavailable,
        "nothing was deleted or reset, because an instance has not stored its unlogged tables within \
         {STOP_TIMEOUT:?}; repeat the request, or delete with purge to discard them"
    );
    Ok(())
}

async fn stop_local_instances(service: &Service, request: &StopInstances) -> Result<bool> {
    let instances = service.registry.list_instances(request.0, request.1);
    let searches = join_all(instances.iter().map(find_unlogged_server));
    let Ok(servers) = time::timeout(STOP_TIMEOUT, searches).await else { return Ok(false) };
    let targets = Vec::from_iter(
        (instances.iter().zip(servers)).filter_map(|(instance, server)| Some((instance, server?))),
    );
    let running_volumes = Vec::from_iter(
        (targets.iter().filter(|(instance, _)| instance.get_stop_reason().is_none()))
            .map(|(_, server)| &server.volume),
    );
    if !running_volumes.is_empty() {
        let is_full = running_volumes.iter().any(|volume| volume.is_persist_refused())
            || time::timeout(INSPECTION_TIMEOUT, are_disks_full(service, request.0)).await
                == Ok(true);
        ensure!(
            !is_full,
            StorageFull,
            "nothing was deleted or reset, because the disks have no space for the unlogged tables of a running \
             instance; add space, drop those tables, or delete with purge to discard them"
        );
    }
    let (reason, hold_duration) = match request.1 {
        Some(_) => (error!(Unavailable, "the branch is being reset or deleted"), HOLD_DURATION),
        None => (error!(Unavailable, "the tenant is being deleted"), TENANT_HOLD_DURATION),
    };
    for (instance, _) in &targets {
        instance.extend_hold(hold_duration);
        instance.set_stop_reason(reason.clone());
    }
    let persists = join_all(targets.iter().map(|(instance, _)| instance.wait_until_persisted()));
    Ok(time::timeout(STOP_TIMEOUT, persists).await.is_ok())
}

/// Returns the instance's server if it has an unlogged relation.
async fn find_unlogged_server(instance: &Instance) -> Option<Arc<Server>> {
    let server = time::timeout(INSPECTION_TIMEOUT, instance.wait_for_server()).await.ok()??;
    server.volume.has_unlogged_relation().await.ok()?.then_some(server)
}

/// The log reports full disks as an exhausted reserve. The tenant's quota has the same state, but refuses no persist.
async fn are_disks_full(service: &Service, tenant_id: TenantId) -> bool {
    let quota = service.client.get_tenant_quota(tenant_id);
    quota.refresh_grant().await;
    let request = GetTenant { tenant_id, principal: Principal::Admin };
    quota.get_storage_state() == StorageState::ReserveExhausted
        && (service.cluster.query_tenant(&request).await)
            .is_ok_and(|(info, _)| info.storage_bytes < info.settings.quota.max_storage_bytes)
}

/// Follows the persist of each clean stop.
pub async fn hold_until_removal(instance: &Instance, volume: &Volume) {
    instance.set_persisted();
    if let Some(duration) = instance.get_hold_duration() {
        let _ = time::timeout(duration, volume.wait_until_fenced()).await;
    }
}
