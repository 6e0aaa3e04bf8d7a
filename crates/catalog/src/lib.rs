//! The deterministic state machine of a log partition.
