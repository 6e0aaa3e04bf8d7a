//! Measures how much of the memory and of the process IDs is left for sandboxes.

use std::{
    fs,
    path::{Path, PathBuf},
};

use procfs::{Current, LoadAverage, Meminfo, process::Process, sys::kernel};

use crate::{cgroups::find_directories, memory_gauge::sum_statistics};

/// The files with a cgroup's memory limit and usage, and the fields of `memory.stat` with the page cache that
/// the kernel can reclaim: for cgroup v2, and for v1.
const MEMORY_NAMES: [(&str, &str, [&str; 2]); 2] = [
    ("memory.max", "memory.current", ["active_file", "inactive_file"]),
    (
        "memory.limit_in_bytes",
        "memory.usage_in_bytes",
        ["total_active_file", "total_inactive_file"],
    ),
];

/// Covers the limits of the machine, and those of the node's cgroups and their ancestors.
pub struct HeadroomGauge {
    cgroup_directories: Vec<PathBuf>,
}

impl HeadroomGauge {
    pub fn find_cgroups() -> Self {
        let controllers = [Some("memory"), Some("pids"), None];
        let directories = (Process::myself().and_then(|it| find_directories(&it, controllers)))
            .unwrap_or_default();
        let ancestors = directories.iter().flatten().flat_map(|directory| {
            directory.ancestors().take_while(|path| path.join("cgroup.procs").exists())
        });
        Self { cgroup_directories: ancestors.map(Path::to_owned).collect() }
    }

    /// A limit that cannot be read does not count.
    pub fn measure_headroom(&self) -> Headroom {
        let directories = self.cgroup_directories.iter();
        Headroom {
            memory: (directories.clone().flat_map(|it| read_cgroup_memory(it)))
                .chain(read_machine_memory())
                .collect(),
            tasks: directories
                .flat_map(|it| read_cgroup_tasks(it))
                .chain(read_machine_tasks())
                .collect(),
        }
    }
}

/// The usage of each limit.
pub struct Headroom {
    memory: Vec<Usage>,
    tasks: Vec<Usage>,
}

impl Headroom {
    /// Returns the fraction of the scarcest resource that would be free with this much more in use.
    pub fn get_free_fraction(&self, added_bytes: u64, added_task_count: u64) -> f64 {
        let get_fraction = |usages: &[Usage], added: u64| {
            let fractions =
                usages.iter().map(|it| it.used.saturating_add(added) as f64 / it.limit as f64);
            1.0 - fractions.fold(0.0, f64::max)
        };
        get_fraction(&self.memory, added_bytes).min(get_fraction(&self.tasks, added_task_count))
    }
}

#[derive(Debug, PartialEq)]
struct Usage {
    used: u64,
    limit: u64,
}

fn read_machine_memory() -> Option<Usage> {
    let memory = Meminfo::current().ok()?;
    Some(Usage {
        used: memory.mem_total.saturating_sub(memory.mem_available?),
        limit: memory.mem_total,
    })
}

fn read_machine_tasks() -> Option<Usage> {
    let limit = u64::from(kernel::threads_max().ok()?).min(kernel::pid_max().ok()? as u64);
    Some(Usage { used: LoadAverage::current().ok()?.max.into(), limit })
}

/// Returns `None` for the limit `max`.
fn read_number(directory: &Path, name: &str) -> Option<u64> {
    fs::read_to_string(directory.join(name)).ok()?.trim().parse().ok()
}

fn read_cgroup_memory(directory: &Path) -> Option<Usage> {
    MEMORY_NAMES.iter().find_map(|(limit_name, usage_name, cache_fields)| {
        // Without a limit, cgroup v1 reports one near 2^63.
        let limit = read_number(directory, limit_name).filter(|&bytes| bytes < 1 << 62)?;
        let statistics = fs::read_to_string(directory.join("memory.stat")).ok()?;
        let cache_bytes = sum_statistics(&statistics, cache_fields);
        Some(Usage { used: read_number(directory, usage_name)?.saturating_sub(cache_bytes), limit })
    })
}

fn read_cgroup_tasks(directory: &Path) -> Option<Usage> {
    let limit = read_number(directory, "pids.max")?;
    Some(Usage { used: read_number(directory, "pids.current")?, limit })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_cgroup(files: &[(&str, &str)]) -> tempfile::TempDir {
        let directory = tempfile::tempdir().unwrap();
        for (name, text) in files {
            fs::write(directory.path().join(name), text).unwrap();
        }
        directory
    }

    #[test]
    fn count_no_page_cache_as_used_memory() {
        let version_1 = create_cgroup(&[
            ("memory.limit_in_bytes", "1000\n"),
            ("memory.usage_in_bytes", "990\n"),
            ("memory.stat", "active_file 1\ntotal_active_file 200\ntotal_inactive_file 300\n"),
        ]);
        let version_2 = create_cgroup(&[
            ("memory.max", "1000\n"),
            ("memory.current", "990\n"),
            ("memory.stat", "shmem 400\nactive_file 200\ninactive_file 300\n"),
        ]);
        for cgroup in [version_1, version_2] {
            assert_eq!(read_cgroup_memory(cgroup.path()), Some(Usage { used: 490, limit: 1000 }));
        }
    }

    #[test]
    fn report_the_scarcest_resource() {
        let unlimited = create_cgroup(&[("pids.max", "max\n"), ("pids.current", "64\n")]);
        let full = create_cgroup(&[("pids.max", "64\n"), ("pids.current", "64\n")]);
        let mut gauge = HeadroomGauge::find_cgroups();
        gauge.cgroup_directories.push(unlimited.path().into());
        let fraction = gauge.measure_headroom().get_free_fraction(0, 0);
        assert!(fraction > 0.0 && fraction < 1.0, "fraction={fraction}");
        gauge.cgroup_directories.push(full.path().into());
        assert_eq!(gauge.measure_headroom().get_free_fraction(0, 0), 0.0);
        assert_eq!(gauge.measure_headroom().get_free_fraction(0, 32), -0.5);
    }
}
