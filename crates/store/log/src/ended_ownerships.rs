//! The ownerships that have ended recently. Query nodes read them with their lease renewals, so that they
//! need not poll each branch.

use std::collections::VecDeque;

use pagefork_protocol::ownership::EndedOwnership;

/// A node that is further behind checks all its branches.
const MAX_RETAINED_COUNT: usize = 16_384;

#[derive(Default)]
pub(crate) struct EndedOwnerships {
    entries: VecDeque<EndedOwnership>,
    dropped_count: u64,
}

impl EndedOwnerships {
    pub fn add_entries(&mut self, entries: Vec<EndedOwnership>) {
        self.entries.extend(entries);
        let excess_count = self.entries.len().saturating_sub(MAX_RETAINED_COUNT);
        self.entries.drain(..excess_count);
        self.dropped_count += excess_count as u64;
    }

    pub fn get_total_count(&self) -> u64 {
        self.dropped_count + self.entries.len() as u64
    }

    /// Returns the entries after the first `known_count`, or `None` if some of them were dropped.
    pub fn list_entries(&self, known_count: u64) -> Option<Vec<EndedOwnership>> {
        let start_index = known_count.checked_sub(self.dropped_count)?;
        Some(self.entries.iter().skip(start_index as usize).copied().collect())
    }
}
