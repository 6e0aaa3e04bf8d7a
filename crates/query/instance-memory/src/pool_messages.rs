//! The messages that a pooled backend adds to the wire protocol. No client receives them.

/// Precedes a `ReadyForQuery` outside a transaction, if it has a flag or differs from the previous one.
/// Its body is one byte of flags, and then the NUL-terminated name and value of each setting that the
/// session has assigned. The login's report has those of its role and database instead. `role` is the last.
pub const STATE_REPORT: u8 = b'#';
/// The session may have gained or lost a temporary object, a cursor, an advisory lock, a `LISTEN` or
/// a statement of `PREPARE`.
pub const HAS_CHANGED_OBJECTS: u8 = 1;
/// The session has state that can be neither copied nor discarded.
pub const HAS_PERMANENT_STATE: u8 = 2;

/// SQL has dropped the prepared statement that the body names, or without a body all named ones.
pub const DEALLOCATION: u8 = b'-';
