//! Charges SQLite's heap and a transaction's buffers to their tenant.
//!
//! Large accounts leave a quarter of the tenant's limit free, so they cannot make a small one fail.

mod admission;

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
};

use pagefork_scheduler::MemoryShare;
use pagefork_types::TenantId;
use rusqlite::ffi;

use self::admission::MemoryAdmission;
pub(crate) use self::admission::{StatementMemory, charge_wait};
use crate::{Limit, Limiter, Permit, SqlError, SqlResult};

/// Holds the 2 MiB pager caches of a scan, a sort and a temporary index, beside the schema.
const MAX_SMALL_ACCOUNT_BYTES: usize = 8 << 20;
/// An account reserves multiples of this, so that most allocations touch no shared counter.
const RESERVATION_STEP_BYTES: usize = 64 << 10;

pub(crate) struct MemoryBudget {
    limiter: Arc<Limiter>,
    admission: Arc<MemoryAdmission>,
    headroom_bytes: usize,
    max_account_bytes: usize,
    max_uncontended_bytes: usize,
}

impl MemoryBudget {
    #[cfg(test)]
    pub fn new(max_bytes: usize, max_account_bytes: usize) -> Self {
        Self::create_with_share(max_bytes, max_account_bytes, Arc::default())
    }

    pub fn create_with_share(
        max_bytes: usize,
        max_account_bytes: usize,
        share: Arc<MemoryShare>,
    ) -> Self {
        let max_tenant_bytes = max_bytes / 2;
        let limit = Limit {
            unit: "bytes of SQL memory",
            per_tenant: max_tenant_bytes,
            per_node: max_bytes,
        };
        let limiter = Limiter::create_with_share(limit, share);
        Self {
            admission: MemoryAdmission::new(limiter.clone()),
            limiter,
            headroom_bytes: max_tenant_bytes / 4,
            max_account_bytes,
            max_uncontended_bytes: max_bytes / 2,
        }
    }

    pub fn create_permit(&self, tenant_id: TenantId) -> Permit {
        self.limiter.create_empty_permit(tenant_id)
    }

    pub fn create_statement_memory(&self, tenant_id: TenantId, has_lock: bool) -> StatementMemory {
        StatementMemory::new(self.admission.clone(), tenant_id, has_lock)
    }

    /// For optional buffers, which leave a quarter of the tenant's limit to its statements.
    pub fn acquire_spare_bytes(&self, tenant_id: TenantId, size_bytes: usize) -> Option<Permit> {
        let mut permit = self.create_permit(tenant_id);
        permit.grow_leaving(size_bytes, self.headroom_bytes).is_ok().then_some(permit)
    }

    /// Like [`Self::acquire_spare_bytes`], but leaves memory to the statements that wait for it.
    pub fn acquire_prefetch_bytes(&self, tenant_id: TenantId, size_bytes: usize) -> Option<Permit> {
        self.admission
            .allows_prefetch(tenant_id, size_bytes)
            .then(|| self.acquire_spare_bytes(tenant_id, size_bytes))?
    }

    /// Like [`Self::acquire_spare_bytes`], but only from the first half of the node's memory.
    pub fn acquire_uncontended_bytes(
        &self,
        tenant_id: TenantId,
        size_bytes: usize,
    ) -> Option<Permit> {
        let node_bytes = self.create_permit(tenant_id).get_node_usage() + size_bytes;
        let is_uncontended = node_bytes <= self.max_uncontended_bytes;
        is_uncontended.then(|| self.acquire_spare_bytes(tenant_id, size_bytes))?
    }

    pub fn create_account(&self, tenant_id: TenantId) -> MemoryAccount {
        MemoryAccount {
            permit: RefCell::new(self.create_permit(tenant_id)),
            allocated_bytes: Cell::new(0),
            may_exceed_limit: Cell::new(false),
            max_bytes: self.max_account_bytes,
            headroom_bytes: self.headroom_bytes,
        }
    }
}

/// Makes `permit` cover a buffer of `size_bytes`. A buffer below one step costs no shared counter.
pub(crate) fn charge_buffer(permit: &mut Permit, size_bytes: usize) -> SqlResult<()> {
    Ok(permit.grow_to(size_bytes - size_bytes % RESERVATION_STEP_BYTES)?)
}

/// The heap memory of one connection.
pub(crate) struct MemoryAccount {
    permit: RefCell<Permit>,
    allocated_bytes: Cell<usize>,
    /// Set during a rollback, which needs a few allocations and must not fail.
    pub may_exceed_limit: Cell<bool>,
    max_bytes: usize,
    headroom_bytes: usize,
}

impl MemoryAccount {
    pub fn get_allocated_bytes(&self) -> usize {
        self.allocated_bytes.get()
    }

    /// Has no effect if it fails.
    pub fn charge_bytes(&self, added_bytes: usize) -> SqlResult<()> {
        let allocated_bytes = self.allocated_bytes.get() + added_bytes;
        if allocated_bytes > self.permit.borrow().get_amount() && !self.may_exceed_limit.get() {
            self.grow_reservation(allocated_bytes.next_multiple_of(RESERVATION_STEP_BYTES))?;
        }
        self.allocated_bytes.set(allocated_bytes);
        Ok(())
    }

    pub fn refund_bytes(&self, removed_bytes: usize) {
        let allocated_bytes = self.allocated_bytes.get() - removed_bytes;
        self.allocated_bytes.set(allocated_bytes);
        let mut permit = self.permit.borrow_mut();
        if permit.get_amount() > allocated_bytes + 2 * RESERVATION_STEP_BYTES {
            permit.shrink_to(allocated_bytes.next_multiple_of(RESERVATION_STEP_BYTES));
        }
    }

    /// Stops charging the tenant until the next [`Self::charge_bytes`].
    pub fn release_reservation(&self) {
        self.permit.borrow_mut().shrink_to(0);
    }

    #[cold]
    fn grow_reservation(&self, reserved_bytes: usize) -> SqlResult<()> {
        let create_error = |message| SqlError::from_result_code(ffi::SQLITE_NOMEM, message);
        if reserved_bytes > self.max_bytes {
            let message =
                format!("the statement needs more than {} bytes of memory", self.max_bytes);
            return Err(create_error(message));
        }
        let mut permit = self.permit.borrow_mut();
        if reserved_bytes <= MAX_SMALL_ACCOUNT_BYTES {
            return Ok(permit.grow_to(reserved_bytes)?);
        }
        permit.grow_leaving(reserved_bytes, self.headroom_bytes).map_err(|cause| {
            let cause = cause.message;
            create_error(format!(
                "the statement needs at least {reserved_bytes} bytes, but {cause}"
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use pagefork_types::ErrorCode;

    use super::*;

    #[test]
    fn refuse_small_accounts_only_at_the_limit_of_their_tenant() {
        const MIB: usize = 1 << 20;
        let budget = MemoryBudget::new(32 * MIB, usize::MAX);
        let [large, small, other] = [1, 1, 2].map(|id| budget.create_account(TenantId(id)));
        large.charge_bytes(12 * MIB).unwrap();
        assert!(matches!(large.charge_bytes(1), Err(SqlError::Sql { code: "SQLITE_NOMEM", .. })));
        small.charge_bytes(4 * MIB).unwrap();
        let Err(SqlError::Store(error)) = small.charge_bytes(1) else { panic!("no store error") };
        assert_eq!(error.code, ErrorCode::QuotaExceeded);
        other.charge_bytes(8 * MIB).unwrap();

        large.refund_bytes(MIB);
        small.charge_bytes(MIB).unwrap();
        drop((large, small));
        assert_eq!(budget.create_permit(TenantId(1)).get_tenant_usage(), 0);
    }
}
