//! Records in the log which of its LSNs are committed, so that a forced recovery replays only later ones.
//!
//! Invariant: a leader confirms only LSNs that it has applied. A confirmation is therefore true even if
//! its own entry is never committed.

mod pending;

use std::time::Duration;

use pagefork_catalog::Command;
use pagefork_types::{Error, ErrorCode, Result, TenantId};
use tokio::time;

pub(crate) use self::pending::Confirmations;
use crate::partition::Partition;

const MAX_TENANTS_PER_COMMAND: usize = 8192;
const RETRY_DELAY: Duration = Duration::from_millis(100);

impl Partition {
    /// Must precede the acknowledgement of an applied record, because a forced recovery can drop an
    /// unconfirmed staged commit and the records that build on it.
    pub async fn confirm_staged_commits(&self, tenant_id: TenantId) -> Result<()> {
        let lsn = (self.machine.0.read().catalog.get_tenant(tenant_id))
            .and_then(|tenant| tenant.get_required_confirmation());
        let Some(lsn) = lsn else { return Ok(()) };
        let result = self.group.propose(Command::ConfirmLsns(vec![(tenant_id, lsn)])).await;
        result.map(drop).map_err(|error| Error::new(ErrorCode::OutcomeUnknown, error.message))
    }
}

/// Confirms what earlier leaders left unconfirmed, and then new LSNs at most once per `interval`.
pub(crate) async fn run_confirmations(
    partition: &Partition,
    confirmations: &Confirmations,
    interval: Duration,
) {
    let catalog = partition.machine.0.read().catalog.clone();
    let mut lsns: Vec<_> = catalog.list_unconfirmed_lsns().collect();
    drop(catalog);
    loop {
        for lsns in lsns.chunks(MAX_TENANTS_PER_COMMAND) {
            while partition.install_rules().await.is_err()
                || partition.group.propose(Command::ConfirmLsns(lsns.to_vec())).await.is_err()
            {
                time::sleep(RETRY_DELAY).await;
            }
        }
        time::sleep(interval).await;
        confirmations.lsn_added.notified().await;
        lsns = Vec::from_iter(std::mem::take(&mut *confirmations.pending_lsns.lock()));
    }
}
