//! A zygote, as the node sees it: an initialized program that forks sandboxes, which resume it.
//!
//! The program has its channel in standard input, and sends a `Status` once it is initialized. It
//! cannot use the node's codec, so its two messages consist of little-endian fields:
//!
//! - To the zygote, in place of `CreateSandbox`: the user ID and group ID (`u32`), and the size of
//!   `/tmp` (`u64`).
//! - To the clone, in place of `Program`: `nice_increment` (`i32`).
//!   Its descriptors are those of the cgroups, and then the files that it shares with the node.

use std::{fs, io, sync::Arc};

use futures_util::FutureExt;
use rustix::process;
use tokio::io::AsyncReadExt;

use crate::{
    Program, Sandbox, SandboxPool, Slot, TenantCgroup, USER_IDS_PER_NODE, channel::CreateSandbox,
};

const PARENT_NICE_VALUE: i32 = -20;

/// Dropping it ends its process, but not its clones.
pub struct Zygote {
    pool: Arc<SandboxPool>,
    /// Present until it is dropped.
    process: Option<Sandbox>,
}

impl Zygote {
    /// Returns once `program` is initialized. It sees an empty directory in place of a volume.
    pub async fn start(
        pool: Arc<SandboxPool>,
        program: &Program,
        memory_limit_bytes: u64,
        tenant_cgroup: Option<Arc<TenantCgroup>>,
    ) -> io::Result<Self> {
        let slot = Slot::allocate(pool.slots.clone());
        let request =
            CreateSandbox { user_id: slot.get_user_id(), is_zygote: true, memory_limit_bytes };
        let process = pool
            .request_sandbox(&pool.channel, &request.encode(), slot, memory_limit_bytes)
            .await?;
        let mut zygote = Self { pool, process: None };
        let process = zygote.process.insert(process);
        if process::geteuid().is_root() {
            map_sandbox_users(process)?;
        }
        process.send_program(program, tenant_cgroup, None).await?;
        let (channel, _) = process.launcher.as_ref().expect("a zygote keeps its channel");
        if let Err(cause) = process.resume_during(channel.receive_status()).await {
            let (_, output) = process.launcher.as_mut().expect("a zygote keeps its channel");
            let mut text = String::new();
            output.read_to_string(&mut text).await?;
            return Err(io::Error::other(format!("the zygote did not start ({cause}): {text}")));
        }
        zygote.prioritize_parent(zygote.get_process());
        Ok(zygote)
    }

    fn get_process(&self) -> &Sandbox {
        self.process.as_ref().expect("the zygote has not been dropped")
    }

    /// Gives the zygote or a clone a much higher weight than its future children, so that the kernel estimates their
    /// load as small. Only a tenant's cgroup keeps that weight from affecting others. A node without
    /// `CAP_SYS_NICE` is refused, and its instances wait longer for a CPU while many start.
    fn prioritize_parent(&self, parent: &Sandbox) {
        let Some(Ok(processes)) =
            self.get_process().cgroup.as_ref().map(|_| parent.get_process_tree())
        else {
            return;
        };
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: libc::SCHED_OTHER as u32,
            sched_flags: libc::SCHED_FLAG_RESET_ON_FORK as u64,
            sched_nice: PARENT_NICE_VALUE,
            sched_priority: 0,
            sched_runtime: 0,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: `attributes` is valid for its `size`.
        unsafe {
            libc::syscall(libc::SYS_sched_setattr, processes.root_pid, &raw const attributes, 0)
        };
    }

    pub fn is_running(&self) -> bool {
        self.get_process().wait_for_exit().now_or_never().is_none()
    }

    /// The result ignores the command and the environment of its [`Program`].
    pub async fn create_clone(&self) -> io::Result<Sandbox> {
        let slot = Slot::allocate(self.pool.slots.clone());
        let (user_id, group_id) = slot.get_owner_ids();
        let mut request = [user_id, group_id].map(u32::to_le_bytes).concat();
        let process = self.get_process();
        request.extend(process.memory_limit_bytes.to_le_bytes());
        let (channel, _) = process.launcher.as_ref().expect("a zygote keeps its channel");
        let request_sandbox =
            self.pool.request_sandbox(channel, &request, slot, process.memory_limit_bytes);
        let sandbox = process.resume_during(request_sandbox).await?;
        self.prioritize_parent(&sandbox);
        Ok(Sandbox { is_clone: true, ..sandbox })
    }
}

impl Drop for Zygote {
    fn drop(&mut self) {
        if let (Some(process), Ok(runtime)) =
            (self.process.take(), tokio::runtime::Handle::try_current())
        {
            runtime.spawn(process.destroy());
        }
    }
}

/// The zygote's user namespace contains only the IDs of this node's sandboxes.
fn map_sandbox_users(zygote: &Sandbox) -> io::Result<()> {
    let pid = zygote.get_process_tree()?.root_pid;
    let first_id = zygote.slot.get_user_id() - zygote.slot.index;
    let map = format!("{first_id} {first_id} {USER_IDS_PER_NODE}");
    ["uid_map", "gid_map"]
        .iter()
        .try_for_each(|name| fs::write(format!("/proc/{pid}/{name}"), &map))
}
