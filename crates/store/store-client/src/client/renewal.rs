//! Keeps long-lived locks, lock waits, snapshots and stages valid. Locks and snapshots that end within
//! one sweep, which is nearly all of them, cost no task, timer or request.

use std::{
    sync::{Arc, Weak, atomic::Ordering},
    time::Duration,
};

use pagefork_protocol::{
    lookup::{LOCK_LEASE_DURATION, ReleaseLock, RenewLock},
    record::{Record, STAGE_RENEWAL_INTERVAL},
    retention::LeaseId,
    tenant::Principal,
};
use pagefork_types::{ErrorCode, Lsn, Result, StageId, TenantId, TimelineId};
use parking_lot::Mutex;
use tokio::time::{self, Instant};

use crate::{
    Client,
    client::{lock::LockState, snapshot::SnapshotState},
};

const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
/// With one sweep, well below `RETENTION_GRACE_PERIOD`.
const LEASE_DELAY: Duration = Duration::from_secs(2);
const FIRST_LEASE_TIMEOUT: Duration = Duration::from_secs(3);
const LEASE_DURATION_SECONDS: u32 = 30;
const LEASE_RENEWAL_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Renewals {
    new_snapshots: Mutex<Vec<Weak<SnapshotState>>>,
    new_locks: Mutex<Vec<Weak<LockState>>>,
}

impl Renewals {
    pub fn add_snapshot(&self, snapshot: &Arc<SnapshotState>) {
        self.new_snapshots.lock().push(Arc::downgrade(snapshot));
    }

    pub fn add_lock(&self, lock: &Arc<LockState>) {
        self.new_locks.lock().push(Arc::downgrade(lock));
    }

    pub async fn run_sweeps(renewals: Weak<Self>) {
        while let Some(renewals) = renewals.upgrade() {
            let snapshots = std::mem::take(&mut *renewals.new_snapshots.lock());
            for snapshot in snapshots.into_iter().filter(|snapshot| snapshot.strong_count() > 0) {
                tokio::spawn(lease_after_delay(snapshot));
            }
            let locks = std::mem::take(&mut *renewals.new_locks.lock());
            for lock in locks.into_iter().filter(|lock| lock.strong_count() > 0) {
                tokio::spawn(renew_lock(lock));
            }
            time::sleep(SWEEP_INTERVAL).await;
        }
    }
}

async fn renew_lock(lock: Weak<LockState>) {
    loop {
        time::sleep(LOCK_LEASE_DURATION / 4).await;
        // Holding the lock during the request orders its release after the renewal.
        let Some(lock) = lock.upgrade().filter(|lock| !lock.is_released.load(Ordering::Relaxed))
        else {
            return;
        };
        lock.is_renewed.store(true, Ordering::Relaxed);
        let (tenant_id, owner) = (lock.branch.tenant_id, lock.owner);
        let cluster = &lock.client.0.cluster;
        let is_stalled = lock.stall_check.lock()() || !lock.client.is_storage_reachable();
        if let Some(local_lock) = &lock.local_lock {
            local_lock.update_permit(is_stalled);
            continue;
        }
        // The first renewal after a stall takes the lock again if it is free.
        let result = if is_stalled {
            cluster.submit_to_tenant(&ReleaseLock { tenant_id, owner }).await
        } else {
            let timeline_id = lock.timeline_id.get().copied();
            cluster.submit_to_tenant(&RenewLock { tenant_id, timeline_id, owner }).await
        };
        if let Err(error) = result {
            tracing::debug!(%error, is_stalled, "cannot renew or release a branch lock");
        }
    }
}

async fn lease_after_delay(snapshot: Weak<SnapshotState>) {
    time::sleep(LEASE_DELAY).await;
    if let Some(lease) = snapshot.upgrade().map(|state| SnapshotLease::new(&state, false)) {
        lease.run_renewals(Duration::ZERO).await;
    }
}

pub(crate) struct SnapshotLease {
    snapshot: Weak<SnapshotState>,
    client: Client,
    tenant_id: TenantId,
    lease_id: LeaseId,
    position: (TimelineId, Lsn),
    is_export: bool,
}

impl SnapshotLease {
    fn new(state: &Arc<SnapshotState>, is_export: bool) -> Self {
        Self {
            snapshot: Arc::downgrade(state),
            client: state.client.clone(),
            tenant_id: state.tenant_id,
            lease_id: state.client.0.environment.random.generate_u64(),
            position: (state.info.timeline.id, state.info.lsn),
            is_export,
        }
    }

    /// Takes a lease without `LEASE_DELAY`, and renews it while the snapshot exists. If the log accepts no
    /// record, the read begins without the lease: storage nodes refuse a position that they have collected.
    pub async fn acquire_lease(state: &Arc<SnapshotState>, is_export: bool) -> Result<()> {
        let lease = Self::new(state, is_export);
        let request = lease.set_duration(LEASE_DURATION_SECONDS);
        let renewal_delay = match time::timeout(FIRST_LEASE_TIMEOUT, request).await {
            Ok(Ok(())) => LEASE_RENEWAL_INTERVAL,
            Ok(Err(error))
                if !matches!(error.code, ErrorCode::OutcomeUnknown | ErrorCode::Unavailable) =>
            {
                return Err(error);
            }
            _ => Duration::ZERO,
        };
        state.client.0.runtime.spawn(lease.run_renewals(renewal_delay));
        Ok(())
    }

    async fn set_duration(&self, duration_seconds: u32) -> Result<()> {
        let &Self { lease_id, position: (timeline_id, lsn), .. } = self;
        let record = match self.is_export {
            true => Record::SetExportLease { lease_id, timeline_id, lsn, duration_seconds },
            false => Record::SetLease { lease_id, timeline_id, lsn, duration_seconds },
        };
        self.client.append_record(self.tenant_id, Principal::Admin, record, None).await.map(drop)
    }

    async fn run_renewals(self, initial_delay: Duration) {
        let mut renewal_time = Instant::now() + initial_delay;
        while self.snapshot.strong_count() > 0 {
            if Instant::now() >= renewal_time {
                match self.set_duration(LEASE_DURATION_SECONDS).await.map_err(|error| error.code) {
                    Ok(()) => renewal_time = Instant::now() + LEASE_RENEWAL_INTERVAL,
                    Err(ErrorCode::PositionNotRetained | ErrorCode::TenantNotFound) => break,
                    Err(_) => {}
                }
            }
            time::sleep(SWEEP_INTERVAL).await;
        }
        let _ = self.set_duration(0).await;
    }
}

/// Runs until it is cancelled. If the stage is aborted nevertheless, its next chunk or its commit fails.
pub(crate) async fn renew_stage(
    client: Client,
    tenant_id: TenantId,
    principal: Principal,
    stage_id: StageId,
) {
    loop {
        time::sleep(STAGE_RENEWAL_INTERVAL).await;
        let record = Record::RenewStage { stage_id };
        if let Err(error) = client.append_record(tenant_id, principal, record, None).await {
            tracing::debug!(%error, %stage_id, "cannot renew a stage");
        }
    }
}
