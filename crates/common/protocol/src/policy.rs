//! What an engine requires of the store. The store's crates read a [`TenantPolicy`], and never test the engine.

use crate::tenant::{Engine, PostgresTag, TimelineAttributes};

/// It follows from the tenant's engine, and is not stored. The catalog replays old entries under it, so a change
/// to an engine's policy needs a new rules version.
#[derive(Clone, Copy)]
pub struct TenantPolicy {
    /// Whether the engine can continue after a page read or a commit has failed. If not, quotas and overload only
    /// delay them, and the query node refuses statements instead.
    pub tolerates_io_errors: bool,
    /// Whether one branch's name may be a directory of another's, as `a` is of `a/b`.
    pub allows_nested_names: bool,
    /// Whether a snapshot may still be read after later commits have superseded it.
    pub needs_snapshot_leases: bool,
    /// Whether the engine has buffers of its own, so that a query node's cache has few hits for each miss.
    pub caches_compressed_pages: bool,
    /// Whether every branch needs an owner, which checks its ownership at each login. Otherwise only pinned ones have one.
    pub requires_owner: bool,
    /// The bit of a commit's `engine_tag` that marks a client's transaction, or 0 without background commits.
    transaction_mask: u64,
    decode_fields: fn(TimelineAttributes) -> CommitFields,
}

/// What the store knows of a commit's `engine_tag`.
#[derive(Clone, Copy)]
pub struct CommitFields {
    /// The branch's logical size. It is below `page_count` if the engine's page numbers are sparse.
    pub used_page_count: u32,
    /// Differs from the previous commit's if the schema has changed.
    pub schema_id: u64,
}

impl Engine {
    pub fn get_policy(self) -> TenantPolicy {
        match self {
            Self::Sqlite => TenantPolicy {
                tolerates_io_errors: true,
                // `@libsql/client` drops the last segment of a URL without a trailing slash.
                allows_nested_names: false,
                needs_snapshot_leases: true,
                caches_compressed_pages: false,
                requires_owner: false,
                transaction_mask: 0,
                decode_fields: |attributes| CommitFields {
                    used_page_count: attributes.page_count,
                    schema_id: attributes.engine_tag,
                },
            },
            Self::Postgres { .. } => TenantPolicy {
                // PostgreSQL writes its WAL even to delete data, and stops when a write fails.
                tolerates_io_errors: false,
                allows_nested_names: true,
                // Only its owner reads a branch, at the head or the fork point.
                needs_snapshot_leases: false,
                caches_compressed_pages: true,
                requires_owner: true,
                transaction_mask: PostgresTag::TRANSACTION_BIT,
                decode_fields: |attributes| {
                    let tag = PostgresTag::from(attributes.engine_tag);
                    CommitFields {
                        used_page_count: tag.used_page_count.min(attributes.page_count),
                        schema_id: tag.schema_change_count.into(),
                    }
                },
            },
        }
    }
}

impl TenantPolicy {
    pub fn decode_attributes(self, attributes: TimelineAttributes) -> CommitFields {
        (self.decode_fields)(attributes)
    }

    /// Clears the flag that distinguishes a client's transaction from a background commit, and returns it.
    pub fn take_transaction_flag(self, attributes: &mut TimelineAttributes) -> bool {
        let is_set = attributes.engine_tag & self.transaction_mask != 0;
        attributes.engine_tag &= !self.transaction_mask;
        is_set
    }
}
