//! Deliberately broken garbage collection rules, which the model test must detect.

use std::cell::Cell;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    IgnoreForkPoint,
    DropDeltaBase,
    DropTombstone,
    SkipCollectedSetCheck,
    SkipDeletedDescendants,
    ReviveCollectedTimeline,
    /// Lets the fuzz test reach the parsers, as if every checksum had been recomputed.
    SkipBlockChecksum,
}

thread_local! {
    pub(crate) static ENABLED_FAULT: Cell<Option<Fault>> = const { Cell::new(None) };
}

pub(crate) fn is_enabled(fault: Fault) -> bool {
    ENABLED_FAULT.get() == Some(fault)
}
