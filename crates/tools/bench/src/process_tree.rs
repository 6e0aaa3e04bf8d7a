//! The CPU time and memory of a tree of short-lived processes, such as PostgreSQL's.

use anyhow::Result;
use pagefork_postgres::Cgroup;
use procfs::process::{Process, Stat, all_processes};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::usage::RoleUsage;

/// Reading a proportional set size walks the process's page tables, so a large tree is sampled.
const MAX_MEMORY_SAMPLE_COUNT: usize = 200;

/// Returns the usage of `root_pids` and their descendants. The CPU time includes the processes that
/// these have waited for.
pub async fn measure_process_trees(root_pids: Vec<u32>) -> Result<RoleUsage> {
    let is_root = move |stat: &Stat| root_pids.contains(&(stat.pid as u32));
    tokio::task::spawn_blocking(|| Ok(sum_usage(&list_subtrees(is_root)?))).await?
}

/// Returns the usage of the PostgreSQL instances of the query nodes with `node_pids`, and of the
/// processes that start them. It reads the nodes' cgroups, because a process tree omits processes that
/// are killed with their namespace. A node that is not permitted to create cgroups has only its tree.
pub async fn measure_instances(node_pids: Vec<u32>) -> Result<RoleUsage> {
    tokio::task::spawn_blocking(move || {
        let cgroups = Vec::from_iter(node_pids.iter().copied().filter_map(Cgroup::find_node_root));
        let (mut cpu_seconds, mut memory_bytes) = (0.0, 0);
        for cgroup in &cgroups {
            cpu_seconds += cgroup.read_cpu_time()?.as_secs_f64();
            memory_bytes += cgroup.read_memory_bytes()?;
        }
        let mut members = list_subtrees(|stat| node_pids.contains(&(stat.ppid as u32)))?;
        if !cgroups.is_empty() {
            let counted_pids = FxHashSet::from_iter(cgroups.iter().flat_map(Cgroup::list_pids));
            members.retain(|it| !counted_pids.contains(&it.pid) && is_running(it.pid));
            // The children that they have waited for ran in the cgroups.
            members.iter_mut().for_each(|stat| (stat.cutime, stat.cstime) = (0, 0));
        }
        let mut usage = sum_usage(&members);
        usage.cpu_seconds += cpu_seconds;
        usage.resident_bytes += memory_bytes;
        usage.peak_resident_bytes += memory_bytes;
        Ok(usage)
    })
    .await?
}

fn is_running(pid: i32) -> bool {
    Process::new(pid).is_ok_and(|process| process.is_alive())
}

fn list_subtrees(is_root: impl Fn(&Stat) -> bool) -> Result<Vec<Stat>> {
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
    Ok(members)
}

fn sum_usage(members: &[Stat]) -> RoleUsage {
    let count_ticks = |it: &Stat| it.utime + it.stime + (it.cutime + it.cstime) as u64;
    let cpu_ticks: u64 = members.iter().map(count_ticks).sum();
    let resident_bytes = estimate_memory_bytes(members);
    RoleUsage {
        cpu_seconds: cpu_ticks as f64 / procfs::ticks_per_second() as f64,
        resident_bytes,
        peak_resident_bytes: resident_bytes,
        ..RoleUsage::default()
    }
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
