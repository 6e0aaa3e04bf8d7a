//! What lets this release continue the log and the snapshots of an earlier one.
//!
//! Invariant: an entry has the same effect in every release that applies it.
//!
//! | Change | What it requires |
//! |---|---|
//! | A record or deadline gets another effect | A rule in `rules.rs`, without which the former effect applies. `rules_upgrade.rs` prepares the existing state for it |
//! | The snapshot gains a field | A new tag in the `extensions` of the `Catalog`, `Tenant` or `Timeline`; see `define_extensions!`. Under earlier rules, the field must keep its default value |
//! | A struct of a command gains a field | A new variant at the end of `Command` or `Record`, because entries have no version |
//!
//! A moving tenant is stored in the target's entries and snapshots as an `IncomingCopy`, with its own format
//! version. `moves` must apply every later conversion when it activates one, so a rule prepares a tenant in
//! `Tenant::upgrade_rules`. A new rules version first cancels the outgoing moves, because `modify_all_tenants`
//! skips a frozen tenant.
//!
//! The first such change after a release adds a rules version and a cluster version; see docs/internals/versions.md.
//! Later ones share them until the next release.

mod rules_upgrade;
mod snapshot_upgrade;

/// The version of the serialized [`Catalog`].
pub const FORMAT_VERSION: u32 = 9;
