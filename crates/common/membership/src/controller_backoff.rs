//! Slows a node's reaction to a controller that fails or is late, in proportion to the cluster's size.
//!
//! All nodes see such a fault at once. Their retries together must not exceed the traffic of a healthy cluster,
//! and their probes, which each need several TLS handshakes, must stay far below it.

use std::{sync::Arc, time::Duration};

use pagefork_platform::RandomSource;
use pagefork_protocol::{cluster::ClusterMap, define_request};
use pagefork_rpc::Router;
use pagefork_scheduler::TokenBucket;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::Instant};

/// A cluster of up to this many nodes has no backoff.
const SMALL_CLUSTER_NODE_COUNT: usize = 50;
const INTERVAL_PER_NODE: Duration = Duration::from_millis(2);
/// A node without a map does not know the cluster's size, and may be starting with all other nodes.
const JOINING_PROBE_INTERVAL: Duration = Duration::from_secs(8);
/// Its retries slow down with a share of the time since its start, up to the interval for 1,000 nodes.
const MAX_JOINING_INTERVAL: Duration = Duration::from_secs(2);
const JOINING_TIME_DIVISOR: u32 = 8;
/// The interval between probes doubles this often.
const MAX_PROBE_DOUBLING_COUNT: u32 = 4;
/// Each controller permits this many probes ahead of their schedule.
const EARLY_PROBES_PER_SECOND: u64 = 1;
const EARLY_PROBE_BURST_DURATION: Duration = Duration::from_secs(4);

/// A joining node asks a controller that has redirected it whether it may probe the leader through it now. Only that
/// controller can tell one node that is cut off from many that overload the leader.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReserveProbe;
define_request!(189, ReserveProbe => bool);

/// For every controller, also a follower.
pub fn add_probe_route(router: &mut Router) {
    let bucket =
        TokenBucket::new(EARLY_PROBES_PER_SECOND, EARLY_PROBE_BURST_DURATION, Instant::now());
    router.add_route(Arc::new(Mutex::new(bucket)), |bucket, ReserveProbe| {
        std::future::ready(Ok(bucket.lock().try_reserve(1, Duration::ZERO, Instant::now()).is_ok()))
    });
}

#[derive(Clone, Copy)]
pub(crate) enum ProbeKind {
    Relay,
    RouteSearch,
}

/// The state that all of a node's requests to the controller share.
pub(crate) struct ControllerBackoff {
    map: watch::Receiver<Arc<ClusterMap>>,
    start_time: Instant,
    random: Arc<dyn RandomSource>,
    /// For each `ProbeKind` since the last response: the earliest time of the next probe, and the count so far.
    probe_schedules: Mutex<[Option<(Instant, u32)>; 2]>,
}

impl ControllerBackoff {
    pub fn new(map: watch::Receiver<Arc<ClusterMap>>, random: Arc<dyn RandomSource>) -> Self {
        Self { map, start_time: Instant::now(), random, probe_schedules: Mutex::default() }
    }

    /// Returns 0.5 to 1.5 times the interval for this cluster, with `joining_interval` if its size is unknown.
    fn generate_interval(&self, joining_interval: Duration) -> Duration {
        let interval = match self.map.borrow().nodes.len() {
            0 => joining_interval,
            count => INTERVAL_PER_NODE * count.saturating_sub(SMALL_CLUSTER_NODE_COUNT) as u32,
        };
        interval * (128 + u32::from(self.random.generate_u64() as u8)) / 256
    }

    /// Returns the time to add to the delay before a retry.
    pub fn generate_retry_delay(&self) -> Duration {
        self.generate_interval(
            MAX_JOINING_INTERVAL.min(self.start_time.elapsed() / JOINING_TIME_DIVISOR),
        )
    }

    /// Returns whether a probe may start now, and then postpones the next one.
    pub fn try_start_probe(&self, kind: ProbeKind) -> bool {
        let (interval, now) = (self.generate_interval(JOINING_PROBE_INTERVAL), Instant::now());
        let mut schedules = self.probe_schedules.lock();
        let (time, count) = schedules[kind as usize].get_or_insert((now + interval, 0));
        let is_due = *time <= now;
        if is_due {
            *count = (*count + 1).min(MAX_PROBE_DOUBLING_COUNT);
            *time = now + interval * (1 << *count);
        }
        is_due
    }

    pub fn is_joining(&self) -> bool {
        self.map.borrow().nodes.is_empty()
    }

    pub fn record_response(&self) {
        *self.probe_schedules.lock() = Default::default();
    }
}
