//! The state that an instance's task shares with the registry and with its sessions.

use std::{sync::Arc, time::Duration};

use pagefork_types::{Error, error};
use tokio::{sync::watch, time::Instant};

use crate::server::Server;

/// Background work, such as autovacuum, delays an idle stop by at most this time.
const MAX_WORK_DELAY: Duration = Duration::from_secs(600);
/// A server has no such work if it accesses no file for this fraction of the idle timeout.
const WORK_INTERVAL_DIVISOR: u32 = 12;

/// Clones share the state.
#[derive(Clone)]
pub struct Instance(pub(super) watch::Sender<InstanceState>);

pub(super) struct InstanceState {
    /// Present once it accepts connections.
    pub(super) server: Option<Arc<Server>>,
    pub(super) is_throwaway: bool,
    pub(super) lease_count: usize,
    pub(super) idle_since: Instant,
    /// Present once it accepts no more sessions.
    pub(super) stop_reason: Option<Error>,
    pub(super) is_removed: bool,
}

impl InstanceState {
    pub(super) fn is_idle(&self, min_duration: Duration) -> bool {
        self.lease_count == 0 && self.idle_since.elapsed() >= min_duration
    }
}

/// Keeps an instance from stopping for idleness.
pub struct InstanceLease {
    pub server: Arc<Server>,
    pub(super) reservation: Reservation,
}

pub struct Reservation(pub(super) Instance);

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.0.send_if_modified(|state| {
            state.lease_count -= 1;
            state.idle_since = Instant::now();
            state.lease_count == 0
        });
    }
}

impl InstanceLease {
    pub async fn wait_for_stop_reason(&self) {
        self.reservation.0.wait_until(|state| state.stop_reason.is_some()).await;
    }

    pub fn get_stop_reason(&self) -> Option<Error> {
        self.reservation.0.get_stop_reason()
    }
}

impl Instance {
    pub(super) fn new(is_throwaway: bool) -> Self {
        Self(watch::Sender::new(InstanceState {
            server: None,
            is_throwaway,
            lease_count: 0,
            idle_since: Instant::now(),
            stop_reason: None,
            is_removed: false,
        }))
    }

    /// Returns `None` if it is stopping.
    pub(super) fn reserve_lease(&self) -> Option<Reservation> {
        let mut is_reserved = false;
        self.0.send_if_modified(|state| {
            is_reserved = state.stop_reason.is_none();
            state.lease_count += usize::from(is_reserved);
            false
        });
        is_reserved.then(|| Reservation(self.clone()))
    }

    pub(super) async fn wait_until(&self, condition: impl FnMut(&InstanceState) -> bool) {
        self.0.subscribe().wait_for(condition).await.expect("`self` is a sender");
    }

    pub fn set_server(&self, server: Arc<Server>) {
        self.0.send_modify(|state| state.server = Some(server));
    }

    /// Returns `None` if it did not start.
    pub(super) async fn wait_for_server(&self) -> Option<Arc<Server>> {
        self.wait_until(|state| state.server.is_some() || state.is_removed).await;
        self.0.borrow().server.clone()
    }

    pub(super) async fn wait_until_removed(&self) {
        self.wait_until(|state| state.is_removed).await;
    }

    pub fn get_stop_reason(&self) -> Option<Error> {
        self.0.borrow().stop_reason.clone()
    }

    /// Keeps an earlier reason.
    pub fn set_stop_reason(&self, reason: Error) {
        self.0.send_modify(|state| state.stop_reason = state.stop_reason.take().or(Some(reason)));
    }

    pub(super) fn stop_if_idle(&self, idle_timeout: Duration) -> bool {
        self.0.send_if_modified(|state| {
            let is_idle = state.is_idle(idle_timeout);
            if is_idle {
                state
                    .stop_reason
                    .get_or_insert_with(|| error!(Unavailable, "the instance is idle"));
            }
            is_idle
        })
    }

    /// Returns once it has a stop reason. It gets one after `idle_timeout` without a lease.
    pub async fn wait_until_stopping(&self, idle_timeout: Duration) {
        self.wait_until_stopping_after_work(idle_timeout, || 0).await;
    }

    /// Like [`Self::wait_until_stopping`], but an idle stop also waits while `count_operations` increases.
    pub async fn wait_until_stopping_after_work(
        &self,
        idle_timeout: Duration,
        count_operations: impl Fn() -> u64,
    ) {
        let (interval, mut delay) = (idle_timeout / WORK_INTERVAL_DIVISOR, Duration::ZERO);
        let stop_when_idle = async {
            while !self.stop_if_idle(idle_timeout + delay) {
                self.wait_until(|state| state.lease_count == 0).await;
                let deadline = self.0.borrow().idle_since + idle_timeout - interval;
                tokio::time::sleep_until(deadline).await;
                if !interval.is_zero() {
                    let previous_count = count_operations();
                    tokio::time::sleep(interval).await;
                    delay = MAX_WORK_DELAY * u32::from(count_operations() != previous_count);
                }
            }
        };
        tokio::select! {
            () = stop_when_idle => {}
            () = self.wait_until(|state| state.stop_reason.is_some()) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn delay_an_idle_stop_for_bounded_work() {
        for (work_seconds, expected_seconds) in [(0, 60), (100, 105), (9000, 660)] {
            let start_time = Instant::now();
            let count_operations = || start_time.elapsed().as_secs().min(work_seconds);
            Instance::new(false)
                .wait_until_stopping_after_work(Duration::from_secs(60), count_operations)
                .await;
            assert_eq!(start_time.elapsed().as_secs(), expected_seconds);
        }
    }
}
