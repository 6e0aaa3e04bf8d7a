//! Cancel requests. One carries only its session's key, and may arrive at any query node, so a node
//! that does not know the key asks the others.
//!
//! Invariant: only requests from the same IP address delay one that has the address of its session's client.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use futures_util::{StreamExt, stream};
use pagefork_protocol::{cluster::NodeRole, define_request};
use pagefork_rpc::Router;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Semaphore, oneshot},
    time,
};

use crate::{Service, backend::BackendProcess, protocol_state::HeldRequestFlag, wire::CancelKey};

/// A request is not authenticated. With these two, a node compares at most 128 wrong keys a second with
/// those of all sessions, and as many from each IP address with those of that address's sessions.
const MAX_CONCURRENT_REQUESTS: usize = 32;
const WRONG_KEY_DELAY: Duration = Duration::from_millis(250);
/// The requests of this time share one message to each other node.
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
const MAX_CONCURRENT_NODES: usize = 64;
const CANCEL_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct CancelRequest {
    key: CancelKey,
    /// If present, it matches only a session from this address.
    client_ip: Option<IpAddr>,
}

/// The response has the indexes of the requests whose sessions the node has.
#[derive(Serialize, Deserialize)]
pub struct CancelStatements(Vec<CancelRequest>);
define_request!(425, CancelStatements => Vec<usize>);

/// Where a session's next cancel request goes.
#[derive(Default)]
pub struct CancelState(Mutex<Recipient>);

#[derive(Default)]
struct Recipient {
    /// A pooled client has none between its transactions.
    process: Option<BackendProcess>,
    /// Whether a request waits for a backend.
    is_waiting: bool,
    /// Whether the next request that reaches a backend must fail.
    is_pending: bool,
    is_pooled: bool,
}

impl CancelState {
    pub fn create_direct(process: BackendProcess) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Recipient { process: Some(process), ..Default::default() })))
    }

    pub fn create_pooled() -> Arc<Self> {
        Arc::new(Self(Mutex::new(Recipient { is_pooled: true, ..Default::default() })))
    }

    pub fn begin_wait(&self) {
        self.0.lock().is_waiting = true;
    }

    /// Precedes each write of a pooled client's requests to `process`.
    pub fn attach_process(&self, process: &BackendProcess) {
        let recipient = &mut *self.0.lock();
        recipient.process.get_or_insert_with(|| process.clone());
        recipient.is_waiting = false;
        if std::mem::take(&mut recipient.is_pending) {
            process.send_signal(Signal::USR2);
        }
    }

    /// An earlier signal reaches the process before or during the next client's `DISCARD ALL`.
    pub fn detach_process(&self) {
        self.0.lock().process = None;
    }

    /// Sends the signal that the postmaster would, or that of the library's `early_cancellation.rs`.
    fn cancel_request(&self, is_request_held: bool) {
        let recipient = &mut *self.0.lock();
        if recipient.is_waiting || (recipient.is_pooled && is_request_held) {
            recipient.is_pending = true;
        } else if let Some(process) = &recipient.process {
            process.send_signal(if is_request_held { Signal::USR2 } else { Signal::INT });
        }
    }
}

struct CancelTarget {
    state: Arc<CancelState>,
    is_request_held: HeldRequestFlag,
    client_ip: Option<IpAddr>,
}

/// The keys of the sessions whose backends run on this node.
pub struct CancelKeys {
    targets: Mutex<FxHashMap<CancelKey, CancelTarget>>,
    request_permits: Semaphore,
    /// Behind a load balancer, all tenants can have one address.
    permits_by_ip: Mutex<HashMap<IpAddr, Weak<Semaphore>>>,
    /// A sender is dropped if no node has the session.
    next_batch: Mutex<Vec<(CancelRequest, oneshot::Sender<()>)>>,
}

pub struct KeyRegistration<'a>(&'a CancelKeys, CancelKey);

impl Drop for KeyRegistration<'_> {
    fn drop(&mut self) {
        self.0.targets.lock().remove(&self.1);
    }
}

impl CancelKeys {
    pub fn new() -> Self {
        Self {
            targets: Mutex::default(),
            request_permits: Semaphore::new(MAX_CONCURRENT_REQUESTS),
            permits_by_ip: Mutex::default(),
            next_batch: Mutex::default(),
        }
    }

    fn get_ip_permits(&self, client_ip: IpAddr) -> Arc<Semaphore> {
        let mut permits_by_ip = self.permits_by_ip.lock();
        permits_by_ip.get(&client_ip).and_then(Weak::upgrade).unwrap_or_else(|| {
            let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_REQUESTS));
            permits_by_ip.retain(|_, permits| permits.strong_count() > 0);
            permits_by_ip.insert(client_ip, Arc::downgrade(&permits));
            permits
        })
    }

    pub fn add_key(
        &self,
        key: CancelKey,
        state: Arc<CancelState>,
        is_request_held: HeldRequestFlag,
        client_ip: Option<IpAddr>,
    ) -> KeyRegistration<'_> {
        self.targets.lock().insert(key, CancelTarget { state, is_request_held, client_ip });
        KeyRegistration(self, key)
    }

    /// Returns whether this node has the session.
    fn cancel_local_statement(&self, CancelRequest { key, client_ip }: CancelRequest) -> bool {
        self.targets
            .lock()
            .get(&key)
            .filter(|target| client_ip.is_none() || client_ip == target.client_ip)
            .inspect(|target| target.state.cancel_request(*target.is_request_held.lock()))
            .is_some()
    }
}

pub fn add_routes(service: &Arc<Service>, router: &mut Router) {
    router.add_route(service.clone(), |service, CancelStatements(requests)| async move {
        let cancel_at_index =
            |&index: &usize| service.cancel_keys.cancel_local_statement(requests[index]);
        Ok((0..requests.len()).filter(cancel_at_index).collect())
    });
}

pub async fn cancel_statement(service: &Arc<Service>, key: CancelKey, client_ip: IpAddr) {
    let permits = &service.cancel_keys.request_permits;
    let _permit = match permits.try_acquire() {
        Ok(permit) => Ok(permit),
        Err(_) => {
            let ip_permit = service.cancel_keys.get_ip_permits(client_ip).acquire_owned().await;
            if cancel_on_any_node(service, CancelRequest { key, client_ip: Some(client_ip) }).await
            {
                return;
            }
            time::sleep(WRONG_KEY_DELAY).await;
            drop(ip_permit);
            permits.acquire().await
        }
    };
    if !cancel_on_any_node(service, CancelRequest { key, client_ip: None }).await {
        time::sleep(WRONG_KEY_DELAY).await;
    }
}

/// Returns whether a node has the session.
async fn cancel_on_any_node(service: &Arc<Service>, request: CancelRequest) -> bool {
    if service.cancel_keys.cancel_local_statement(request) {
        return true;
    }
    let (sender, receiver) = oneshot::channel();
    {
        let mut batch = service.cancel_keys.next_batch.lock();
        if batch.is_empty() {
            tokio::spawn(send_next_batch(service.clone()));
        }
        batch.push((request, sender));
    }
    receiver.await.is_ok()
}

async fn send_next_batch(service: Arc<Service>) {
    time::sleep(BATCH_INTERVAL).await;
    let batch = std::mem::take(&mut *service.cancel_keys.next_batch.lock());
    let (requests, senders): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    let mut senders = FxHashMap::from_iter(senders.into_iter().enumerate());
    let (cluster, message) = (&service.cluster, &CancelStatements(requests));
    let map = cluster.get_map();
    let addresses = map.list_nodes(NodeRole::Query).map(|node| node.descriptor.address.clone());
    let addresses = Vec::from_iter(addresses.filter(|address| *address != service.address));
    // A key names no tenant, so the replicas of the first partition relay across a cut link.
    let Some(partition_id) = map.partitions.first().map(|partition| partition.id) else { return };
    let ask_node = |address: String| async move {
        let address = cluster.find_node_route(address, partition_id).await;
        cluster.get_rpc_client().call(&address, message, CANCEL_TIMEOUT).await.unwrap_or_default()
    };
    let mut responses =
        stream::iter(addresses).map(ask_node).buffer_unordered(MAX_CONCURRENT_NODES);
    while let Some(indexes) = responses.next().await {
        for sender in indexes.iter().filter_map(|index| senders.remove(index)) {
            let _ = sender.send(());
        }
    }
}
