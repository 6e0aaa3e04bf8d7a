//! Sandboxes, as the node sees them. Each has its own user and its own PID, mount, network, IPC and
//! UTS namespaces. A few are prepared ahead, so that an instance starts with one `execve`. The clones
//! of one [`Zygote`] need none. They share its network, IPC and UTS namespaces, which their system call filter makes unusable.
//!
//! Invariant: two live sandboxes of a privileged node never share a user ID. An unprivileged node has
//! only its own, and separates its sandboxes by their namespaces alone.

mod cgroups;
mod channel;
mod headroom;
mod huge_executable;
mod memory_gauge;
mod process_tree;
mod root;
mod spawner;
mod system_call_filter;
mod zygote;

use std::{
    io,
    os::fd::{AsFd, OwnedFd},
    pin::pin,
    process::Stdio,
    sync::Arc,
    time::Duration,
};

use futures_util::FutureExt;
use pagefork_types::codec;
use parking_lot::Mutex;
use rustix::{
    fs::{FileType, Mode, OFlags},
    process::{self, Signal},
};
use tokio::{
    io::unix::AsyncFd,
    net::unix::pipe,
    process::{Child, Command},
    time,
};

use self::{
    cgroups::InstanceCgroup,
    channel::{AsyncChannel, CreateSandbox, convert_to_array, create_channel, register_descriptor},
};
pub use self::{
    cgroups::{Cgroup, TenantCgroup},
    channel::{Program, SpawnerConfig},
    headroom::{Headroom, HeadroomGauge},
    memory_gauge::MemoryGauge,
    process_tree::ProcessTree,
    root::{DATA_DIRECTORY, FILES_DIRECTORY},
    spawner::run_sandbox_spawner,
    zygote::Zygote,
};

/// The subcommand with which the node's executable must call [`run_sandbox_spawner`].
pub const SPAWNER_SUBCOMMAND: &str = "sandbox-spawner";
/// What recovery may use beyond the memory limit. It holds a WAL record, of at most 1 GiB, twice.
pub const EXTRA_RECOVERY_BYTES: u64 = 2 << 30;
/// A program refuses its own allocations at the memory limit, and is killed only at this multiple of it.
pub const KILL_MEMORY_FACTOR: u64 = 2;
const RESUME_INTERVAL: Duration = Duration::from_secs(1);
const PREPARED_SANDBOX_COUNT: usize = 8;
/// Above the ranges of login users, `subuid` and systemd's containers.
const FIRST_USER_ID: u32 = 0x7000_0000;
const USER_IDS_PER_NODE: u32 = 1 << 16;
const USER_ID_RANGE_COUNT: u32 = 2048;
/// The user and group IDs that a privileged node can give its sandboxes.
pub const SANDBOX_USER_IDS: std::ops::Range<u32> =
    FIRST_USER_ID..FIRST_USER_ID + USER_ID_RANGE_COUNT * USER_IDS_PER_NODE;
/// Leaves user IDs for the prepared sandboxes.
pub const MAX_SANDBOXES: u32 = USER_IDS_PER_NODE / 2;

pub struct SandboxPool {
    spawner: Mutex<Child>,
    channel: AsyncChannel,
    memory_limit_bytes: u64,
    prepared_sandboxes: Mutex<Vec<Sandbox>>,
    slots: Arc<Mutex<Slots>>,
}

#[derive(Default)]
struct Slots {
    free_indexes: Vec<u32>,
    count: u32,
}

/// Numbers a live sandbox.
struct Slot {
    index: u32,
    slots: Arc<Mutex<Slots>>,
}

impl Slot {
    fn allocate(slots: Arc<Mutex<Slots>>) -> Self {
        let index = {
            let slots = &mut *slots.lock();
            slots.free_indexes.pop().unwrap_or_else(|| {
                slots.count += 1;
                slots.count - 1
            })
        };
        Self { index, slots }
    }

    fn get_user_id(&self) -> u32 {
        if !process::geteuid().is_root() {
            return process::geteuid().as_raw();
        }
        FIRST_USER_ID + std::process::id() % USER_ID_RANGE_COUNT * USER_IDS_PER_NODE + self.index
    }

    fn get_owner_ids(&self) -> (u32, u32) {
        let user_id = self.get_user_id();
        (user_id, if process::geteuid().is_root() { user_id } else { process::getegid().as_raw() })
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.slots.lock().free_indexes.push(self.index);
    }
}

impl SandboxPool {
    /// Returns once one sandbox has been created.
    pub async fn start(config: &SpawnerConfig) -> io::Result<Arc<Self>> {
        let (channel, spawner_socket) = create_channel()?;
        // This path stays valid when an upgrade replaces the executable.
        let spawner = Command::new("/proc/self/exe")
            .arg0("pagefork")
            .arg(SPAWNER_SUBCOMMAND)
            .env_clear()
            .stdin(spawner_socket)
            .stdout(Stdio::null())
            .spawn()?;
        channel.send_bytes(&codec::encode(config), &[]).await?;
        channel.receive_status().await?;
        let pool = Arc::new(Self {
            spawner: spawner.into(),
            channel,
            memory_limit_bytes: config.memory_limit_bytes,
            prepared_sandboxes: Mutex::default(),
            slots: Arc::default(),
        });
        let first_sandbox = pool.create_sandbox(config.memory_limit_bytes).await?;
        pool.prepared_sandboxes.lock().push(first_sandbox);
        (1..PREPARED_SANDBOX_COUNT).for_each(|_| pool.prepare_sandbox());
        Ok(pool)
    }

    pub fn is_running(&self) -> bool {
        matches!(self.spawner.lock().try_wait(), Ok(None))
    }

    pub async fn take_sandbox(self: &Arc<Self>) -> io::Result<Sandbox> {
        loop {
            let Some(sandbox) = self.prepared_sandboxes.lock().pop() else {
                return self.create_sandbox(self.memory_limit_bytes).await;
            };
            self.prepare_sandbox();
            // Its process may have been killed since it was prepared.
            if sandbox.wait_for_exit().now_or_never().is_none() {
                return Ok(sandbox);
            }
        }
    }

    /// Only the sandboxes with the default limit are prepared.
    pub async fn take_sandbox_with_limit(
        self: &Arc<Self>,
        limit_bytes: u64,
    ) -> io::Result<Sandbox> {
        match limit_bytes == self.memory_limit_bytes {
            true => self.take_sandbox().await,
            false => self.create_sandbox(limit_bytes).await,
        }
    }

    fn prepare_sandbox(self: &Arc<Self>) {
        let pool = self.clone();
        tokio::spawn(async move {
            match pool.create_sandbox(pool.memory_limit_bytes).await {
                Ok(sandbox) => pool.prepared_sandboxes.lock().push(sandbox),
                Err(error) => tracing::warn!(%error, "cannot prepare a sandbox"),
            }
        });
    }

    async fn create_sandbox(&self, memory_limit_bytes: u64) -> io::Result<Sandbox> {
        let slot = Slot::allocate(self.slots.clone());
        let request =
            CreateSandbox { user_id: slot.get_user_id(), is_zygote: false, memory_limit_bytes };
        self.request_sandbox(&self.channel, &request.encode(), slot, memory_limit_bytes).await
    }

    /// `parent` is the channel of the spawner or of a zygote.
    async fn request_sandbox(
        &self,
        parent: &AsyncChannel,
        request: &[u8],
        slot: Slot,
        memory_limit_bytes: u64,
    ) -> io::Result<Sandbox> {
        let (channel, sandbox_socket) = create_channel()?;
        let (output, output_writer) = io::pipe()?;
        parent.send_bytes(request, &[sandbox_socket.as_fd(), output_writer.as_fd()]).await?;
        drop((sandbox_socket, output_writer));
        let [pidfd, temporary_directory] = convert_to_array(channel.receive_status().await?)?;
        Ok(Sandbox {
            launcher: Some((channel, pipe::Receiver::from_owned_fd(output.into())?)),
            pidfd: register_descriptor(pidfd)?,
            temporary_directory: Some(temporary_directory),
            memory_limit_bytes,
            cgroup: None,
            is_clone: false,
            slot,
        })
    }
}

/// Its program is process 1, so the kernel ends the other processes before the program counts as
/// exited.
pub struct Sandbox {
    /// Its channel and output, until it has a program.
    launcher: Option<(AsyncChannel, pipe::Receiver)>,
    pidfd: AsyncFd<OwnedFd>,
    /// Closed once its socket is open, because descriptors limit the number of sandboxes.
    temporary_directory: Option<OwnedFd>,
    memory_limit_bytes: u64,
    cgroup: Option<InstanceCgroup>,
    is_clone: bool,
    slot: Slot,
}

impl Sandbox {
    /// Returns the program's standard output and error, which the caller must keep reading. `shared_files`
    /// are an instance's shared memory, which becomes its standard input, and its fallback doorbell.
    pub async fn start_program(
        &mut self,
        program: &Program,
        tenant_cgroup: Option<Arc<TenantCgroup>>,
        shared_files: Option<[OwnedFd; 2]>,
    ) -> io::Result<pipe::Receiver> {
        self.send_program(program, tenant_cgroup, shared_files).await?;
        Ok(self.launcher.take().expect("a sandbox runs one program").1)
    }

    async fn send_program(
        &mut self,
        program: &Program,
        tenant_cgroup: Option<Arc<TenantCgroup>>,
        shared_files: Option<[OwnedFd; 2]>,
    ) -> io::Result<()> {
        let open_null_device = || std::fs::File::open("/dev/null").map(OwnedFd::from);
        let shared_files = match shared_files {
            Some(files) => files,
            None => [open_null_device()?, open_null_device()?],
        };
        let (channel, _) = self.launcher.as_ref().expect("a sandbox runs one program");
        let mut member_files = Vec::new();
        if let Some(parent) = tenant_cgroup {
            let limit_bytes = self.get_kill_bytes().saturating_add(EXTRA_RECOVERY_BYTES);
            let create_cgroup = move || parent.create_instance(limit_bytes);
            let cgroup;
            (cgroup, member_files) = tokio::task::spawn_blocking(create_cgroup).await??;
            self.cgroup = Some(cgroup);
        }
        let message = match self.is_clone {
            true => program.nice_increment.to_le_bytes().into(),
            false => codec::encode(program),
        };
        let files =
            member_files.iter().map(AsFd::as_fd).chain(shared_files.iter().map(AsFd::as_fd));
        channel.send_bytes(&message, &Vec::from_iter(files)).await
    }

    /// Removes [`EXTRA_RECOVERY_BYTES`] from its cgroup's limit.
    pub async fn lower_memory_limit(&self) -> io::Result<()> {
        let Some(cgroup) = &self.cgroup else { return Ok(()) };
        tokio::fs::write(&cgroup.memory_limit_path, self.get_kill_bytes().to_string()).await
    }

    fn get_kill_bytes(&self) -> u64 {
        self.memory_limit_bytes.saturating_mul(KILL_MEMORY_FACTOR)
    }

    /// Returns its `/tmp`, which stays readable after its processes have exited.
    pub fn take_temporary_directory(&mut self) -> OwnedFd {
        self.temporary_directory.take().expect("the directory is taken once")
    }

    /// Pins the socket `name` in its `/tmp`, so that the program cannot later redirect the node's
    /// connections with a symbolic link. Connect through `/proc/self/fd`.
    pub fn open_socket_file(&mut self, name: &str) -> io::Result<OwnedFd> {
        let directory = self.take_temporary_directory();
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let file = rustix::fs::openat(directory, name, flags, Mode::empty())?;
        match FileType::from_raw_mode(rustix::fs::fstat(&file)?.st_mode) {
            FileType::Socket => Ok(file),
            file_type => Err(io::Error::other(format!("{name} is a {file_type:?}, not a socket"))),
        }
    }

    pub fn create_memory_gauge(&self) -> io::Result<MemoryGauge> {
        match &self.cgroup {
            Some(cgroup) => {
                Ok(MemoryGauge::Cgroup(cgroup.memory_limit_path.with_file_name("memory.stat")))
            }
            None => self.get_process_tree().map(MemoryGauge::Processes),
        }
    }

    pub fn get_process_tree(&self) -> io::Result<ProcessTree> {
        ProcessTree::from_pidfd(self.pidfd.get_ref())
    }

    pub fn send_signal(&self, signal: Signal) {
        // The only possible error is that the program has exited.
        let _ = process::pidfd_send_signal(self.pidfd.get_ref(), signal);
    }

    /// Runs `future`, which waits for the program. Nothing else would resume a program that was paused.
    pub async fn resume_during<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        loop {
            match time::timeout(RESUME_INTERVAL, &mut future).await {
                Ok(output) => return output,
                Err(_) => self.send_signal(Signal::CONT),
            }
        }
    }

    pub async fn wait_for_exit(&self) {
        // It fails only while the runtime shuts down.
        let _ = self.pidfd.readable().await;
    }

    /// Kills its processes, and returns once they have exited.
    pub async fn destroy(self) {
        self.send_signal(Signal::KILL);
        self.wait_for_exit().await;
        // Removing a cgroup takes a machine-wide lock.
        tokio::task::spawn_blocking(|| {
            let mut sandbox = self;
            sandbox.cgroup.take().map(InstanceCgroup::release_for_reuse)
        });
    }
}
