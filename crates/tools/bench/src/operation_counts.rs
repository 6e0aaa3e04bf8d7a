//! Counts the messages, system calls, context switches and allocations of a cluster's nodes.

use std::time::Duration;

use anyhow::Result;
use pagefork_launcher::{LocalCluster, NodeRole};
use pagefork_rpc::GetProcessCounters;
use parking_lot::Mutex;
use perf_event::{Builder, Counter, events::Tracepoint};
use procfs::process::Process;
use serde::Serialize;

const SYSTEM_CALL_TRACEPOINT_PATH: &str = "/sys/kernel/tracing/events/raw_syscalls/sys_enter";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// The sum over the nodes of one role.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct OperationCounts {
    /// The RPC requests and responses that the nodes sent.
    pub messages: f64,
    /// The requests among `messages`.
    pub rpcs: f64,
    /// The socket writes that carried `messages`. Each is about one packet.
    pub rpc_writes: f64,
    /// `None` if the kernel does not permit counting them.
    pub system_calls: Option<f64>,
    pub context_switches: f64,
    pub allocations: f64,
}

impl OperationCounts {
    /// Returns the operations since `earlier`, divided by `job_count`.
    pub fn compute_per_job(self, earlier: Self, job_count: f64) -> Self {
        let divide_difference = |end: f64, start: f64| (end - start) / job_count;
        Self {
            messages: divide_difference(self.messages, earlier.messages),
            rpcs: divide_difference(self.rpcs, earlier.rpcs),
            rpc_writes: divide_difference(self.rpc_writes, earlier.rpc_writes),
            system_calls: (self.system_calls.zip(earlier.system_calls))
                .map(|(end, start)| divide_difference(end, start)),
            context_switches: divide_difference(self.context_switches, earlier.context_switches),
            allocations: divide_difference(self.allocations, earlier.allocations),
        }
    }
}

/// Observes the nodes of one role, which must not restart.
pub struct OperationCounter {
    addresses: Vec<String>,
    /// One for each thread that existed at the start. Each also counts the threads started from it.
    system_call_counters: Option<Mutex<Vec<Counter>>>,
}

impl OperationCounter {
    pub fn new(cluster: &LocalCluster, role: NodeRole) -> Self {
        let description = cluster.get_description();
        let pids = description.list_nodes(role).map(|node| node.pid);
        Self {
            addresses: description.list_nodes(role).map(|node| node.address.clone()).collect(),
            system_call_counters: open_system_call_counters(pids).ok().map(Mutex::new),
        }
    }

    pub async fn read_counts(&self, cluster: &LocalCluster) -> Result<OperationCounts> {
        let mut counts = OperationCounts::default();
        if let Some(counters) = &self.system_call_counters {
            let count: Result<u64, _> = counters.lock().iter_mut().map(Counter::read).sum();
            counts.system_calls = Some(count? as f64);
        }
        for address in &self.addresses {
            let rpc = cluster.get_rpc_client();
            let counters = rpc.call(address, &GetProcessCounters, REQUEST_TIMEOUT).await?;
            counts.messages += counters.sent_frame_count as f64;
            counts.rpcs += counters.sent_request_count as f64;
            counts.rpc_writes += counters.socket_write_count as f64;
            counts.context_switches += counters.context_switch_count as f64;
            counts.allocations += counters.allocation_count as f64;
        }
        Ok(counts)
    }
}

fn open_system_call_counters(pids: impl Iterator<Item = u32>) -> Result<Vec<Counter>> {
    let mut builder = Builder::new(Tracepoint::with_name(SYSTEM_CALL_TRACEPOINT_PATH)?);
    builder.include_kernel().inherit(true).inherit_thread(true).enabled(true);
    let mut counters = Vec::new();
    for pid in pids {
        for thread in Process::new(pid.try_into()?)?.tasks()?.flatten() {
            match builder.observe_pid(thread.tid).build() {
                // The thread has exited since it was listed.
                Err(error)
                    if error.raw_os_error() == Some(rustix::io::Errno::SRCH.raw_os_error()) => {}
                result => counters.push(result?),
            }
        }
    }
    Ok(counters)
}
