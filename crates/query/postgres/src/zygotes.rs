//! The suspended postmasters from which instances are cloned. See journal/decisions/postgres-zygotes.md.
//!
//! Invariant: a zygote serves one tenant, because its clones share its address layout and stack canary.

use std::{
    ffi::OsString,
    io,
    sync::{Arc, Weak},
    time::Duration,
};

use pagefork_sandbox::{Program, Sandbox, SandboxPool, TenantCgroup, Zygote};
use pagefork_types::TenantId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    sync::OnceCell,
    time::{self, Instant},
};

use crate::installation::{FileVersions, Installation};

/// A clone relies on what the postmaster does before its first `fork`. Add a version only after the
/// system tests have passed on its clones; see docs/internals/testing.md.
const VERIFIED_MAJOR_VERSIONS: [u8; 4] = [15, 16, 17, 18];
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(10);
/// After this time without a clone, the instance starts in the ordinary way.
const CLONE_TIMEOUT: Duration = Duration::from_secs(5);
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

struct Entry {
    /// Contains `None` if the zygote did not start.
    zygote: Arc<OnceCell<Option<Zygote>>>,
    /// A failed start is not repeated before this time.
    expiry_time: Instant,
}

type Entries = Mutex<FxHashMap<ZygoteKey, Entry>>;

pub struct Zygotes {
    entries: Arc<Entries>,
    max_count: usize,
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
    ) -> Option<Sandbox> {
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
        let cell = self.get_or_insert_cell(&key)?;
        let start_zygote = async || {
            let program = Program {
                volume_name: Default::default(),
                command: key.command.clone(),
                environment: installation.create_zygote_environment(),
                memory_limit_bytes,
                nice_increment: 0,
            };
            let report_error = |error: &io::Error| {
                tracing::warn!(%error, "PostgreSQL instances start without a zygote");
            };
            Zygote::start(pool, &program, cgroup.clone()).await.inspect_err(report_error).ok()
        };
        let create_clone = async {
            Some(cell.get_or_init(start_zygote).await.as_ref()?.create_clone(cgroup.clone()).await)
        };
        let result = time::timeout(CLONE_TIMEOUT, create_clone).await;
        match result.unwrap_or_else(|timeout| Some(Err(timeout.into())))? {
            Ok(sandbox) => Some(sandbox),
            Err(error) => {
                tracing::warn!(%error, "cannot clone a PostgreSQL instance");
                self.entries.lock().remove(&key);
                None
            }
        }
    }

    fn get_or_insert_cell(&self, key: &ZygoteKey) -> Option<Arc<OnceCell<Option<Zygote>>>> {
        let (mut entries, expiry_time) = (self.entries.lock(), Instant::now() + IDLE_TIMEOUT);
        if let Some(entry) = entries.get_mut(key) {
            match entry.zygote.get() {
                Some(None) => return None,
                Some(Some(zygote)) if !zygote.is_running() => {}
                _ => {
                    entry.expiry_time = expiry_time;
                    return Some(entry.zygote.clone());
                }
            }
        } else if entries.len() >= self.max_count {
            return None;
        }
        let zygote = Arc::new(OnceCell::new());
        entries.insert(key.clone(), Entry { zygote: zygote.clone(), expiry_time });
        Some(zygote)
    }
}

async fn remove_expired_entries(entries: Weak<Entries>) {
    loop {
        time::sleep(EXPIRY_INTERVAL).await;
        let (Some(entries), now) = (entries.upgrade(), Instant::now()) else { return };
        entries.lock().retain(|_, entry| entry.expiry_time > now);
    }
}
