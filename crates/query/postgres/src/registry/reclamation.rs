//! Stops idle instances before their idle timeout, oldest first, while the node is short of a resource. A login
//! then need not wait for an eviction, and an instance that runs again soon need not restart.
//!
//! A burst of sessions takes memory faster than stops free it. So idle throwaways, of which a node can have
//! thousands, may only use resources that such a burst would not need.

use std::{sync::Weak, time::Duration};

use pagefork_sandbox::HeadroomGauge;
use tokio::time;

use super::{Instance, Registry};
use crate::Service;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A resource is short while less than this fraction of it is free.
const MIN_FREE_FRACTION: f64 = 0.125;
/// Throwaways stop unless, for one of these pairs, the fraction would still be free after that many instances have
/// grown to their limits. The second applies on large machines, where a burst takes longer to fill a quarter.
const SPARE_LEVELS: [(f64, u64); 2] = [(0.5, 1), (0.25, 8)];
/// They also stop while both fewer sessions than this and less than the first fraction of all can be added.
const MIN_SPARE_SESSION_COUNT: f64 = 512.0;
/// Its sessions, parallel workers and background processes.
const MAX_PROCESSES_PER_INSTANCE: u64 = 128;
/// An instance may stay idle for this fraction of the idle timeout even then. Otherwise a shortage that
/// other programs cause would restart a busy branch between its connections.
const MIN_IDLE_DIVISOR: u32 = 12;
/// One check stops this fraction of the candidates, because the next shows how much that has freed.
const STOPPED_DIVISOR: usize = 4;
/// That is more than a core can start within [`CHECK_INTERVAL`].
const MAX_STOPS_PER_CORE: usize = 4;

pub async fn reclaim_instances(service: Weak<Service>) {
    let gauge = HeadroomGauge::find_cgroups();
    loop {
        time::sleep(CHECK_INTERVAL).await;
        let Some(service) = service.upgrade() else { return };
        let instance_count = count_remaining_instances(&service.registry);
        if instance_count == 0 {
            continue;
        }
        let (headroom, limit_bytes) =
            (gauge.measure_headroom(), service.options.memory_limit_bytes);
        let descriptor_fraction = service.descriptors.measure_free_fraction(instance_count);
        let free_fraction = (1.0 - instance_count as f64 / service.max_instance_count as f64)
            .min(descriptor_fraction)
            .min(headroom.get_free_fraction(0, 0));
        let has_spare_headroom = SPARE_LEVELS.iter().any(|&(fraction, count)| {
            headroom.get_free_fraction(
                limit_bytes.saturating_mul(count),
                MAX_PROCESSES_PER_INSTANCE * count,
            ) >= fraction
        });
        let has_spare_descriptors = descriptor_fraction >= SPARE_LEVELS[0].0
            || descriptor_fraction * service.descriptors.get_capacity() as f64
                >= MIN_SPARE_SESSION_COUNT;
        let is_short = free_fraction < MIN_FREE_FRACTION;
        if is_short || !has_spare_headroom || !has_spare_descriptors {
            let mut instances =
                Vec::from_iter(service.registry.0.lock().instances.values().cloned());
            instances.retain(|instance| is_short || instance.0.borrow().is_throwaway);
            let max_count = MAX_STOPS_PER_CORE * service.core_count as usize;
            stop_oldest_instances(&instances, service.idle_timeout / MIN_IDLE_DIVISOR, max_count);
        }
    }
}

/// An instance that is stopping is about to free its resources.
fn count_remaining_instances(registry: &Registry) -> usize {
    registry.0.lock().instances.values().filter(|it| it.0.borrow().stop_reason.is_none()).count()
}

fn stop_oldest_instances(instances: &[Instance], min_idle_duration: Duration, max_count: usize) {
    let mut candidates = Vec::from_iter(instances.iter().filter_map(|instance| {
        let state = instance.0.borrow();
        let is_running = state.server.is_some() && state.stop_reason.is_none();
        (is_running && state.is_idle(min_idle_duration)).then_some((state.idle_since, instance))
    }));
    candidates.sort_unstable_by_key(|(idle_since, _)| *idle_since);
    for (_, instance) in &candidates[..candidates.len().div_ceil(STOPPED_DIVISOR).min(max_count)] {
        instance.stop_if_idle(min_idle_duration);
    }
}
