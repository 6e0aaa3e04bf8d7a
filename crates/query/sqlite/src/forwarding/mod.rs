//! What a forwarded write consists of. `session/replay.rs` sends one, and `session/forwarded_writes.rs` runs it.

pub(crate) mod commit_slot;
pub(crate) mod messages;
pub(crate) mod replay_state;
