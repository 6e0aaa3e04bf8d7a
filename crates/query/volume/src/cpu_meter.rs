//! Charges the query node's CPU time for a branch's files to the tenant's SQL quota.

use std::{
    cell::RefCell,
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use pagefork_protocol::quota::Rate;
use pagefork_store_client::TenantQuota;
use rustix::time::{ClockId, clock_gettime};

/// Less is accumulated, because all of a tenant's branches share its quota's lock.
const MIN_CHARGE_NANOS: u64 = 1_000_000;

thread_local! {
    /// The meter of a FUSE thread's last request, and the thread's CPU time when that began.
    static LAST_REQUEST: RefCell<Option<(Arc<CpuMeter>, Duration)>> = const { RefCell::new(None) };
}

pub(crate) struct CpuMeter {
    quota: TenantQuota,
    uncharged_nanos: AtomicU64,
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

impl CpuMeter {
    pub fn new(quota: TenantQuota) -> Arc<Self> {
        Arc::new(Self { quota, uncharged_nanos: AtomicU64::new(0) })
    }

    /// Charges this FUSE thread's previous request, including the kernel's work on its reply, and
    /// attributes the thread's time from now on to `self`.
    pub fn begin_request(self: &Arc<Self>) {
        let now = read_thread_cpu_time();
        if let Some((meter, start_time)) = LAST_REQUEST.replace(Some((self.clone(), now))) {
            meter.add_time(now - start_time);
        }
    }

    /// Returns the meter of this FUSE thread's last [`Self::begin_request`].
    pub fn get_current_meter() -> Arc<Self> {
        LAST_REQUEST.with_borrow(|request| request.as_ref().expect("a request has begun").0.clone())
    }

    /// Charges each poll of `task`.
    pub async fn measure_task(self: Arc<Self>, task: impl Future<Output = ()>) {
        let mut task = pin!(task);
        poll_fn(|context| {
            let start_time = read_thread_cpu_time();
            let result = task.as_mut().poll(context);
            self.add_time(read_thread_cpu_time() - start_time);
            result
        })
        .await;
    }

    fn add_time(&self, time: Duration) {
        let nanos = time.as_nanos() as u64;
        if self.uncharged_nanos.fetch_add(nanos, Relaxed) + nanos >= MIN_CHARGE_NANOS {
            let micros = self.uncharged_nanos.swap(0, Relaxed) / 1000;
            self.quota.charge_work(Rate::SqlCpuMicros, micros);
        }
    }
}
