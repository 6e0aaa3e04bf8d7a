//! Counts the time for which an instance accepts sessions.

use std::{convert::Infallible, time::Duration};

use pagefork_protocol::metering::BranchMeters;
use pagefork_store_client::TenantQuota;
use tokio::time::{self, Instant};

/// The failure of the node loses at most this much of each instance's time.
const CHARGE_INTERVAL: Duration = Duration::from_secs(5);

struct InstanceMeter {
    quota: TenantQuota,
    is_throwaway: bool,
    memory_mib: u64,
    charged_until: Instant,
}

impl InstanceMeter {
    fn charge_elapsed_time(&mut self) {
        let instance_millis = self.charged_until.elapsed().as_millis() as u64;
        self.charged_until += Duration::from_millis(instance_millis);
        let instance_mib_millis = instance_millis * self.memory_mib;
        let meters = BranchMeters { instance_millis, instance_mib_millis, egress_bytes: 0 };
        self.quota.add_meters(self.is_throwaway, meters);
    }
}

impl Drop for InstanceMeter {
    fn drop(&mut self) {
        self.charge_elapsed_time();
    }
}

/// Counts the time from the future's first poll until it is dropped.
pub async fn meter_instance(
    quota: TenantQuota,
    is_throwaway: bool,
    memory_bytes: u64,
) -> Infallible {
    let mut meter = InstanceMeter {
        quota,
        is_throwaway,
        memory_mib: memory_bytes >> 20,
        charged_until: Instant::now(),
    };
    loop {
        time::sleep(CHARGE_INTERVAL).await;
        meter.charge_elapsed_time();
    }
}
