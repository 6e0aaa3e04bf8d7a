//! Requests to a branch's owner that must not wait for a node that is paused or cut off.

use std::time::Duration;

use pagefork_protocol::{Request, cluster::Ping};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{self, Instant};

use crate::Service;

/// While a request waits for another node, it pings that node at this interval.
const PING_INTERVAL: Duration = Duration::from_millis(200);
/// After a ping has timed out, forks do not wait for that node for this long.
const SILENCE_DURATION: Duration = Duration::from_secs(5);

/// When each owner's address last missed a ping with each timeout. An owner can keep its lease although this node cannot reach it.
#[derive(Default)]
pub struct SilentOwners(Mutex<FxHashMap<(String, Duration), Instant>>);

/// Returns once a ping has failed.
async fn wait_for_silence(service: &Service, address: &str, ping_timeout: Duration) {
    time::sleep(PING_INTERVAL).await;
    while service.cluster.get_rpc_client().call(address, &Ping, ping_timeout).await.is_ok() {
        time::sleep(PING_INTERVAL).await;
    }
}

/// Returns `None` if the call fails, or if the owner misses a ping or has recently missed one.
pub async fn call_responsive_owner<R: Request>(
    service: &Service,
    address: &str,
    request: &R,
    timeout: Duration,
    ping_timeout: Duration,
) -> Option<R::Response> {
    let (silent_owners, key) = (&service.silent_owners.0, (address.to_owned(), ping_timeout));
    if silent_owners.lock().get(&key).is_some_and(|time| time.elapsed() < SILENCE_DURATION) {
        return None;
    }
    tokio::select! {
        result = service.cluster.get_rpc_client().call(address, request, timeout) => result.ok(),
        () = wait_for_silence(service, address, ping_timeout) => {
            silent_owners.lock().insert(key, Instant::now());
            None
        }
    }
}
