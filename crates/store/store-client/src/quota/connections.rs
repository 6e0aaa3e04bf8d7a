//! The quota `max_connections`.
//!
//! Invariant: apart from spare connections, this node opens no more than the leader has reserved
//! for it.

use std::time::Duration;

use pagefork_protocol::quota::QuotaGrant;
use pagefork_types::{Error, Result, error};
use tokio::time;

use super::TenantQuota;

/// Long enough for another query node to return a reservation, which takes two reports.
const CONNECTION_WAIT_TIMEOUT: Duration = Duration::from_millis(500);
/// Further connections are refused without a wait, unless `max_connections` is larger.
const MAX_WAITING_COUNT: u64 = 256;

#[derive(Default)]
pub(super) struct ConnectionCounts {
    pub open_count: u64,
    waiting_count: u64,
    /// The peak of open and waiting connections since the last report.
    peak_count: u64,
    requested_count: u64,
    reserved_count: u64,
    spare_count: u64,
    /// Whether the leader reserved fewer connections than the last report requested.
    is_exhausted: bool,
}

impl ConnectionCounts {
    fn try_open(&mut self) -> bool {
        let is_admitted = self.open_count < self.reserved_count + self.spare_count;
        self.open_count += u64::from(is_admitted);
        is_admitted
    }

    fn update_peak_count(&mut self) {
        self.peak_count = self.peak_count.max(self.open_count + self.waiting_count);
    }

    /// Returns the connections to request, and gives up the reservation beyond them.
    pub fn take_peak_count(&mut self) -> u64 {
        self.requested_count =
            std::mem::replace(&mut self.peak_count, self.open_count + self.waiting_count);
        self.reserved_count = self.reserved_count.min(self.requested_count);
        self.requested_count
    }

    /// Without a grant, the quota applies to this node alone.
    pub fn apply_grant(&mut self, grant: Option<&QuotaGrant>, max_connections: u64) {
        (self.reserved_count, self.spare_count) = grant.map_or((max_connections, 0), |grant| {
            (grant.connection_count, grant.spare_connection_count)
        });
        self.is_exhausted = self.reserved_count < self.requested_count;
    }

    /// Without spares, another node may be waiting for this node's unused reservation.
    pub fn has_spares(&self) -> bool {
        self.spare_count > 0
    }

    /// Returns whether a connection waits, or a reservation can be returned.
    pub fn needs_report(&self) -> bool {
        self.waiting_count > 0 || self.requested_count > self.open_count
    }
}

/// Counts as one of the tenant's connections until it is dropped.
#[must_use]
pub struct ConnectionPermit(TenantQuota);

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let mut state = self.0.lock_for_use();
        state.connections.open_count -= 1;
        if state.connections.waiting_count > 0 {
            drop(state);
            self.0.0.state_changed.notify_one();
        }
    }
}

/// Counts as a waiting connection until it is dropped.
struct ConnectionWaiter<'a>(&'a TenantQuota);

impl Drop for ConnectionWaiter<'_> {
    fn drop(&mut self) {
        self.0.0.state.lock().connections.waiting_count -= 1;
    }
}

impl TenantQuota {
    /// Fails with `QuotaExceeded` if the tenant stays at `max_connections` for half a second.
    pub async fn acquire_connection(&self) -> Result<ConnectionPermit> {
        let is_exhausted = {
            let state = &mut *self.lock_for_use();
            let connections = &mut state.connections;
            if connections.try_open() {
                connections.update_peak_count();
                return Ok(ConnectionPermit(self.clone()));
            }
            if connections.waiting_count >= state.quota.max_connections.max(MAX_WAITING_COUNT) {
                return Err(self.refuse_connection(state));
            }
            connections.waiting_count += 1;
            connections.update_peak_count();
            connections.is_exhausted
        };
        let _waiter = ConnectionWaiter(self);
        if !is_exhausted {
            self.request_urgent_report();
        }
        let wait_for_reservation = async {
            loop {
                let state_changed = self.0.state_changed.notified();
                if self.lock_for_use().connections.try_open() {
                    return;
                }
                state_changed.await;
            }
        };
        if Box::pin(time::timeout(CONNECTION_WAIT_TIMEOUT, wait_for_reservation)).await.is_err() {
            let state = &mut *self.lock_for_use();
            // A leader that is slow to respond is no evidence that the tenant is at its quota.
            if state.connections.is_exhausted
                || state.connections.open_count >= state.quota.max_connections
            {
                return Err(self.refuse_connection(state));
            }
            state.connections.open_count += 1;
        }
        Ok(ConnectionPermit(self.clone()))
    }

    fn refuse_connection(&self, state: &mut super::QuotaState) -> Error {
        self.record_refusal(state, "max_connections");
        error!(
            QuotaExceeded,
            "the tenant has reached its quota max_connections={}; close a connection or retry later",
            state.quota.max_connections
        )
    }
}
