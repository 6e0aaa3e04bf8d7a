//! The LSNs that a leader has applied and not yet confirmed.

use std::collections::BTreeMap;

use pagefork_types::{Lsn, TenantId};
use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Default)]
pub(crate) struct Confirmations {
    pub(super) pending_lsns: Mutex<BTreeMap<TenantId, Lsn>>,
    pub(super) lsn_added: Notify,
}

impl Confirmations {
    /// `lsn` must be applied, and must not decrease for `tenant_id`.
    pub fn add_lsn(&self, tenant_id: TenantId, lsn: Lsn) {
        if self.pending_lsns.lock().insert(tenant_id, lsn).is_none() {
            self.lsn_added.notify_one();
        }
    }
}
