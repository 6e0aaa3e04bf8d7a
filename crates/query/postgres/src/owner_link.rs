//! The route from this node to the owner of forwarded sessions. One request renews all sessions on it.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use pagefork_membership::Cluster;
use pagefork_protocol::{Request, cluster::Ping};
use pagefork_types::{Error, PartitionId, Result, error};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{sync::watch, time};
use tokio_util::sync::CancellationToken;

use crate::forwarding_protocol::{RenewSessions, RouteNumber, SessionId, WatchSession};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// A renewal that is unanswered for this long starts a search for another route.
const REROUTE_TIMEOUT: Duration = Duration::from_secs(1);

/// The newest link for each partition and owner's address.
#[derive(Default)]
pub struct OwnerLinks(Mutex<FxHashMap<(PartitionId, String), Weak<OwnerLink>>>);

pub struct OwnerLink {
    cluster: Cluster,
    partition_id: PartitionId,
    /// The address that the owner advertises.
    pub owner_address: String,
    /// `owner_address`, or its relayed form.
    route_address: watch::Sender<String>,
    sessions: Mutex<LinkSessions>,
}

#[derive(Default)]
struct LinkSessions {
    /// A token is cancelled when its session cannot be renewed.
    expiries: FxHashMap<SessionId, CancellationToken>,
    route_number: RouteNumber,
}

pub fn create_unreachable_owner_error() -> Error {
    error!(Unavailable, "the query node that runs the branch is unreachable; reconnect")
}

impl OwnerLinks {
    /// Returns a link whose current route is `route_address`.
    pub fn get_link(
        &self,
        cluster: &Cluster,
        partition_id: PartitionId,
        owner_address: &str,
        route_address: &str,
    ) -> Arc<OwnerLink> {
        let mut links = self.0.lock();
        let entry = links.entry((partition_id, owner_address.to_owned())).or_default();
        if let Some(link) = entry.upgrade().filter(|it| *it.route_address.borrow() == route_address)
        {
            return link;
        }
        let link = Arc::new(OwnerLink {
            cluster: cluster.clone(),
            partition_id,
            owner_address: owner_address.to_owned(),
            route_address: watch::Sender::new(route_address.to_owned()),
            sessions: Mutex::default(),
        });
        *entry = Arc::downgrade(&link);
        tokio::spawn(run_renewals(entry.clone()));
        link
    }
}

async fn run_renewals(link: Weak<OwnerLink>) {
    loop {
        time::sleep(RENEWAL_INTERVAL).await;
        let Some(link) = link.upgrade() else { return };
        let ids = Vec::from_iter(link.sessions.lock().expiries.keys().copied());
        let expired_ids = tokio::select! {
            result = link.call_owner(RenewSessions(ids.clone())) => result.unwrap_or(ids),
            () = link.search_routes() => continue,
        };
        let sessions = link.sessions.lock();
        expired_ids
            .iter()
            .filter_map(|id| sessions.expiries.get(id))
            .for_each(CancellationToken::cancel);
        // A session ends with its relay, so it leaves that as soon as it can.
        if *link.route_address.borrow() != link.owner_address {
            let link = link.clone();
            tokio::spawn(async move { link.try_route(link.owner_address.clone()).await });
        }
    }
}

impl OwnerLink {
    /// Renews a session that the owner has accepted, and cancels `expiry` if that fails.
    pub fn add_session(&self, id: SessionId, expiry: CancellationToken) {
        let mut sessions = self.sessions.lock();
        sessions.expiries.insert(id, expiry);
        self.notify_owner(WatchSession(id, sessions.route_number));
    }

    pub fn remove_session(&self, id: SessionId) {
        self.sessions.lock().expiries.remove(&id);
    }

    /// Returns once the link has no session.
    async fn search_routes(&self) {
        while !self.sessions.lock().expiries.is_empty() {
            time::sleep(REROUTE_TIMEOUT).await;
            let address =
                self.cluster.find_node_route(self.owner_address.clone(), self.partition_id).await;
            // A search that finds no route returns the direct address.
            self.try_route(address).await;
        }
    }

    /// Moves the sessions to `address` if that is a new route and answers a ping.
    async fn try_route(&self, address: String) {
        if *self.route_address.borrow() != address
            && self.cluster.get_rpc_client().call(&address, &Ping, REROUTE_TIMEOUT).await.is_ok()
        {
            let LinkSessions { expiries, route_number } = &mut *self.sessions.lock();
            self.route_address.send_replace(address);
            *route_number += 1;
            expiries.keys().for_each(|&id| self.notify_owner(WatchSession(id, *route_number)));
        }
    }

    /// Sends `request` again whenever the route changes.
    pub async fn call_owner<R: Request>(&self, request: R) -> Result<R::Response> {
        let mut routes = self.route_address.subscribe();
        loop {
            let response =
                self.cluster.get_rpc_client().send_request(&routes.borrow_and_update(), &request);
            tokio::select! {
                biased;
                _ = routes.changed() => {}
                result = response => return result.map_err(|cause| {
                    tracing::debug!(%cause, "lost a forwarded session");
                    create_unreachable_owner_error()
                }),
            }
        }
    }

    /// Queues `request` at once, and ignores its response.
    pub fn notify_owner(&self, request: impl Request) {
        drop(self.cluster.get_rpc_client().send_request(&self.route_address.borrow(), &request));
    }
}
