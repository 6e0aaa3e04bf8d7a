//! Searches for relayed addresses of nodes that do not respond directly.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared, join_all, select_ok},
};
use pagefork_protocol::cluster::Ping;
use pagefork_rpc::{RpcClient, format_relayed_address};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{sync::oneshot, time};

use crate::relay::is_reachable;

/// Includes the TLS handshake of each hop.
const RELAYED_PING_TIMEOUT: Duration = Duration::from_millis(500);
/// Replaces [`RELAYED_PING_TIMEOUT`] if the relays have responded only to a repeated ping.
const SLOW_RELAYED_PING_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_DIRECT_PING_RETRIES: usize = 2;
/// A probe opens a connection for each route that it tries, and only a repeated probe reuses it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
const RESULT_TTL: Duration = Duration::from_secs(1);

/// Relayed addresses, by the address that their target advertises.
pub(crate) type RelayedRoutes = BTreeMap<String, String>;

/// The targets and the additional relays of a search.
type SearchKey = (Vec<String>, Vec<String>);

pub(crate) struct RouteSearches {
    /// Sends all probes. It has its own connections, so that a busy link is not taken for a cut one.
    pub rpc: RpcClient,
    /// The searches that are running, or that ended less than [`RESULT_TTL`] ago.
    results: Mutex<FxHashMap<SearchKey, Shared<BoxFuture<'static, RelayedRoutes>>>>,
}

impl RouteSearches {
    pub fn new(rpc: &RpcClient) -> Self {
        Self { rpc: rpc.create_client_with_idle_timeout(IDLE_TIMEOUT), results: Mutex::default() }
    }

    /// Like [`Self::find_relayed_routes`], for a request that has already tried `members`. If all of them
    /// respond through `rpc`, the leader is only slow, and no further connection is opened.
    pub async fn find_member_routes(
        self: &Arc<Self>,
        rpc: &RpcClient,
        members: Vec<String>,
        relays: Vec<String>,
    ) -> RelayedRoutes {
        let results = join_all(members.iter().map(|member| is_reachable(rpc, member))).await;
        if !results.contains(&false) {
            return RelayedRoutes::new();
        }
        let reached_members =
            members.iter().zip(results).filter(|it| it.1).map(|it| it.0.clone()).collect();
        self.share_search((members, relays), reached_members).await
    }

    /// Returns a route to each of `targets` that responds only through other `targets` or `relays`.
    /// Calls with equal arguments share one search, so the ping count is independent of the load.
    pub async fn find_relayed_routes(
        self: &Arc<Self>,
        targets: Vec<String>,
        relays: Vec<String>,
    ) -> RelayedRoutes {
        self.share_search((targets, relays), Vec::new()).await
    }

    /// Like [`Self::find_relayed_routes`], for a request that is not retried. A cached route that no
    /// longer responds is replaced, if the other `relays` reach `target`.
    pub async fn find_responding_route(
        self: &Arc<Self>,
        target: &str,
        mut relays: Vec<String>,
    ) -> Option<String> {
        let targets = vec![target.to_owned()];
        let route =
            self.find_relayed_routes(targets.clone(), relays.clone()).await.remove(target)?;
        if self.rpc.call(&route, &Ping, RELAYED_PING_TIMEOUT).await.is_ok() {
            return Some(route);
        }
        relays.retain(|relay| !route.split(' ').any(|hop| hop == relay));
        self.find_relayed_routes(targets, relays).await.remove(target).or(Some(route))
    }

    /// `reached_nodes` have just responded, so the search opens no direct connection to them.
    async fn share_search(
        self: &Arc<Self>,
        key: SearchKey,
        reached_nodes: Vec<String>,
    ) -> RelayedRoutes {
        let start_search = |key: &SearchKey| {
            let (searches, key) = (self.clone(), key.clone());
            let (sender, receiver) = oneshot::channel();
            tokio::spawn(async move {
                let _ =
                    sender.send(search_routes(&searches.rpc, &key.0, &key.1, &reached_nodes).await);
                time::sleep(RESULT_TTL).await;
                searches.results.lock().remove(&key);
            });
            receiver.map(Result::unwrap_or_default).boxed().shared()
        };
        let search = self.results.lock().entry(key).or_insert_with_key(start_search).clone();
        search.await
    }
}

/// Searches breadth-first, so each route has the fewest possible relays.
async fn search_routes(
    rpc: &RpcClient,
    targets: &[String],
    relays: &[String],
    reached_nodes: &[String],
) -> RelayedRoutes {
    let (mut routes, mut frontier, mut unreached_nodes) =
        (RelayedRoutes::new(), Vec::new(), Vec::new());
    for nodes in [targets, relays] {
        let results = join_all(nodes.iter().map(|node| async move {
            reached_nodes.contains(node) || is_reachable(rpc, node).await
        }))
        .await;
        for (node, has_responded) in nodes.iter().zip(results) {
            if has_responded { &mut frontier } else { &mut unreached_nodes }.push(node.clone());
        }
        if unreached_nodes.is_empty() {
            return routes;
        }
    }
    // If no node has responded, the links may only be slow. A connection's setup continues after its ping times out.
    // Callers that pass no `relays` repeat the whole search.
    let mut timeout = RELAYED_PING_TIMEOUT;
    for _ in 0..MAX_DIRECT_PING_RETRIES {
        if relays.is_empty() || !frontier.is_empty() {
            break;
        }
        let results = join_all(unreached_nodes.iter().map(|node| is_reachable(rpc, node))).await;
        frontier
            .extend(unreached_nodes.iter().zip(results).filter(|it| it.1).map(|it| it.0.clone()));
        unreached_nodes.retain(|node| !frontier.contains(node));
        timeout = SLOW_RELAYED_PING_TIMEOUT;
    }
    while !frontier.is_empty() && unreached_nodes.iter().any(|node| targets.contains(node)) {
        let (nodes, relays) = (std::mem::take(&mut unreached_nodes), std::mem::take(&mut frontier));
        let results =
            join_all(nodes.iter().map(|node| ping_through_relays(rpc, node, &relays, timeout)))
                .await;
        for (node, result) in nodes.into_iter().zip(results) {
            let Some(address) = result else {
                unreached_nodes.push(node);
                continue;
            };
            if targets.contains(&node) {
                routes.insert(node, address.clone());
            }
            frontier.push(address);
        }
    }
    routes
}

/// Returns the relayed address at which `target` responds first. `relays` must not be empty.
async fn ping_through_relays(
    rpc: &RpcClient,
    target: &str,
    relays: &[String],
    timeout: Duration,
) -> Option<String> {
    let pings = relays.iter().map(|relay| {
        let address = format_relayed_address(target, relay);
        async move { rpc.call(&address, &Ping, timeout).await.map(|()| address) }.boxed()
    });
    select_ok(pings).await.ok().map(|(address, _)| address)
}
