//! The suspended postmasters from which instances are cloned. See journal/decisions/postgres-zygotes.md.
//!
//! Invariant: a zygote serves one tenant, because its clones share its address layout and stack canary.

use std::{
    ffi::OsString,
    sync::{Arc, Weak},
    time::Duration,
};

use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use pagefork_sandbox::{Program, Sandbox, SandboxPool, TenantCgroup, Zygote};
use pagefork_types::TenantId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{self, Instant};

use crate::installation::{FileVersions, Installation};

/// A clone relies on what the postmaster does before its first `fork`. Add a version only after the
/// system tests have passed on its clones; see docs/internals/testing.md.
const VERIFIED_MAJOR_VERSIONS: [u8; 4] = [15, 16, 17, 18];
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(10);
/// A start then begins in the ordinary way. That needs more CPU time in the same cgroup, so it helps only
/// if the zygote hangs, and not if it is slow.
const CLONE_TIMEOUT: Duration = Duration::from_secs(120);
/// A zygote takes about as much memory as an idle instance, and is not counted as one.
const INSTANCES_PER_ZYGOTE: usize = 4;

#[derive(Clone, PartialEq, Eq, Hash)]
struct ZygoteKey {
    tenant_id: TenantId,
    /// Names the major version and every setting that differs between instances.
    command: Vec<OsString>,
    memory_limit_bytes: u64,
    file_versions: FileVersions,
}

/// Yields `None` if the zygote did not start.
type ZygoteStart = Shared<BoxFuture<'static, Option<Arc<Zygote>>>>;

struct Entry {
    /// Absent once the instance of the only start has ended.
    start: Option<ZygoteStart>,
    has_repeated_start: bool,
    /// Each clone postpones it. A failed start is not repeated before this time.
    expiry_time: Instant,
}

type Entries = Mutex<FxHashMap<ZygoteKey, Entry>>;

pub struct Zygotes {
    entries: Arc<Entries>,
    max_count: usize,
}

/// The instance keeps it until it ends. A zygote that no other start has used then ends too, so a
/// rarely used tenant keeps none.
pub struct ZygoteUse(Arc<Entries>, ZygoteKey);

impl Drop for ZygoteUse {
    fn drop(&mut self) {
        if let Some(entry) = self.0.lock().get_mut(&self.1).filter(|it| !it.has_repeated_start) {
            entry.start = None;
        }
    }
}

pub struct CloneRequest<'a> {
    pub tenant_id: TenantId,
    pub cgroup: Option<Arc<TenantCgroup>>,
    pub installation: &'a Installation,
    pub command: Vec<OsString>,
    pub memory_limit_bytes: u64,
}

impl Zygotes {
    pub fn new(max_instance_count: usize) -> Self {
        let entries = Arc::default();
        tokio::spawn(remove_expired_entries(Arc::downgrade(&entries)));
        Self { entries, max_count: max_instance_count.div_ceil(INSTANCES_PER_ZYGOTE) }
    }

    /// Returns `None` if the instance must start in the ordinary way.
    pub async fn create_clone(
        &self,
        pool: Arc<SandboxPool>,
        request: CloneRequest<'_>,
    ) -> Option<(Sandbox, ZygoteUse)> {
        let CloneRequest { tenant_id, cgroup, installation, command, memory_limit_bytes } = request;
        if !VERIFIED_MAJOR_VERSIONS.contains(&installation.major_version) {
            return None;
        }
        let key = ZygoteKey {
            tenant_id,
            command,
            memory_limit_bytes,
            file_versions: installation.read_file_versions(),
        };
        let start_zygote = || {
            let program = Program {
                command: key.command.clone(),
                environment: installation.create_zygote_environment(),
                nice_increment: 0,
            };
            spawn_zygote_start(pool, program, memory_limit_bytes, cgroup)
        };
        let start = self.get_or_insert_start(&key, start_zygote)?;
        let create_clone = async { Some(start.await?.create_clone().await) };
        let result = time::timeout(CLONE_TIMEOUT, create_clone).await;
        let sandbox = (result.unwrap_or_else(|timeout| Some(Err(timeout.into())))?)
            .inspect_err(|error| tracing::warn!(%error, "cannot clone a PostgreSQL instance"))
            .ok()?;
        if let Some(entry) = self.entries.lock().get_mut(&key) {
            entry.expiry_time = Instant::now() + IDLE_TIMEOUT;
        }
        Some((sandbox, ZygoteUse(self.entries.clone(), key)))
    }

    /// Replaces a zygote only once its process has ended.
    fn get_or_insert_start(
        &self,
        key: &ZygoteKey,
        start_zygote: impl FnOnce() -> ZygoteStart,
    ) -> Option<ZygoteStart> {
        let mut entries = self.entries.lock();
        let (has_repeated_start, expiry_time) =
            (entries.contains_key(key), Instant::now() + IDLE_TIMEOUT);
        if let Some(entry) = entries.get_mut(key) {
            entry.has_repeated_start = true;
            let has_ended = |start: &&ZygoteStart| matches!(start.peek(), Some(Some(zygote)) if !zygote.is_running());
            if let Some(start) = entry.start.as_ref().filter(|start| !has_ended(start)) {
                return Some(start.clone());
            }
        } else if entries.len() >= self.max_count {
            return None;
        }
        let start = start_zygote();
        entries.insert(
            key.clone(),
            Entry { start: Some(start.clone()), has_repeated_start, expiry_time },
        );
        Some(start)
    }
}

/// The start continues if the instances that wait for it are abandoned.
fn spawn_zygote_start(
    pool: Arc<SandboxPool>,
    program: Program,
    memory_limit_bytes: u64,
    cgroup: Option<Arc<TenantCgroup>>,
) -> ZygoteStart {
    let start_zygote = async move {
        let result =
            time::timeout(CLONE_TIMEOUT, Zygote::start(pool, &program, memory_limit_bytes, cgroup))
                .await;
        (result.unwrap_or_else(|timeout| Err(timeout.into())))
            .inspect_err(
                |error| tracing::warn!(%error, "PostgreSQL instances start without a zygote"),
            )
            .map(Arc::new)
            .ok()
    };
    let start = start_zygote.boxed().shared();
    tokio::spawn(start.clone());
    start
}

async fn remove_expired_entries(entries: Weak<Entries>) {
    loop {
        time::sleep(EXPIRY_INTERVAL).await;
        let (Some(entries), now) = (entries.upgrade(), Instant::now()) else { return };
        entries.lock().retain(|_, entry| entry.expiry_time > now);
    }
}
