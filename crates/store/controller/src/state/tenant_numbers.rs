//! The numbers in tenant IDs.
//!
//! Controllers that have returned to an old state cannot know which numbers the lost entries used, and a
//! reused ID would address the lost tenant's pages. Each leader therefore begins its term at a random
//! number. Only the term that founds the cluster begins at 1.

use std::ops::Range;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// Leaves room below for the founding term and earlier releases, and above for a term's tenants.
const RANDOM_NUMBERS: Range<u32> = 1 << 30..u32::MAX - (1 << 27);

pub(crate) fn choose_first_tenant_number(random_bits: u64) -> u32 {
    RANDOM_NUMBERS.start + (random_bits % RANDOM_NUMBERS.len() as u64) as u32
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct TenantNumbers {
    /// The start and end of each range of used numbers.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    used_ranges: OrdMap<u32, u32>,
}

impl TenantNumbers {
    /// Returns the first unused number from `min_number` on, if there is one.
    pub fn allocate_number(&mut self, min_number: u32) -> Option<u32> {
        let mut range = min_number..min_number;
        while let Some((&start, &end)) = self.used_ranges.get_prev(&range.end)
            && end > range.end
        {
            range = start..end;
        }
        self.used_ranges.insert(range.start, range.end.checked_add(1)?);
        Some(range.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skip_the_ranges_of_other_terms() {
        let mut numbers = TenantNumbers::default();
        let allocated = [7, 7, 5, 5, 5, 8, 1].map(|it| numbers.allocate_number(it).unwrap());
        assert_eq!(allocated, [7, 8, 5, 6, 9, 10, 1]);
        assert_eq!(numbers.used_ranges.len(), 3);
        assert_eq!(numbers.allocate_number(u32::MAX), None);
    }
}
