//! Measures the memory of a sandbox that counts against its limit, and that the kernel cannot reclaim.

use std::{fs, io, path::PathBuf};

use crate::process_tree::ProcessTree;

/// Anonymous memory in `memory.stat` of cgroup v1 and v2, and shared memory in both.
const RESIDENT_FIELDS: [&str; 3] = ["rss", "anon", "shmem"];

#[derive(Clone)]
pub enum MemoryGauge {
    /// The path of `memory.stat`.
    Cgroup(PathBuf),
    Processes(ProcessTree),
}

impl MemoryGauge {
    pub async fn measure_bytes(self) -> io::Result<u64> {
        let measure_bytes = move || match self {
            Self::Processes(processes) => Ok(processes.measure_usage().private_bytes),
            Self::Cgroup(path) => Ok(sum_statistics(&fs::read_to_string(path)?, &RESIDENT_FIELDS)),
        };
        tokio::task::spawn_blocking(measure_bytes).await?
    }
}

/// `text` is the content of a `memory.stat`.
pub(crate) fn sum_statistics(text: &str, field_names: &[&str]) -> u64 {
    (text.lines().filter_map(|line| line.split_once(' ')))
        .filter(|(name, _)| field_names.contains(name))
        .flat_map(|(_, value)| value.parse::<u64>())
        .sum()
}
