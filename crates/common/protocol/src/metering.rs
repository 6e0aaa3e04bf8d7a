//! The usage that a tenant can be billed for. See journal/decisions/usage-export.md.

use serde::{Deserialize, Serialize};

/// A value for the branches that have had a TTL since their creation, and one for all others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PerBranchKind<T> {
    pub throwaway: T,
    pub permanent: T,
}

impl<T> PerBranchKind<T> {
    pub fn get_mut(&mut self, is_throwaway: bool) -> &mut T {
        if is_throwaway { &mut self.throwaway } else { &mut self.permanent }
    }
}

/// What query nodes count for one kind of branch. No quota limits it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchMeters {
    pub instance_millis: u64,
    /// Each instance's time, multiplied by its memory limit.
    pub instance_mib_millis: u64,
    pub egress_bytes: u64,
}

impl BranchMeters {
    /// Applies `operation` to each pair of corresponding values.
    pub fn combine_with(&self, other: &Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            instance_millis: operation(self.instance_millis, other.instance_millis),
            instance_mib_millis: operation(self.instance_mib_millis, other.instance_mib_millis),
            egress_bytes: operation(self.egress_bytes, other.egress_bytes),
        }
    }
}

pub type Meters = PerBranchKind<BranchMeters>;

impl Meters {
    pub fn combine_with(&self, other: &Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            throwaway: self.throwaway.combine_with(&other.throwaway, operation),
            permanent: self.permanent.combine_with(&other.permanent, operation),
        }
    }
}
