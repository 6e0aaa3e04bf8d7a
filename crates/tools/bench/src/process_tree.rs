//! The CPU time and memory of a tree of short-lived processes, such as PostgreSQL's.

use anyhow::Result;
use procfs::process::{Process, Stat, all_processes};
use rustc_hash::FxHashMap;

use crate::usage::RoleUsage;

/// Reading a proportional set size walks the process's page tables, so a large tree is sampled.
const MAX_MEMORY_SAMPLE_COUNT: usize = 200;

/// Returns the usage of `root_pids` and their descendants. The CPU time includes the processes that
/// these have waited for.
pub async fn measure_process_trees(root_pids: Vec<u32>) -> Result<RoleUsage> {
    measure_subtrees(move |stat| root_pids.contains(&(stat.pid as u32))).await
}

/// Returns the usage of the descendants of `parent_pids`, without that of the parents.
pub async fn measure_descendants(parent_pids: Vec<u32>) -> Result<RoleUsage> {
    measure_subtrees(move |stat| parent_pids.contains(&(stat.ppid as u32))).await
}

async fn measure_subtrees(is_root: impl Fn(&Stat) -> bool + Send + 'static) -> Result<RoleUsage> {
    tokio::task::spawn_blocking(move || {
        let (mut members, mut children) = (Vec::new(), FxHashMap::<_, Vec<_>>::default());
        for stat in all_processes()?.filter_map(|process| process.ok()?.stat().ok()) {
            if is_root(&stat) { &mut members } else { children.entry(stat.ppid).or_default() }
                .push(stat);
        }
        let mut index = 0;
        while let Some(member) = members.get(index) {
            members.extend(children.remove(&member.pid).into_iter().flatten());
            index += 1;
        }
        let count_ticks = |it: &Stat| it.utime + it.stime + (it.cutime + it.cstime) as u64;
        let cpu_ticks: u64 = members.iter().map(count_ticks).sum();
        let resident_bytes = estimate_memory_bytes(&members);
        Ok(RoleUsage {
            cpu_seconds: cpu_ticks as f64 / procfs::ticks_per_second() as f64,
            resident_bytes,
            peak_resident_bytes: resident_bytes,
            ..RoleUsage::default()
        })
    })
    .await?
}

/// Returns the sum of the proportional set sizes and page tables. The processes with the largest
/// resident sizes are read, and each of a regular sample of the others stands for its neighbors.
fn estimate_memory_bytes(members: &[Stat]) -> u64 {
    let mut members = Vec::from_iter(members);
    members.sort_by_key(|stat| std::cmp::Reverse(stat.rss));
    let (largest, others) = members.split_at(members.len().min(MAX_MEMORY_SAMPLE_COUNT / 10));
    let group_size = others.len().div_ceil(MAX_MEMORY_SAMPLE_COUNT).max(1);
    let estimate_group = |group: &[&Stat]| {
        Some(group.iter().find_map(|stat| read_memory_bytes(stat.pid))? * group.len() as u64)
    };
    largest.chunks(1).chain(others.chunks(group_size)).filter_map(estimate_group).sum()
}

/// Returns `None` if the process has exited.
fn read_memory_bytes(pid: i32) -> Option<u64> {
    let process = Process::new(pid).ok()?;
    let rollup = process.smaps_rollup().ok()?.memory_map_rollup;
    let proportional_bytes = *rollup.0.first()?.extension.map.get("Pss")?;
    Some(proportional_bytes + process.status().ok()?.vmpte? * 1024)
}

/// Returns the time that all cores of the machine have been busy, in any process or in the kernel.
pub fn read_machine_cpu_seconds() -> Result<f64> {
    use procfs::CurrentSI;
    let time = procfs::KernelStats::current()?.total;
    let interrupt_ticks = time.irq.unwrap_or(0) + time.softirq.unwrap_or(0);
    let ticks = time.user + time.nice + time.system + interrupt_ticks;
    Ok(ticks as f64 / procfs::ticks_per_second() as f64)
}
