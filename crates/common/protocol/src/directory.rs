//! The tenant directory: requests to the controller leader.
//!
//! The directory maps names to IDs. The controller also appends the matching record to the tenant's
//! log partition before it responds, and completes an interrupted operation by itself.

use pagefork_types::{PartitionId, Result, TenantId, Timestamp, ensure};
use serde::{Deserialize, Serialize};

use crate::{
    define_request,
    record::IdempotencyKey,
    tenant::{Engine, Principal, TenantSettings},
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryEntry {
    pub id: TenantId,
    pub name: String,
    pub engine: Engine,
    pub created_at: Timestamp,
    /// Present for a deleted tenant that can still be restored.
    pub restorable_until: Option<Timestamp>,
}

/// Fails unless the tenant that is now called `name` is the one that a client saw.
pub fn check_tenant_id(name: &str, tenant_id: TenantId, expected_id: TenantId) -> Result<()> {
    ensure!(
        tenant_id == expected_id,
        PreconditionFailed,
        "tenant {name:?} was created again meanwhile: it has id={}, expected {}; nothing was changed",
        tenant_id.0,
        expected_id.0
    );
    Ok(())
}

/// Makes a retry of a directory change apply once: a random number, or the hash of a client's
/// `Idempotency-Key` header and request.
pub type DirectoryRequestKey = u128;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateTenant {
    pub request_key: DirectoryRequestKey,
    pub name: String,
    pub engine: Engine,
    pub settings: TenantSettings,
}
define_request!(110, CreateTenant => DirectoryEntry, needs_ticket = true);

/// Frees the name at once. The tenant stays restorable for its retention period unless `purge`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteTenant {
    pub request_key: DirectoryRequestKey,
    pub name: String,
    pub purge: bool,
}
define_request!(111, DeleteTenant => (), needs_ticket = true);

/// Like [`DeleteTenant`], and fails with `PreconditionFailed` unless the live tenant has `tenant_id`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteTenantById {
    pub request_key: DirectoryRequestKey,
    pub name: String,
    pub tenant_id: TenantId,
    pub purge: bool,
}
define_request!(118, DeleteTenantById => (), needs_ticket = true);

/// Permanently deletes the deleted tenant with `tenant_id`, or else the live tenant called `name`, or
/// else the last deleted one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PurgeTenant {
    pub request_key: DirectoryRequestKey,
    pub name: String,
    pub tenant_id: Option<TenantId>,
}
define_request!(119, PurgeTenant => (), needs_ticket = true);

/// Restores the tenant with `tenant_id`, or else the last deleted tenant called `name`. A tenant
/// keeps its name for life, because tokens and directory mirrors pair the name with the ID.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreTenant {
    pub request_key: DirectoryRequestKey,
    pub name: String,
    pub tenant_id: Option<TenantId>,
}
define_request!(112, RestoreTenant => DirectoryEntry, needs_ticket = true);

/// Returns whether a change with `request_key` is in progress or has an outcome.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsRequestKeyUsed {
    pub request_key: DirectoryRequestKey,
}
define_request!(109, IsRequestKeyUsed => bool);

/// Makes `TenantNotFound` final for `key`: a tenant that is created or restored under `name` within ten
/// minutes refuses that key. Returns false, and stores nothing, if the tenant has become live meanwhile.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreTenantRefusal {
    pub name: String,
    /// The tenant of the request's token. `None` for the admin token.
    pub tenant_id: Option<TenantId>,
    pub principal: Principal,
    pub key: IdempotencyKey,
}
define_request!(126, StoreTenantRefusal => bool, needs_ticket = true);

/// A linearizable lookup of a live tenant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResolveTenant {
    pub name: String,
}
define_request!(113, ResolveTenant => DirectoryEntry);

/// Lists live or restorable tenants, ordered by name and ID.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTenants {
    pub deleted: bool,
    pub after: Option<(String, TenantId)>,
    pub limit: u32,
}
define_request!(114, ListTenants => Vec<DirectoryEntry>);

/// Returns whether each tenant is live. Omits the tenants that have a change in progress.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckTenantsAreLive {
    pub tenant_ids: Vec<TenantId>,
}
define_request!(125, CheckTenantsAreLive => Vec<(TenantId, bool)>);

/// Returns the other tenants that have had the tenant's name within the last ten minutes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListPredecessors {
    pub tenant_id: TenantId,
}
define_request!(138, ListPredecessors => Vec<TenantId>);

/// A linearizable read at a log partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListLiveTenants {
    pub partition_id: PartitionId,
}
define_request!(287, ListLiveTenants => Vec<LiveTenant>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LiveTenant {
    pub id: TenantId,
    /// `None` if an earlier release created the tenant.
    pub name: Option<String>,
    pub engine: Engine,
    pub created_at: Timestamp,
}

/// Makes the directory list every tenant that is live in the partition. Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelistTenants {
    pub partition_id: PartitionId,
}
define_request!(129, RelistTenants => ());

/// Returns the names that changed after `known_version`, oldest change first, so that a query node
/// can mirror the directory and resolve names while the controller is down. Waits for at most the
/// heartbeat interval if there are none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchDirectory {
    pub known_version: u64,
}
define_request!(115, WatchDirectory => DirectoryChanges);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectoryChanges {
    /// The `known_version` of the next request.
    pub version: u64,
    /// `None` if no live tenant has the name. Old removals may be omitted: a mirror is a cache, and
    /// the catalog rejects the ID of a deleted tenant.
    pub changes: Vec<(String, Option<TenantId>)>,
}
