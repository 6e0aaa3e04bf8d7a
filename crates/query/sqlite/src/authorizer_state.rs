//! What a connection's authorizer callback reads and records while SQLite compiles a statement.

use std::cell::Cell;

use crate::pragma::InterceptedPragma;

/// Whose SQL is being compiled.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum SqlSource {
    /// A running statement: VACUUM, a virtual table, or a recompilation.
    #[default]
    Nested,
    Tenant,
    Engine,
}

#[derive(Default)]
pub(crate) struct AuthorizerState {
    pub source: Cell<SqlSource>,
    pub intercepted_pragma: Cell<Option<InterceptedPragma>>,
    /// The table of the last `DROP TABLE` that the tenant has compiled.
    pub dropped_table: Cell<Option<String>>,
    /// The table of the last permanent index whose creation the tenant has compiled.
    pub indexed_table: Cell<Option<String>>,
    /// Whether SQLite has compiled a pragma for the tenant or for a virtual table, as FTS5 does
    /// before it caches its index structure.
    pub has_run_pragma: Cell<bool>,
    pub may_defer_foreign_keys: Cell<bool>,
    /// Whether the connection may change, without changing the schema cookie, something that
    /// connections cache along with the schema. Stays set until the schema is discarded.
    pub may_change_schema: Cell<bool>,
}
