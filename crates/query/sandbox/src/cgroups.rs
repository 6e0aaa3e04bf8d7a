//! The control groups of sandboxes: CPU per tenant, and memory per instance.
//!
//! Invariant: only directories beneath the node's own cgroup are created or changed. They are
//! `pagefork-PID/tenant-ID-N/instance-N`, in each hierarchy that has a controller for that level.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use pagefork_types::TenantId;
use parking_lot::Mutex;
use procfs::{ProcResult, process::Process};

/// Short, so that a tenant at its limit is slowed evenly instead of stalled.
const CPU_PERIOD_MICROS: u64 = 20_000;
const MIN_CPU_QUOTA_MICROS: u64 = 1000;
/// All instances together have half of the node's weight on cgroup v2, and half of one thread's or session's on v1. With
/// less, a backend starves behind the node's threads. With more, it delays them, and so every tenant. See
/// journal/decisions/postgres-kernel-costs.md.
const ROOT_CPU_WEIGHT: u64 = 50;
const ROOT_CPU_SHARES: u64 = 512;
/// The kernel removes a memory cgroup under a machine-wide lock, in a time that grows with the number of mounted
/// file systems, and each instance mounts one. See journal/decisions/postgres-kernel-costs.md.
const MAX_FREE_CGROUP_COUNT: usize = 256;
/// An ended instance's page cache and `/tmp` can still be charged, and would count against the next one's limit.
const MAX_INHERITED_BYTES: u64 = 32 << 20;
/// The leaf into which a node moves itself on cgroup v2, where an inner cgroup has no processes.
const NODE_LEAF_NAME: &str = "pagefork-node";

/// One cgroup in the hierarchy of each controller. On cgroup v2 the three paths are equal.
#[derive(Clone)]
pub struct Cgroup {
    is_version_2: bool,
    cpu_directory: PathBuf,
    accounting_directory: PathBuf,
    memory_directory: PathBuf,
}

impl Cgroup {
    /// Creates the parent of the node's tenants.
    pub fn create_root(self) -> Result<Self> {
        let root = self.create_child(&format_root_name(std::process::id()))?;
        root.set_up_root()?;
        Ok(root)
    }

    /// Also creates it again, because a spawner that has ended removes it.
    fn set_up_root(&self) -> io::Result<()> {
        self.list_directories().iter().try_for_each(fs::create_dir_all)?;
        match self.is_version_2 {
            true => write_value(&self.cpu_directory, "cpu.weight", ROOT_CPU_WEIGHT),
            false => write_value(&self.cpu_directory, "cpu.shares", ROOT_CPU_SHARES),
        }
    }

    /// On cgroup v2 it moves the node into a leaf, which requires that it has no child process yet.
    pub fn find_own_cgroup() -> Result<Self> {
        let cgroup = Self::find_process_cgroup(&Process::myself()?)?;
        let directory = &cgroup.cpu_directory;
        if cgroup.is_version_2 && !directory.ends_with(NODE_LEAF_NAME) {
            let process_count = fs::read_to_string(directory.join("cgroup.procs"))?.lines().count();
            ensure!(process_count == 1, "the node shares {directory:?} with other processes");
            fs::create_dir_all(directory.join(NODE_LEAF_NAME))?;
            write_value(&directory.join(NODE_LEAF_NAME), "cgroup.procs", 0)?;
        }
        Ok(cgroup.strip_node_leaf())
    }

    /// Returns the parent of the tenants of the node with `node_pid`, if that node has created it.
    pub fn find_node_root(node_pid: u32) -> Option<Self> {
        let cgroup = Self::find_process_cgroup(&Process::new(node_pid as i32).ok()?).ok()?;
        let root = cgroup.strip_node_leaf().get_child(&format_root_name(node_pid));
        root.accounting_directory.exists().then_some(root)
    }

    /// Returns the processes of this cgroup and its descendants.
    pub fn list_pids(&self) -> Vec<i32> {
        let mut pids = Vec::new();
        visit_cgroup_tree(&self.accounting_directory, &mut |directory| {
            let text = fs::read_to_string(directory.join("cgroup.procs")).unwrap_or_default();
            pids.extend(text.lines().flat_map(str::parse::<i32>));
        });
        pids
    }

    fn strip_node_leaf(mut self) -> Self {
        let Self { cpu_directory, accounting_directory, memory_directory, .. } = &mut self;
        for directory in [cpu_directory, accounting_directory, memory_directory] {
            if directory.ends_with(NODE_LEAF_NAME) {
                directory.pop();
            }
        }
        self
    }

    fn find_process_cgroup(process: &Process) -> Result<Self> {
        let controllers = [Some("cpu"), Some("cpuacct"), Some("memory"), None];
        let [directories @ .., unified_directory] = find_directories(process, controllers)?;
        if let [Some(cpu_directory), Some(accounting_directory), Some(memory_directory)] =
            directories
        {
            let is_version_2 = false;
            return Ok(Self {
                is_version_2,
                cpu_directory,
                accounting_directory,
                memory_directory,
            });
        }
        let directory = unified_directory.context("no cgroup file system is mounted")?;
        Ok(Self {
            is_version_2: true,
            cpu_directory: directory.clone(),
            accounting_directory: directory.clone(),
            memory_directory: directory,
        })
    }

    fn create_child(&self, name: &str) -> io::Result<Self> {
        if self.is_version_2 {
            write_value(&self.cpu_directory, "cgroup.subtree_control", "+cpu +memory")?;
        }
        let child = self.get_child(name);
        child.list_directories().iter().try_for_each(fs::create_dir_all)?;
        Ok(child)
    }

    fn get_child(&self, name: &str) -> Self {
        Self {
            is_version_2: self.is_version_2,
            cpu_directory: self.cpu_directory.join(name),
            accounting_directory: self.accounting_directory.join(name),
            memory_directory: self.memory_directory.join(name),
        }
    }

    /// Returns the CPU time of its processes and descendants, past ones included.
    pub fn read_cpu_time(&self) -> Result<Duration> {
        if !self.is_version_2 {
            let text = fs::read_to_string(self.accounting_directory.join("cpuacct.usage"))?;
            return Ok(Duration::from_nanos(text.trim().parse()?));
        }
        let text = fs::read_to_string(self.accounting_directory.join("cpu.stat"))?;
        let value = text.lines().find_map(|line| line.strip_prefix("usage_usec "));
        Ok(Duration::from_micros(value.context("cpu.stat has no usage_usec")?.parse()?))
    }

    /// Returns the memory of its processes and descendants, with their page cache and kernel memory.
    pub fn read_memory_bytes(&self) -> Result<u64> {
        read_memory_bytes(&self.memory_directory, self.is_version_2)
    }

    pub fn list_directories(&self) -> Vec<PathBuf> {
        let directories = [&self.cpu_directory, &self.accounting_directory, &self.memory_directory];
        directories.map(PathBuf::clone).into()
    }

    pub fn create_tenant(&self, id: TenantId) -> io::Result<TenantCgroup> {
        self.set_up_root()?;
        let cgroup = self.create_child(&create_unique_name(&format!("tenant-{}", id.0)))?;
        let tenant = TenantCgroup { cgroup, free_directories: Mutex::default() };
        // Swap would extend an instance's memory limit. The file is absent if the kernel has no swap.
        let name = if self.is_version_2 { "memory.swap.max" } else { "memory.swappiness" };
        if tenant.cgroup.memory_directory.join(name).exists() {
            write_value(&tenant.cgroup.memory_directory, name, 0)?;
        }
        Ok(tenant)
    }
}

/// Tenants have equal weights, whatever their numbers of processes. Dropping it removes it.
pub struct TenantCgroup {
    cgroup: Cgroup,
    /// The memory cgroups of its ended instances, which later ones reuse.
    free_directories: Mutex<Vec<PathBuf>>,
}

impl TenantCgroup {
    /// Returns the CPU time of its processes and descendants, past ones included.
    pub fn read_cpu_time(&self) -> Result<Duration> {
        self.cgroup.read_cpu_time()
    }

    pub fn set_cpu_limit(&self, micros_per_second: u64) -> io::Result<()> {
        let directory = &self.cgroup.cpu_directory;
        let quota_micros = (micros_per_second / (1_000_000 / CPU_PERIOD_MICROS))
            .clamp(MIN_CPU_QUOTA_MICROS, u32::MAX.into());
        if self.cgroup.is_version_2 {
            return write_value(
                directory,
                "cpu.max",
                format!("{quota_micros} {CPU_PERIOD_MICROS}"),
            );
        }
        write_value(directory, "cpu.cfs_period_us", CPU_PERIOD_MICROS)?;
        match write_value(directory, "cpu.cfs_quota_us", quota_micros) {
            // Cgroup v1 refuses a limit above that of an ancestor, which then applies.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                write_value(directory, "cpu.cfs_quota_us", -1)
            }
            result => result,
        }
    }

    /// Also returns the files to which a single-threaded process writes `0` to join.
    pub fn create_instance(
        self: Arc<Self>,
        memory_limit_bytes: u64,
    ) -> io::Result<(InstanceCgroup, Vec<File>)> {
        let Cgroup { is_version_2, cpu_directory, accounting_directory, memory_directory } =
            &self.cgroup;
        let free_directory = self.free_directories.lock().pop();
        let directory =
            free_directory.unwrap_or_else(|| memory_directory.join(create_unique_name("instance")));
        let member_paths = if *is_version_2 {
            write_value(memory_directory, "cgroup.subtree_control", "+memory")?;
            vec![directory.join("cgroup.procs")]
        } else {
            // Unlike `cgroup.procs`, `tasks` moves the writer without waiting for an RCU grace period.
            [cpu_directory, accounting_directory, &directory].map(|path| path.join("tasks")).into()
        };
        // Even a failing `mkdir` locks the parent directory.
        if !directory.exists() {
            fs::create_dir_all(&directory)?;
        }
        let limit_name = if *is_version_2 { "memory.max" } else { "memory.limit_in_bytes" };
        let memory_limit_path = directory.join(limit_name);
        let cgroup =
            InstanceCgroup { directory: Some(directory.clone()), memory_limit_path, tenant: self };
        write_value(&directory, limit_name, memory_limit_bytes)?;
        let files = member_paths.iter().map(|path| File::options().write(true).open(path));
        Ok((cgroup, files.collect::<io::Result<_>>()?))
    }
}

impl Drop for TenantCgroup {
    fn drop(&mut self) {
        self.cgroup.list_directories().iter().for_each(|directory| remove_cgroup_tree(directory));
    }
}

/// Dropping it removes it, provided that its processes have exited.
pub struct InstanceCgroup {
    /// Absent once it is released.
    directory: Option<PathBuf>,
    pub memory_limit_path: PathBuf,
    tenant: Arc<TenantCgroup>,
}

impl InstanceCgroup {
    /// Leaves it to the tenant's next instance. Its processes must have exited.
    pub fn release_for_reuse(mut self) {
        let read_bytes = |it: &PathBuf| read_memory_bytes(it, self.tenant.cgroup.is_version_2).ok();
        let charged_bytes = self.directory.as_ref().and_then(read_bytes);
        if charged_bytes.is_none_or(|bytes| bytes > MAX_INHERITED_BYTES) {
            return;
        }
        let free_directories = &mut *self.tenant.free_directories.lock();
        if free_directories.len() < MAX_FREE_CGROUP_COUNT {
            free_directories.extend(self.directory.take());
        }
    }
}

impl Drop for InstanceCgroup {
    fn drop(&mut self) {
        let _ = self.directory.as_ref().map(fs::remove_dir);
    }
}

/// Returns the process's cgroup in the hierarchy of each controller. `None` selects the unified hierarchy.
pub(crate) fn find_directories<const N: usize>(
    process: &Process,
    controllers: [Option<&str>; N],
) -> ProcResult<[Option<PathBuf>; N]> {
    let (memberships, mounts) = (process.cgroups()?.0, Process::myself()?.mountinfo()?.0);
    let find_directory = |controller: Option<&str>| {
        let membership = memberships.iter().find(|membership| match controller {
            Some(controller) => membership.controllers.iter().any(|name| name == controller),
            None => membership.hierarchy == 0,
        })?;
        let mount = mounts.iter().find(|mount| match controller {
            Some(name) => mount.fs_type == "cgroup" && mount.super_options.contains_key(name),
            None => mount.fs_type == "cgroup2",
        })?;
        let relative_path = Path::new(&membership.pathname).strip_prefix(&mount.root).ok()?;
        Some(mount.mount_point.join(relative_path))
    };
    Ok(controllers.map(find_directory))
}

/// A name is never used again, because a cancelled start can remove its cgroup at any later time.
fn create_unique_name(prefix: &str) -> String {
    static SEQUENCE_NUMBER: AtomicU64 = AtomicU64::new(0);
    format!("{prefix}-{}", SEQUENCE_NUMBER.fetch_add(1, Ordering::Relaxed))
}

fn read_memory_bytes(directory: &Path, is_version_2: bool) -> Result<u64> {
    let name = if is_version_2 { "memory.current" } else { "memory.usage_in_bytes" };
    Ok(fs::read_to_string(directory.join(name))?.trim().parse()?)
}

fn format_root_name(node_pid: u32) -> String {
    format!("pagefork-{node_pid}")
}

fn write_value(directory: &Path, name: &str, value: impl ToString) -> io::Result<()> {
    let path = directory.join(name);
    fs::write(&path, value.to_string())
        .map_err(|cause| io::Error::new(cause.kind(), format!("cannot write {path:?}: {cause}")))
}

/// Leaves a cgroup that still has processes. The spawner removes it when the node ends.
pub fn remove_cgroup_tree(directory: &Path) {
    visit_cgroup_tree(directory, &mut |directory| drop(fs::remove_dir(directory)));
}

/// Visits each cgroup after its children.
fn visit_cgroup_tree(directory: &Path, visit_directory: &mut dyn FnMut(&Path)) {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        if entry.file_type().is_ok_and(|file_type| file_type.is_dir()) {
            visit_cgroup_tree(&entry.path(), visit_directory);
        }
    }
    visit_directory(directory);
}
