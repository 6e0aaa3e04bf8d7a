//! Remembers the owners of the pinned SQLite branches that this node has seen. It affects only where requests run.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use pagefork_protocol::ownership::NodeLeaseState;
use quick_cache::{UnitWeighter, sync::Cache};
use rustc_hash::FxBuildHasher;
use tokio::time::Instant;

use super::{BranchKey, PinnedBranches, get_branch_key};
use crate::{BranchAddress, Client};

const MAX_ROUTE_COUNT: usize = 16_384;
const MAX_ROUTE_AGE: Duration = Duration::from_secs(1);

/// `None` until the first lookup of the branch's owner.
pub(super) struct Routes(Cache<BranchKey, Option<Route>, UnitWeighter, FxBuildHasher>);

#[derive(Clone)]
struct Route {
    owner_address: String,
    owner_lease: NodeLeaseState,
    lookup_time: Instant,
}

impl Default for Routes {
    fn default() -> Self {
        let (capacity, lifecycle) = (MAX_ROUTE_COUNT as u64, Default::default());
        Self(Cache::with(MAX_ROUTE_COUNT, capacity, UnitWeighter, FxBuildHasher, lifecycle))
    }
}

impl Routes {
    pub fn remove_route(&self, key: &BranchKey) {
        self.0.remove(key);
    }
}

impl PinnedBranches {
    pub(super) fn add_route(&self, branch: &BranchAddress) {
        self.is_used.store(true, Relaxed);
        let Ok(_) = (self.routes.0).get_or_insert_with(&get_branch_key(branch), || {
            Ok::<_, std::convert::Infallible>(None)
        });
    }
}

impl Client {
    /// Returns the address of another node that owns the branch and is probably reachable. It sends no request
    /// unless this node has seen that the branch is pinned.
    pub async fn find_pinned_owner(&self, branch: &BranchAddress) -> Option<String> {
        let pinned = &self.0.pinned;
        if !pinned.is_used.load(Relaxed) || pinned.find_local_branch(branch).is_some() {
            return None;
        }
        let route = Box::pin(self.find_route(branch)).await?;
        let is_remote = Some(&route.owner_address) != pinned.address.get();
        (is_remote && route.owner_lease == NodeLeaseState::Current).then_some(route.owner_address)
    }

    /// That is the case after a restart.
    pub(super) async fn is_pinned_to_this_node(&self, branch: &BranchAddress) -> bool {
        let route = self.find_route(branch).await;
        route.is_some_and(|it| Some(&it.owner_address) == self.0.pinned.address.get())
    }

    async fn find_route(&self, branch: &BranchAddress) -> Option<Route> {
        let (routes, key) = (&self.0.pinned.routes.0, get_branch_key(branch));
        let route = routes.get(&key)?;
        if let Some(route) = route.filter(|it| it.lookup_time.elapsed() < MAX_ROUTE_AGE) {
            return Some(route);
        }
        let lookup_time = Instant::now();
        let Some(info) = self.find_owner(branch).await.ok().filter(|it| it.snapshot.is_pinned)
        else {
            routes.remove(&key);
            return None;
        };
        let owner_lease = info.owner_lease;
        let route =
            info.owner.map(|it| Route { owner_address: it.address, owner_lease, lookup_time });
        routes.insert(key, route.clone());
        route
    }
}
