//! Bounds the heap memory of SQLite, for one connection and for all connections of an engine.
//!
//! Large connections may use only half of the budget, so they cannot make a small one fail.
//!
//! Invariant: the budget's `reserved_bytes` is the sum of its accounts' and at most `max_bytes`.

use std::{
    cell::Cell,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use pagefork_types::error;
use rusqlite::ffi;

use crate::{SqlError, SqlResult};

/// Holds the 2 MiB pager caches of a scan, a sort and a temporary index, beside the schema.
const MAX_SMALL_CONNECTION_BYTES: usize = 8 << 20;
/// An account reserves multiples of this, so that most allocations touch no shared counter.
const RESERVATION_STEP_BYTES: usize = 64 << 10;

pub(crate) struct MemoryBudget {
    reserved_bytes: AtomicUsize,
    max_bytes: usize,
    max_connection_bytes: usize,
}

impl MemoryBudget {
    pub fn new(max_bytes: usize, max_connection_bytes: usize) -> Self {
        Self { reserved_bytes: AtomicUsize::new(0), max_bytes, max_connection_bytes }
    }
}

/// The memory of one connection.
pub(crate) struct MemoryAccount {
    budget: Arc<MemoryBudget>,
    allocated_bytes: Cell<usize>,
    reserved_bytes: Cell<usize>,
}

impl MemoryAccount {
    pub fn new(budget: Arc<MemoryBudget>) -> Self {
        Self { budget, allocated_bytes: Cell::new(0), reserved_bytes: Cell::new(0) }
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.allocated_bytes.get()
    }

    /// Has no effect if it fails.
    pub fn charge_bytes(&self, added_bytes: usize) -> SqlResult<()> {
        let allocated_bytes = self.allocated_bytes.get() + added_bytes;
        if allocated_bytes > self.reserved_bytes.get() {
            self.grow_reservation(allocated_bytes.next_multiple_of(RESERVATION_STEP_BYTES))?;
        }
        self.allocated_bytes.set(allocated_bytes);
        Ok(())
    }

    pub fn refund_bytes(&self, removed_bytes: usize) {
        let allocated_bytes = self.allocated_bytes.get() - removed_bytes;
        self.allocated_bytes.set(allocated_bytes);
        if self.reserved_bytes.get() - allocated_bytes > 2 * RESERVATION_STEP_BYTES {
            self.shrink_reservation(allocated_bytes.next_multiple_of(RESERVATION_STEP_BYTES));
        }
    }

    #[cold]
    fn grow_reservation(&self, reserved_bytes: usize) -> SqlResult<()> {
        let MemoryBudget { max_bytes, max_connection_bytes, .. } = *self.budget;
        if reserved_bytes > max_connection_bytes {
            let message =
                format!("the statement needs more than {max_connection_bytes} bytes of memory");
            return Err(SqlError::from_result_code(ffi::SQLITE_NOMEM, message));
        }
        let is_large = reserved_bytes > MAX_SMALL_CONNECTION_BYTES;
        let limit_bytes = if is_large { max_bytes / 2 } else { max_bytes };
        let increase = reserved_bytes - self.reserved_bytes.get();
        let add_increase = |total| Some(total + increase).filter(|&total| total <= limit_bytes);
        if self.budget.reserved_bytes.fetch_update(Relaxed, Relaxed, add_increase).is_ok() {
            self.reserved_bytes.set(reserved_bytes);
            Ok(())
        } else if is_large {
            let message = format!(
                "the statement needs at least {reserved_bytes} bytes of memory, which would take \
                 SQL on this query node past {limit_bytes} bytes, half of its memory budget"
            );
            Err(SqlError::from_result_code(ffi::SQLITE_NOMEM, message))
        } else {
            Err(error!(
                Unavailable,
                "SQL uses this query node's memory budget of {max_bytes} bytes"
            )
            .into())
        }
    }

    fn shrink_reservation(&self, reserved_bytes: usize) {
        let decrease = self.reserved_bytes.replace(reserved_bytes) - reserved_bytes;
        self.budget.reserved_bytes.fetch_sub(decrease, Relaxed);
    }
}

impl Drop for MemoryAccount {
    fn drop(&mut self) {
        self.shrink_reservation(0);
    }
}

#[cfg(test)]
mod tests {
    use pagefork_types::ErrorCode;

    use super::*;

    #[test]
    fn refuse_small_connections_only_when_the_budget_is_full() {
        const MIB: usize = 1 << 20;
        let budget = Arc::new(MemoryBudget::new(24 * MIB, usize::MAX));
        let [large, first, second] = [(); 3].map(|()| MemoryAccount::new(budget.clone()));
        large.charge_bytes(12 * MIB).unwrap();
        assert!(matches!(large.charge_bytes(1), Err(SqlError::Sql { code: "SQLITE_NOMEM", .. })));
        first.charge_bytes(8 * MIB).unwrap();
        second.charge_bytes(4 * MIB).unwrap();
        let Err(SqlError::Store(error)) = second.charge_bytes(1) else { panic!("no store error") };
        assert_eq!(error.code, ErrorCode::Unavailable);

        first.refund_bytes(MIB);
        second.charge_bytes(MIB).unwrap();
        drop((large, first, second));
        assert_eq!(budget.reserved_bytes.load(Relaxed), 0);
    }
}
