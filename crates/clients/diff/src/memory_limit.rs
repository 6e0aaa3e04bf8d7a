//! Bounds a comparison that runs on a query node.

use anyhow::{Result, ensure};

/// Applies separately to each side's schema, and to the rows that differ.
#[derive(Clone, Copy)]
pub struct MemoryLimit {
    pub max_bytes: usize,
}

impl MemoryLimit {
    pub const UNLIMITED: Self = Self { max_bytes: usize::MAX };

    pub(crate) fn check_size(self, size_bytes: usize) -> Result<()> {
        ensure!(
            size_bytes < self.max_bytes,
            "the comparison needs over {} bytes of memory; run `pagefork branch diff` instead",
            self.max_bytes
        );
        Ok(())
    }
}
