//! The backends that serve clients on this node, for `tenant sessions`. Their servers report their state.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, Weak},
    time::Duration,
};

use futures_util::{StreamExt, stream};
use pagefork_protocol::{define_request, tenant::Principal};
use pagefork_rpc::Router;
use pagefork_store_client::BranchAddress;
use pagefork_types::{Result, TenantId};
use parking_lot::Mutex;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use crate::{
    Service,
    backend::BackendProcess,
    branch_logs::redact_password,
    server::Server,
    wire::{CancelKey, get_process_id},
};

const MAX_CONCURRENT_SERVERS: usize = 16;
const MAX_SQL_BYTES: usize = 512;

#[derive(Serialize, Deserialize)]
pub struct BackendReport {
    pub id: u64,
    pub branch: String,
    pub principal: Principal,
    /// That of `pg_stat_activity`.
    pub state: String,
    /// The time since `state` last changed.
    pub duration: Duration,
    pub has_written: bool,
    /// The running or last statement.
    pub sql: String,
}

#[derive(Serialize, Deserialize)]
pub struct ListBackends(pub TenantId);
define_request!(432, ListBackends => Vec<BackendReport>);

/// Returns whether the session exists.
#[derive(Serialize, Deserialize)]
pub struct TerminateBackend(pub TenantId, pub u64);
define_request!(433, TerminateBackend => bool);

/// Clones share the state.
#[derive(Clone, Default)]
pub struct OpenSessions(Arc<Mutex<BTreeMap<(TenantId, u64), Entry>>>);

#[derive(Clone)]
struct Entry {
    server: Weak<Server>,
    branch: BranchAddress,
    process: BackendProcess,
    /// In the sandbox's namespace.
    pid: u32,
}

/// Lists a session until it is dropped.
pub struct SessionRegistration(OpenSessions, (TenantId, u64));

impl Drop for SessionRegistration {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

impl OpenSessions {
    pub fn add_session(
        &self,
        server: Weak<Server>,
        branch: &BranchAddress,
        process: &BackendProcess,
        cancel_key: CancelKey,
    ) -> SessionRegistration {
        let (key, pid) = ((branch.tenant_id, rand::random()), get_process_id(cancel_key));
        self.0
            .lock()
            .insert(key, Entry { server, branch: branch.clone(), process: process.clone(), pid });
        SessionRegistration(self.clone(), key)
    }

    async fn list_sessions(&self, tenant_id: TenantId) -> Result<Vec<BackendReport>> {
        let mut by_server = HashMap::<_, HashMap<_, _>>::new();
        for (&(_, id), entry) in self.0.lock().range((tenant_id, 0)..=(tenant_id, u64::MAX)) {
            by_server
                .entry(entry.server.as_ptr().addr())
                .or_default()
                .insert(entry.pid, (id, entry.clone()));
        }
        let mut results = stream::iter(by_server.into_values())
            .map(describe_sessions)
            .buffer_unordered(MAX_CONCURRENT_SERVERS);
        let mut reports = Vec::new();
        while let Some(result) = results.next().await {
            reports.extend(result?);
        }
        Ok(reports)
    }
}

/// `by_pid` has the IDs and entries of one server.
async fn describe_sessions(by_pid: HashMap<u32, (u64, Entry)>) -> Result<Vec<BackendReport>> {
    let Some(server) = by_pid.values().find_map(|(_, entry)| entry.server.upgrade()) else {
        return Ok(Vec::new());
    };
    let rows = match server.run_admin_sql(include_str!("../assets/list_sessions.sql")).await {
        // Its sessions are ending.
        Err(_) if server.volume.check_is_unfenced().is_err() => Vec::new(),
        result => result?,
    };
    let parse_row = |row: &[u8]| {
        let fields = Vec::from_iter(str::from_utf8(row).ok()?.split(','));
        let [pid, has_written, millis, state, sql] = fields[..] else { return None };
        let (id, Entry { branch, .. }) = by_pid.get(&pid.parse().ok()?)?;
        let mut sql = String::from_utf8_lossy(&hex::decode(sql).ok()?).into_owned();
        sql.truncate(sql.floor_char_boundary(MAX_SQL_BYTES));
        redact_password(&mut sql);
        let duration = Duration::from_millis(millis.parse().ok()?);
        let (branch, principal) = (branch.name.clone(), branch.principal);
        let (state, has_written) = (state.into(), has_written == "t");
        Some(BackendReport { id: *id, branch, principal, state, duration, has_written, sql })
    };
    Ok(rows.iter().filter_map(|row| parse_row(row)).collect())
}

pub fn add_routes(service: &Arc<Service>, router: &mut Router) {
    router.add_route(service.clone(), |service, ListBackends(tenant_id)| async move {
        service.open_sessions.list_sessions(tenant_id).await
    });
    router.add_route(service.clone(), |service, TerminateBackend(tenant_id, id)| async move {
        let entries = service.open_sessions.0.lock();
        Ok(entries
            .get(&(tenant_id, id))
            .inspect(|entry| entry.process.send_signal(Signal::TERM))
            .is_some())
    });
}
