//! The instances of this node, at most one for each timeline.
//!
//! Invariants:
//! - An instance stays registered until its processes have exited and its volume is detached.
//! - An instance stops for idleness or capacity only while it has no lease, and it gives out no lease
//!   afterwards.
//! - A stopping node starts no instance. It refuses a session only once the timeline's instance has been
//!   removed, so the takeover that follows interrupts no clean stop.

mod handle;
mod reclamation;

use std::{sync::Arc, time::Duration};

use pagefork_protocol::ownership::OwnerInfo;
use pagefork_types::{Error, Result, TenantId, TimelineId, ensure, error};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{sync::watch, time};

use self::handle::Reservation;
pub use self::{
    handle::{Instance, InstanceLease},
    reclamation::reclaim_instances,
};
use crate::{Service, instance::run_instance, limits::Limits, server::Server, tenant::Tenant};

/// A quota or an outage can delay a stop without a limit, so a login then evicts another instance.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(2);

/// Forks are refused once less than this fraction of an instance limit has no connection. The rest is for the
/// logins to the forks that have been admitted.
const RESERVED_INSTANCE_DIVISOR: usize = 16;

pub type InstanceKey = (TenantId, TimelineId);

#[derive(Default)]
pub struct Registry(Mutex<RegistryState>);

#[derive(Default)]
struct RegistryState {
    instances: FxHashMap<InstanceKey, Instance>,
    /// The tenants that have instances, with their number.
    tenants: FxHashMap<TenantId, (Arc<Tenant>, usize)>,
    is_stopping: watch::Sender<bool>,
}

pub fn create_stopping_error() -> Error {
    error!(Unavailable, "the query node is stopping")
}

enum Admission {
    Reserved {
        reservation: Reservation,
        is_new: bool,
    },
    /// This instance must be removed first.
    Blocked(Instance),
    /// This or any other instance must be removed first.
    Evicting(Instance),
}

/// Returns a lease on the timeline's instance, and starts it if necessary. Fails with `HeadMoved` if
/// `info` is out of date. An instance with other limits restarts if it has no session, or with
/// `must_apply_settings`.
pub async fn acquire_instance(
    service: &Arc<Service>,
    tenant_id: TenantId,
    info: OwnerInfo,
    must_apply_settings: bool,
) -> Result<InstanceLease> {
    let key = (tenant_id, info.snapshot.timeline.id);
    let owner_epoch = info.owner.as_ref().map(|owner| owner.epoch);
    let (reservation, is_new) = loop {
        match admit_session(service, key, &info)? {
            Admission::Reserved { reservation, is_new } => break (reservation, is_new),
            Admission::Blocked(instance) => instance.wait_until_removed().await,
            Admission::Evicting(instance) => {
                let _ = time::timeout(EVICTION_TIMEOUT, instance.wait_until_removed()).await;
            }
        }
    };
    let instance = &reservation.0;
    let server = (instance.wait_for_server().await)
        .ok_or_else(|| instance.get_stop_reason().expect("it was removed"))?;
    // The instance may have been deposed without having noticed yet.
    if !is_new
        && owner_epoch != Some(server.volume.get_epoch())
        && let Err(error) = server.volume.confirm_ownership(std::time::Instant::now()).await
    {
        instance.set_stop_reason(error.clone());
        return Err(error!(HeadMoved, "{error}"));
    }
    ensure!(
        server.undelete_lsn == info.snapshot.undelete_lsn,
        HeadMoved,
        "the timeline was undeleted during the login, and may belong to another branch"
    );
    if server.limits != Limits::resolve(&service.options, &info) {
        // Leases are reserved only under the registry's lock.
        let _registry = service.registry.0.lock();
        if must_apply_settings || instance.0.borrow().lease_count == 1 {
            instance.set_stop_reason(error!(Unavailable, "the instance's settings have changed"));
            return Err(error!(HeadMoved, "the instance restarts with new settings"));
        }
    }
    Ok(InstanceLease { server, reservation })
}

fn admit_session(service: &Arc<Service>, key: InstanceKey, info: &OwnerInfo) -> Result<Admission> {
    let registry = &mut *service.registry.0.lock();
    if let Some(instance) = registry.instances.get(&key) {
        return Ok(match instance.reserve_lease() {
            Some(reservation) => Admission::Reserved { reservation, is_new: false },
            None => Admission::Blocked(instance.clone()),
        });
    }
    if *registry.is_stopping.borrow() {
        return Err(create_stopping_error());
    }
    let (tenant_id, max_count) = (key.0, service.max_instance_count);
    if registry.tenants.get(&tenant_id).is_some_and(|(_, count)| *count >= max_count / 2) {
        let limit = max_count / 2;
        return registry.evict_instance(Some(tenant_id)).map(Admission::Evicting).ok_or_else(
            || {
                error!(
                    QuotaExceeded,
                    "the tenant has connections to {limit} branches on this query node"
                )
            },
        );
    }
    if registry.instances.len() >= max_count {
        return registry.evict_instance(None).map(Admission::Evicting).ok_or_else(|| {
            error!(QuotaExceeded, "all {max_count} instances of this query node have connections")
        });
    }
    let create_tenant = || (Tenant::new(tenant_id, service.core_count), 0);
    let (tenant, count) = registry.tenants.entry(tenant_id).or_insert_with(create_tenant);
    *count += 1;
    let instance = Instance::new(info.is_throwaway);
    registry.instances.insert(key, instance.clone());
    let reservation = instance.reserve_lease().expect("a new instance is not stopping");
    let (service, tenant, info) = (service.clone(), tenant.clone(), info.clone());
    tokio::spawn(async move {
        run_instance(&service, &tenant, &info, &instance).await;
        service.registry.remove_instance(key);
        instance.0.send_modify(|state| state.is_removed = true);
    });
    Ok(Admission::Reserved { reservation, is_new: true })
}

impl RegistryState {
    /// Stops the instance that has been idle for longest, or else finds one that is stopping.
    fn evict_instance(&self, tenant_id: Option<TenantId>) -> Option<Instance> {
        let instances =
            self.instances.iter().filter(|(key, _)| tenant_id.is_none_or(|id| id == key.0));
        let idle_instances = instances.filter_map(|(_, instance)| {
            let state = instance.0.borrow();
            (state.lease_count == 0)
                .then(|| ((state.stop_reason.is_some(), state.idle_since), instance))
        });
        let (_, instance) = idle_instances.min_by_key(|(order, _)| *order)?;
        // Leases are reserved only under the registry's lock, so it is still idle.
        instance.stop_if_idle(Duration::ZERO);
        Some(instance.clone())
    }
}

impl Registry {
    pub fn count_instances(&self) -> usize {
        self.0.lock().instances.len()
    }

    /// Returns whether the connected instances and `added_count` more of the tenant's leave a reserve for later logins.
    pub fn has_room(&self, tenant_id: TenantId, max_count: usize, added_count: usize) -> bool {
        let registry = self.0.lock();
        let is_within_limit = |count: usize, limit: usize, tenant_id: Option<TenantId>| {
            let limit = limit - limit / RESERVED_INSTANCE_DIVISOR;
            let connected_instances = registry.instances.iter().filter(|(key, instance)| {
                tenant_id.is_none_or(|id| id == key.0) && instance.0.borrow().lease_count > 0
            });
            count + added_count <= limit || connected_instances.count() + added_count <= limit
        };
        let tenant_count = registry.tenants.get(&tenant_id).map_or(0, |(_, count)| *count);
        is_within_limit(registry.instances.len(), max_count, None)
            && is_within_limit(tenant_count, max_count / 2, Some(tenant_id))
    }

    pub fn has_instance(&self, key: InstanceKey) -> bool {
        self.0.lock().instances.contains_key(&key)
    }

    pub fn find_server(&self, key: InstanceKey) -> Option<Arc<Server>> {
        self.0.lock().instances.get(&key)?.0.borrow().server.clone()
    }

    /// Stops every instance with a fast shutdown, and waits until each has been removed.
    pub async fn stop_instances(&self) {
        self.0.lock().is_stopping.send_replace(true);
        let instances: Vec<_> = self.0.lock().instances.values().cloned().collect();
        for instance in &instances {
            instance.set_stop_reason(create_stopping_error());
        }
        for instance in instances {
            instance.wait_until_removed().await;
        }
    }

    pub async fn wait_until_stopping(&self) {
        let mut receiver = self.0.lock().is_stopping.subscribe();
        receiver.wait_for(|&is_stopping| is_stopping).await.expect("`self` holds the sender");
    }

    fn remove_instance(&self, key: InstanceKey) {
        let registry = &mut *self.0.lock();
        registry.instances.remove(&key);
        let (_, count) = registry.tenants.get_mut(&key.0).expect("the tenant has an instance");
        *count -= 1;
        if *count == 0 {
            registry.tenants.remove(&key.0);
        }
    }
}
