//! Charges the query node's CPU time for a branch's files to the tenant's SQL quota.

use std::{
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use pagefork_platform::read_thread_cpu_time;
use pagefork_protocol::quota::Rate;
use pagefork_store_client::TenantQuota;

/// Less is accumulated, because all of a tenant's branches share its quota's lock.
const MIN_CHARGE_NANOS: u64 = 1_000_000;
/// Reading a thread's CPU time is a system call, so consecutive requests of one branch share a reading.
const MAX_UNMEASURED_REQUEST_COUNT: u32 = 64;

/// Divides the CPU time of a doorbell thread between its requests, including the kernel's work between them.
#[derive(Default)]
pub(crate) struct ThreadMeter {
    /// The meter of the last requests, and the thread's CPU time when the first of them began.
    period: Option<(Arc<CpuMeter>, Duration)>,
    request_count: u32,
}

impl ThreadMeter {
    /// Attributes the thread's time from now on to `meter`.
    pub fn begin_request(&mut self, meter: &Arc<CpuMeter>) {
        self.request_count += 1;
        if self.request_count < MAX_UNMEASURED_REQUEST_COUNT
            && self.period.as_ref().is_some_and(|period| Arc::ptr_eq(&period.0, meter))
        {
            return;
        }
        self.request_count = 0;
        let now = read_thread_cpu_time();
        if let Some((meter, start_time)) = self.period.replace((meter.clone(), now)) {
            meter.add_time(now - start_time);
        }
    }
}

pub(crate) struct CpuMeter {
    quota: TenantQuota,
    uncharged_nanos: AtomicU64,
}

impl CpuMeter {
    pub fn new(quota: TenantQuota) -> Arc<Self> {
        Arc::new(Self { quota, uncharged_nanos: AtomicU64::new(0) })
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
