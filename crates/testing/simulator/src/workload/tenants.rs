//! Creates, deletes and restores tenants, and reuses the names of deleted ones.

use std::{sync::Arc, time::Duration};

use pagefork_protocol::{
    Request,
    directory::{CreateTenant, DeleteTenant, ResolveTenant, RestoreTenant},
    lookup::GetBranch,
    quota::{Quota, Rate},
    tenant::{Engine, Principal, TenantSettings},
    tenant_moves::MoveTenant,
};
use pagefork_types::{ErrorCode, MAIN_BRANCH, Result};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use tokio::time;

use super::{Tenant, Worker};
use crate::model::{Certainty, Interval, TenantDeletion, TenantModel};

const RETENTION_SECONDS: [u64; 5] = [0, 0, 3, 15, 3600];
/// Such a tenant's reads and commits are slowed, and some are refused.
const TIGHT_QUOTA_PROBABILITY: f64 = 0.25;

impl Worker {
    pub async fn submit_to_controller<R: Request + Clone>(
        &self,
        request: &R,
    ) -> (Interval, Result<R::Response>) {
        self.workload.retry_until_definite(|| self.cluster.submit_to_controller(request)).await
    }

    pub async fn create_tenant(&mut self, name: &str) {
        let retention_seconds = *RETENTION_SECONDS.choose(&mut self.random).expect("not empty");
        let mut quota = Quota::default();
        let has_tight_quota = self.random.random_bool(TIGHT_QUOTA_PROBABILITY);
        if has_tight_quota {
            let page_size = u64::from(self.workload.scenario.layout.page_size);
            (quota.read_pages_per_second, quota.write_bytes_per_second) = (100, 20 * page_size);
        }
        let request = CreateTenant {
            request_key: self.random.random(),
            name: name.to_owned(),
            engine: Engine::Sqlite,
            settings: TenantSettings { retention_seconds, quota, ..Default::default() },
        };
        let (interval, result) = self.submit_to_controller(&request).await;
        let id = result.unwrap_or_else(|error| panic!("{request:?} returned {error:?}")).id;
        tracing::debug!(tenant_id = %id, ?request, ?interval);

        let request =
            GetBranch { tenant_id: id, principal: Principal::Admin, name: MAIN_BRANCH.into() };
        let get_branch = || self.cluster.query_tenant(&request);
        let (_, result) = self.workload.retry_until_definite(get_branch).await;
        let main = result.unwrap_or_else(|error| panic!("{request:?} returned {error:?}"));
        assert!(main.protected && main.logical_bytes == 0, "a new tenant has {main:?}");

        let retention = Duration::from_secs(retention_seconds);
        let mut model = TenantModel::new(id, retention, self.workload.faults.clone());
        if has_tight_quota {
            model.limited_rates = &[Rate::ReadPages, Rate::WriteBytes];
        }
        model.add_timeline(&main, None, interval);
        model.add_binding(MAIN_BRANCH, &main, interval);
        let mut tenants = self.workload.tenants.lock();
        assert!(tenants.iter().all(|tenant| tenant.id != id), "tenant_id={id} was reused");
        let (name, (branch_lock, move_lock)) = (name.to_owned(), Default::default());
        tenants.push(Arc::new(Tenant { id, name, model: model.into(), branch_lock, move_lock }));
    }

    /// Deletes the tenant, and after a delay restores it or creates another with its name.
    pub(super) async fn change_tenant(&mut self, tenant: &Tenant) {
        let workload = self.workload.clone();
        let Ok(_guard) = workload.directory_lock.try_lock() else { return };
        if tenant.model.lock().is_deleted() {
            return;
        }
        let purge = self.random.random_bool(0.2);
        self.delete_tenant(tenant, purge).await;
        time::sleep(Duration::from_millis(self.random.random_range(0..4000))).await;
        // A run ends by waiting until every deleted tenant is purged.
        let must_restore = !purge && tenant.model.lock().has_long_retention();
        if !((must_restore || self.random.random_bool(0.7)) && self.restore_tenant(tenant).await) {
            self.create_tenant(&tenant.name).await;
        }
    }

    /// Sometimes chooses the tenant's own partition.
    pub(super) async fn move_tenant(&mut self, tenant: &Tenant) {
        let Ok(_guard) = tenant.move_lock.try_lock() else { return };
        let map = self.cluster.get_map();
        let Some(target) = map.list_founded_partitions().choose(&mut self.random) else { return };
        let request = MoveTenant {
            request_key: self.random.random(),
            name: tenant.name.clone(),
            tenant_id: Some(tenant.id),
            partition_id: Some(target.id),
        };
        self.workload.write_started.notify_waiters();
        let (interval, result) = self.submit_to_controller(&request).await;
        tracing::debug!(?request, ?interval, ?result);
        let faults = &self.workload.faults;
        let partition_id = match result
            .unwrap_or_else(|error| panic!("{request:?} returned {error:?}"))
        {
            Ok(_) => {
                self.workload.count_event("tenant_moves");
                tenant.model.lock().accesses.push((interval, true));
                target.id
            }
            Err(error) => {
                if matches!(error.code, ErrorCode::TenantNotFound | ErrorCode::PreconditionFailed) {
                    tenant.model.lock().accesses.push((interval, false));
                } else {
                    assert!(
                        faults.is_caused_by_faults(&error, interval)
                            || (faults.has_lasting_faults(interval)
                                && error.message.contains("a move needs every replica")),
                        "{request:?} in {interval:?} failed without a fault: {error:?}"
                    );
                    self.workload.count_event("cancelled_tenant_moves");
                }
                let start = Interval { end: interval.start, ..interval };
                faults.find_partition(tenant.id, start).expect("move_lock excludes other moves")
            }
        };
        faults.add_move(tenant.id, interval, partition_id);
    }

    pub async fn delete_tenant(&mut self, tenant: &Tenant, purge: bool) {
        self.check_tenant_name(tenant).await;
        let name = tenant.name.clone();
        let request = DeleteTenant { request_key: self.random.random(), name, purge };
        let (deletion, result) = self.submit_to_controller(&request).await;
        tracing::debug!(tenant_id = %tenant.id, ?request, ?deletion);
        assert_eq!(result, Ok(()), "{request:?}");
        self.workload.count_event("tenant_deletions");
        {
            let mut model = tenant.model.lock();
            let purge = match purge || model.retention.is_zero() {
                true => deletion,
                false => model.get_deadline(deletion, model.retention),
            };
            model.deletions.push(TenantDeletion { deletion, purge, restoration: None });
        }
        self.check_tenant_name(tenant).await;
    }

    /// Returns whether the tenant was still restorable.
    async fn restore_tenant(&mut self, tenant: &Tenant) -> bool {
        let request = RestoreTenant {
            request_key: self.random.random(),
            name: tenant.name.clone(),
            tenant_id: Some(tenant.id),
        };
        let (interval, result) = self.submit_to_controller(&request).await;
        tracing::debug!(?request, ?interval, ?result);
        let mut model = tenant.model.lock();
        let purge = model.deletions.last().expect("the tenant was deleted").purge;
        let is_purged = model.has_passed(purge, interval);
        let is_expected = match &result {
            Ok(entry) => entry.id == tenant.id && is_purged != Certainty::Yes,
            Err(error) => error.code == ErrorCode::TenantNotFound && is_purged != Certainty::No,
        };
        assert!(is_expected, "{request:?} in {interval:?} returned {result:?}; purge={purge:?}");
        if result.is_ok() {
            self.workload.count_event("tenant_restorations");
            model.deletions.last_mut().expect("the tenant was deleted").restoration =
                Some(interval);
        }
        result.is_ok()
    }

    async fn check_tenant_name(&self, tenant: &Tenant) {
        let (_, result) =
            self.submit_to_controller(&ResolveTenant { name: tenant.name.clone() }).await;
        let is_deleted = tenant.model.lock().is_deleted();
        let expected = if is_deleted { Err(ErrorCode::TenantNotFound) } else { Ok(tenant.id) };
        let actual = result.map(|entry| entry.id).map_err(|error| error.code);
        assert_eq!(actual, expected, "tenant name {:?}", tenant.name);
    }
}
