//! The node's one FUSE mount.

mod attach;

use std::{
    io,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::{Arc, atomic::AtomicU64},
    thread,
};

use fuser::{Config, INodeNo, MountOption, Notifier, Session, SessionACL};
use pagefork_pagefs::MemoryBudget;
use pagefork_protocol::ownership::OwnershipClaim;
use pagefork_store_client::Client;
use pagefork_types::{Result, error};
use tokio::runtime::Handle;

use crate::{
    branch::Branch, branch_table::BranchTable, fuse::FuseAdapter, page_index::AccessHistories,
};

/// A wake-up costs more than a request, and a few busy threads need fewer than many idle ones.
const CORES_PER_THREAD: usize = 8;
const MIN_THREAD_COUNT: usize = 2;
/// Waits until its input is closed, which a killed parent does too. Only root may run `umount`.
const UNMOUNT_SCRIPT: &str = r#"read -r _; umount -l "$0" || fusermount3 -uz "$0""#;

pub struct MountConfig {
    /// The mount point. It is created if it does not exist.
    pub directory: PathBuf,
    /// Holds unnamed files with the uncommitted pages that exceed `memory_budget_bytes`.
    pub spill_directory: PathBuf,
    /// This node's RPC address, at which other nodes reach the owner of a branch.
    pub node_address: String,
    pub memory_budget_bytes: u64,
}

/// It is unmounted when the last clone and the last [`crate::Volume`] are dropped, or the process dies.
#[derive(Clone)]
pub struct Mount(Arc<MountState>);

struct MountState {
    client: Client,
    directory: PathBuf,
    node_address: String,
    budget: Arc<MemoryBudget>,
    table: Arc<BranchTable>,
    last_volume_id: AtomicU64,
    access_histories: AccessHistories,
    notifier: Notifier,
    runtime: Handle,
    _unmounter: Unmounter,
}

/// A process that unmounts a directory when this value is dropped or this process dies.
struct Unmounter(Child);

impl Unmounter {
    fn start(directory: &Path) -> io::Result<Self> {
        let mut command = Command::new("/bin/sh");
        command.args(["-c", UNMOUNT_SCRIPT]).arg(directory).process_group(0);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(Self)
    }
}

impl Drop for Unmounter {
    fn drop(&mut self) {
        // `wait` closes the input first. The script fails if nothing is mounted.
        let _ = self.0.wait();
    }
}

fn create_fuse_config() -> io::Result<Config> {
    let mut config = Config::default();
    // Without `DefaultPermissions`, the kernel would let every user access every branch.
    config.mount_options = vec![
        MountOption::DefaultPermissions,
        MountOption::FSName("pagefork".into()),
        MountOption::NoAtime,
        MountOption::NoDev,
        MountOption::NoExec,
        MountOption::NoSuid,
    ];
    // Only root can run processes as other users.
    let is_root = rustix::process::geteuid().is_root();
    config.acl = if is_root { SessionACL::All } else { SessionACL::Owner };
    let core_count = thread::available_parallelism()?.get();
    config.n_threads = Some((core_count / CORES_PER_THREAD).max(MIN_THREAD_COUNT));
    Ok(config)
}

impl Mount {
    /// Requires a Tokio runtime.
    pub fn new(client: Client, config: MountConfig) -> Result<Self> {
        let MountConfig { directory, spill_directory, node_address, memory_budget_bytes } = config;
        let directory = std::path::absolute(directory)?;
        // A mount is left over if its unmounter was killed too.
        drop(Unmounter::start(&directory)?);
        std::fs::create_dir_all(&directory)?;
        std::fs::create_dir_all(&spill_directory)?;

        let (table, runtime) = (Arc::<BranchTable>::default(), Handle::current());
        let unmounter = Unmounter::start(&directory)?;
        let adapter = FuseAdapter { table: table.clone(), runtime: runtime.clone() };
        let session =
            Session::new(adapter, &directory, &create_fuse_config()?).map_err(|cause| {
                error!(
                    Unavailable,
                    "cannot mount FUSE at {}: {cause}. The node needs read and write access to \
                     /dev/fuse, and must either run as root with CAP_SYS_ADMIN or find fusermount3 \
                     (package fuse3)",
                    directory.display()
                )
            })?;
        let notifier = session.notifier();
        thread::Builder::new().name("fuse".into()).spawn(move || {
            if let Err(error) = session.run() {
                tracing::error!(%error, "the FUSE session failed");
            }
        })?;
        Ok(Self(Arc::new(MountState {
            client,
            directory,
            node_address,
            budget: Arc::new(MemoryBudget::new(memory_budget_bytes, spill_directory)),
            table,
            last_volume_id: AtomicU64::new(0),
            access_histories: AccessHistories::default(),
            notifier,
            runtime,
            _unmounter: unmounter,
        })))
    }

    /// Returns the mount point. Each volume is a directory directly under it.
    pub fn get_directory(&self) -> &Path {
        &self.0.directory
    }

    pub(crate) fn get_access_histories(&self) -> &AccessHistories {
        &self.0.access_histories
    }

    pub(crate) fn get_runtime(&self) -> &Handle {
        &self.0.runtime
    }

    pub(crate) async fn detach_branch(&self, volume_id: u64, branch: &Branch) {
        branch.fence_branch(error!(Unavailable, "the branch was detached from this query node"));
        self.0.table.remove_branch(volume_id);
        // This frees the kernel's inodes and cached pages. It fails if the kernel has none.
        let notifier = self.0.notifier.clone();
        self.0.runtime.spawn_blocking(move || {
            notifier.inval_entry(INodeNo::ROOT, volume_id.to_string().as_ref())
        });
        if !branch.is_deposed() {
            self.release_ownership(branch.claim).await;
        }
    }

    async fn release_ownership(&self, claim: OwnershipClaim) {
        if let Err(error) = self.0.client.release_ownership(claim).await {
            tracing::debug!(%error, "cannot release a branch; its next owner takes it over");
        }
    }
}
