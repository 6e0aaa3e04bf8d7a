//! Limits the space that a merge spends on storing deltas as images.
//!
//! The storage quota charges a delta for a small part of an image. That pays only for the images that follow
//! full runs. Any other image takes from the budget, and a chain grows beyond its bound once that is used up.

pub(crate) struct ImageBudget {
    total_bytes: u64,
    remaining_bytes: u64,
}

impl ImageBudget {
    pub fn new(total_bytes: u64) -> Self {
        Self { total_bytes, remaining_bytes: total_bytes }
    }

    /// Returns whether a delta that would end a chain of `chain_runs`, more than `max_chain_runs`, may become an
    /// image. The less remains, the longer that chain must be.
    pub fn permits_image(&self, chain_runs: u8, max_chain_runs: u8) -> bool {
        2 * u128::from(self.remaining_bytes) * u128::from(chain_runs)
            > u128::from(self.total_bytes) * u128::from(max_chain_runs)
    }

    pub fn charge_bytes(&mut self, bytes: usize) {
        self.remaining_bytes = self.remaining_bytes.saturating_sub(bytes as u64);
    }
}
