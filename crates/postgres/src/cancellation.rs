//! Cancel requests. One carries only its session's key, and may arrive at any query node, so a node
//! that does not know the key asks the others.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream};
use pagefork_protocol::{cluster::NodeRole, define_request};
use pagefork_rpc::Router;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tokio::{sync::Semaphore, time};

use crate::{Service, backend::BackendProcess, wire::CancelKey};

/// A request is not authenticated. These two limit a node to 128 wrong keys a second, which bounds
/// both the guessing of keys and the messages between nodes.
const MAX_CONCURRENT_REQUESTS: usize = 32;
const WRONG_KEY_DELAY: Duration = Duration::from_millis(250);
const MAX_CONCURRENT_NODES: usize = 64;
const CANCEL_TIMEOUT: Duration = Duration::from_secs(3);

/// The response is whether the node has the session.
#[derive(Serialize, Deserialize)]
pub struct CancelStatement(CancelKey);
define_request!(425, CancelStatement => bool);

/// The keys of the sessions whose backends run on this node.
pub struct CancelKeys {
    processes: Mutex<FxHashMap<CancelKey, BackendProcess>>,
    request_permits: Semaphore,
}

pub struct KeyRegistration<'a>(&'a CancelKeys, CancelKey);

impl Drop for KeyRegistration<'_> {
    fn drop(&mut self) {
        self.0.processes.lock().remove(&self.1);
    }
}

impl CancelKeys {
    pub fn new() -> Self {
        Self {
            processes: Mutex::default(),
            request_permits: Semaphore::new(MAX_CONCURRENT_REQUESTS),
        }
    }

    pub fn add_key(&self, key: CancelKey, process: BackendProcess) -> KeyRegistration<'_> {
        self.processes.lock().insert(key, process);
        KeyRegistration(self, key)
    }

    /// Sends the signal that the postmaster would, and returns whether this node has the session.
    fn cancel_local_statement(&self, key: CancelKey) -> bool {
        self.processes
            .lock()
            .get(&key)
            .inspect(|process| process.send_signal(Signal::INT))
            .is_some()
    }
}

pub fn add_routes(service: &Arc<Service>, router: &mut Router) {
    router.add_route(service.clone(), |service, CancelStatement(key)| async move {
        Ok(service.cancel_keys.cancel_local_statement(key))
    });
}

pub async fn cancel_statement(service: &Service, key: CancelKey) {
    let _permit = service.cancel_keys.request_permits.acquire().await;
    if service.cancel_keys.cancel_local_statement(key) {
        return;
    }
    let map = service.cluster.get_map();
    let addresses = map.list_nodes(NodeRole::Query).map(|node| node.descriptor.address.clone());
    let addresses = Vec::from_iter(addresses.filter(|address| *address != service.address));
    let ask_node = |address: String| async move {
        let rpc_client = service.cluster.get_rpc_client();
        rpc_client.call(&address, &CancelStatement(key), CANCEL_TIMEOUT).await == Ok(true)
    };
    let responses = stream::iter(addresses).map(ask_node).buffer_unordered(MAX_CONCURRENT_NODES);
    if !responses.any(std::future::ready).await {
        time::sleep(WRONG_KEY_DELAY).await;
    }
}
