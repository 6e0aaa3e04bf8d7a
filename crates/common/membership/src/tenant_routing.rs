//! Finds the log partition of a tenant, and follows the redirects of the partitions that it has left.
//!
//! Invariant: a location is a hint. A partition answers for a tenant only while its catalog holds that tenant.

use std::{collections::BTreeMap, time::Duration};

use futures_util::future::join_all;
use pagefork_protocol::{
    Request,
    routing::{Routed, TenantRequest},
};
use pagefork_rpc::{Attempts, Outcome};
use pagefork_types::{Error, ErrorCode, PartitionId, Result, TenantId, TenantLocation, ensure};
use tokio::time::{self, Instant};

use crate::{Cluster, cluster::LocationHint};

const MIN_REDIRECT_DELAY: Duration = Duration::from_millis(2);
const MAX_REDIRECT_DELAY: Duration = Duration::from_millis(50);
/// The target of a move redirects to an earlier location until it has activated the tenant. If that lasts longer,
/// a forced recovery may have lost the move.
const HINT_EXPIRY_DELAY: Duration = Duration::from_millis(500);

/// The redirects of one request.
#[derive(Default)]
pub struct Redirects {
    /// The latest location in a redirect, and the timeout that began with it.
    last_location: Option<(TenantLocation, Attempts)>,
    delay: Duration,
}

impl Redirects {
    /// Returns once the request should be routed again. Fails unless `error` is `TenantMoved`.
    pub async fn follow_redirect(&mut self, cluster: &Cluster, error: Error) -> Result<()> {
        let ErrorCode::TenantMoved { tenant_id, location } = error.code else { return Err(error) };
        cluster.record_tenant_location(tenant_id, location);
        // A wait for a lock can span several moves.
        self.last_location.take_if(|(last_location, _)| *last_location < location);
        let (_, attempts) =
            self.last_location.get_or_insert_with(|| (location, Attempts::default()));
        ensure!(
            !attempts.has_timed_out(),
            Unavailable,
            "the tenant is moving to log partition {}, which does not serve it yet",
            cluster.locate_tenant(tenant_id)
        );
        // The target of a move redirects to an earlier location until it has activated the tenant.
        if !self.delay.is_zero() {
            Box::pin(time::sleep(self.delay)).await;
        }
        self.delay = (self.delay * 2).clamp(MIN_REDIRECT_DELAY, MAX_REDIRECT_DELAY);
        Ok(())
    }
}

impl Cluster {
    /// Returns the tenant's partition, according to the map and to the redirects that this node has received.
    pub fn locate_tenant(&self, tenant_id: TenantId) -> PartitionId {
        let map_location = self.0.map.borrow().locate_tenant(tenant_id);
        let location = self.0.tenant_locations.read().get(&tenant_id).map(|hint| hint.location);
        location.unwrap_or(map_location).max(map_location).partition_id
    }

    /// Records the location in a redirect.
    pub fn record_tenant_location(&self, tenant_id: TenantId, location: TenantLocation) {
        let (map_location, now) = (self.get_map().locate_tenant(tenant_id), Instant::now());
        let mut hints = self.0.tenant_locations.write();
        if let Some(hint) = hints.get_mut(&tenant_id)
            && location < hint.location
            && now < *hint.expiry_time.get_or_insert(now + HINT_EXPIRY_DELAY)
        {
            return;
        }
        if location > map_location {
            hints.insert(tenant_id, LocationHint { location, expiry_time: None });
        } else {
            hints.remove(&tenant_id);
        }
    }

    /// Keeps the order of `items` within each group.
    pub fn group_by_partition<T>(
        &self,
        items: impl IntoIterator<Item = T>,
        get_tenant_id: impl Fn(&T) -> TenantId,
    ) -> BTreeMap<PartitionId, Vec<T>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for item in items {
            groups.entry(self.locate_tenant(get_tenant_id(&item))).or_default().push(item);
        }
        groups
    }

    /// Calls `send_request` with the tenant's partition, and again after each `TenantMoved`.
    pub async fn route_to_tenant<T, F: Future<Output = Result<T>>>(
        &self,
        tenant_id: TenantId,
        mut send_request: impl FnMut(PartitionId) -> F,
    ) -> Result<T> {
        let mut redirects = Redirects::default();
        loop {
            let error = match send_request(self.locate_tenant(tenant_id)).await {
                Ok(response) => return Ok(response),
                Err(error) => error,
            };
            redirects.follow_redirect(self, error).await?;
        }
    }

    /// Like [`Self::submit_to_partition`], for the partition of the request's tenant.
    pub async fn submit_to_tenant<R: TenantRequest>(&self, request: &R) -> Result<R::Response> {
        self.call_tenant(request, Duration::ZERO, Outcome::into_result).await
    }

    /// Like [`Self::query_partition`], for the partition of the request's tenant.
    pub async fn query_tenant<R: TenantRequest>(&self, request: &R) -> Result<R::Response> {
        self.wait_on_tenant(request, Duration::ZERO).await
    }

    /// Like [`Self::query_tenant`], for a request that the leader may delay by `wait_duration`.
    pub async fn wait_on_tenant<R: TenantRequest>(
        &self,
        request: &R,
        wait_duration: Duration,
    ) -> Result<R::Response> {
        self.call_tenant(request, wait_duration, Outcome::into_read_result).await
    }

    async fn call_tenant<R: TenantRequest>(
        &self,
        request: &R,
        wait_duration: Duration,
        convert_outcome: fn(Outcome<R::Response>) -> Result<R::Response>,
    ) -> Result<R::Response> {
        let send_request = |partition_id| async move {
            let request = Routed { partition_id, request: request.clone() };
            let mut attempts = Attempts::new(wait_duration);
            convert_outcome(self.call_partition(partition_id, &request, &mut attempts).await)
        };
        self.route_to_tenant(request.get_tenant_id(), send_request).await
    }

    /// Sends one read to each partition of `tenant_ids`, and returns each result with its tenants.
    pub async fn query_tenants<R: Request>(
        &self,
        mut tenant_ids: Vec<TenantId>,
        create_request: impl Fn(PartitionId, Vec<TenantId>) -> R,
    ) -> Vec<(Vec<TenantId>, Result<R::Response>)> {
        let (mut results, mut redirects) = (Vec::new(), Redirects::default());
        while !tenant_ids.is_empty() {
            let groups = self.group_by_partition(std::mem::take(&mut tenant_ids), |&id| id);
            let queries = groups.into_iter().map(|(partition_id, group_ids)| {
                let request = create_request(partition_id, group_ids.clone());
                async move { (group_ids, self.query_partition(partition_id, &request).await) }
            });
            for (group_ids, result) in join_all(queries).await {
                match result {
                    Ok(response) => results.push((group_ids, Ok(response))),
                    Err(error) => match redirects.follow_redirect(self, error).await {
                        Ok(()) => tenant_ids.extend(group_ids),
                        Err(error) => results.push((group_ids, Err(error))),
                    },
                }
            }
        }
        results
    }
}
