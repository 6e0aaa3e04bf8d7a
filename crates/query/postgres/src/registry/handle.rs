//! The state that an instance's task shares with the registry and with its sessions.

use std::{sync::Arc, time::Duration};

use pagefork_types::{Error, error};
use tokio::{sync::watch, time::Instant};

use crate::server::Server;

/// Clones share the state.
#[derive(Clone)]
pub struct Instance(pub(super) watch::Sender<InstanceState>);

pub(super) struct InstanceState {
    /// Present once it accepts connections.
    pub(super) server: Option<Arc<Server>>,
    pub(super) lease_count: usize,
    pub(super) idle_since: Instant,
    /// Present once it accepts no more sessions.
    pub(super) stop_reason: Option<Error>,
    pub(super) is_removed: bool,
}

/// Keeps an instance from stopping for idleness.
pub struct InstanceLease {
    pub server: Arc<Server>,
    pub(super) reservation: Reservation,
}

pub(super) struct Reservation(pub(super) Instance);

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
    pub fn get_stop_reason(&self) -> Option<Error> {
        self.reservation.0.0.borrow().stop_reason.clone()
    }
}

impl Instance {
    pub(super) fn new() -> Self {
        Self(watch::Sender::new(InstanceState {
            server: None,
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

    /// Keeps an earlier reason.
    pub fn set_stop_reason(&self, reason: Error) {
        self.0.send_modify(|state| state.stop_reason = state.stop_reason.take().or(Some(reason)));
    }

    pub(super) fn stop_if_idle(&self, idle_timeout: Duration) -> bool {
        self.0.send_if_modified(|state| {
            let is_idle = state.lease_count == 0 && state.idle_since.elapsed() >= idle_timeout;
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
        let stop_when_idle = async {
            while !self.stop_if_idle(idle_timeout) {
                self.wait_until(|state| state.lease_count == 0).await;
                let deadline = self.0.borrow().idle_since + idle_timeout;
                tokio::time::sleep_until(deadline).await;
            }
        };
        tokio::select! {
            () = stop_when_idle => {}
            () = self.wait_until(|state| state.stop_reason.is_some()) => {}
        }
    }
}
