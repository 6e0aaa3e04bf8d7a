//! The permits of one statement: for its scan's prefetched pages, and for the growth of its connection's heap.
//!
//! Invariant: a statement that holds its tenant's slot, or whose wait has timed out, does not wait again.

use pagefork_types::TenantId;

use crate::{
    coroutine,
    scan_admission::{RESERVED_BYTES, ScanPermit},
    spill_file::ScratchSpace,
};

/// A statement grows by this much without a permit.
const MAX_UNADMITTED_GROWTH_BYTES: usize = 512 << 10;
/// The same while its tenant is overloaded, so that a waiting statement holds little memory.
const MAX_OVERLOADED_GROWTH_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(crate) struct StatementAdmission {
    scan_permit: Option<ScanPermit>,
    growth_permit: Option<ScanPermit>,
    /// The heap's size when `growth_permit` was acquired, or else at the statement's first check.
    base_heap_bytes: Option<usize>,
    is_exempt_from_waiting: bool,
}

impl StatementAdmission {
    /// Returns the bytes that are reserved for prefetched pages.
    pub fn get_scan_bytes(&self) -> usize {
        self.scan_permit.as_ref().map_or(0, ScanPermit::get_reserved_bytes)
    }

    pub fn has_slot(&self) -> bool {
        self.scan_permit.iter().chain(&self.growth_permit).any(ScanPermit::has_slot)
    }

    /// Keeps only the scan's permit, because the next statement may continue the scan.
    pub fn finish_statement(&mut self) {
        *self = Self { scan_permit: self.scan_permit.take(), ..Self::default() };
    }

    /// May suspend the running call.
    pub fn admit_scan(&mut self, space: &ScratchSpace, tenant_id: TenantId) {
        if self.scan_permit.is_none() {
            self.scan_permit = Some(match self.is_exempt_from_waiting {
                true => ScanPermit::reserve_spare_bytes(&space.memory_budget, tenant_id),
                false => self.wait_for_permit(space, tenant_id),
            });
        }
    }

    /// Precedes an allocation of `added_bytes` on a heap of `heap_bytes`. May suspend the running call.
    pub fn admit_growth(
        &mut self,
        space: &ScratchSpace,
        tenant_id: TenantId,
        heap_bytes: usize,
        added_bytes: usize,
    ) {
        let base_bytes = *self.base_heap_bytes.get_or_insert(heap_bytes);
        let growth_bytes = (heap_bytes + added_bytes).saturating_sub(base_bytes);
        let needs_permit = match &mut self.growth_permit {
            Some(permit) => {
                permit.shrink_reservation(RESERVED_BYTES.saturating_sub(growth_bytes));
                growth_bytes > RESERVED_BYTES
            }
            None => {
                growth_bytes > MAX_UNADMITTED_GROWTH_BYTES
                    || growth_bytes > MAX_OVERLOADED_GROWTH_BYTES
                        && space.scan_admission.is_tenant_overloaded(tenant_id)
            }
        };
        if needs_permit && !self.is_exempt_from_waiting {
            let mut permit = self.wait_for_permit(space, tenant_id);
            if permit.has_slot() {
                // Near a limit, the reservation would make the statement's own allocations fail.
                permit.shrink_reservation(0);
            }
            (self.growth_permit, self.base_heap_bytes) = (Some(permit), Some(heap_bytes));
        }
    }

    /// An interrupt only ends the wait. The statement then fails at its next check for one.
    fn wait_for_permit(&mut self, space: &ScratchSpace, tenant_id: TenantId) -> ScanPermit {
        let admission = space.scan_admission.admit_scan(&space.memory_budget, tenant_id);
        let permit = coroutine::block_until_interrupted(admission).unwrap_or_default();
        self.is_exempt_from_waiting = permit.has_slot() || permit.get_reserved_bytes() == 0;
        permit
    }
}
