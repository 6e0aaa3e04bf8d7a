//! The major version of PostgreSQL of each timeline, and the record that gives a branch a later one.
//!
//! Invariants:
//! - A timeline has the version of its root, which never changes.
//! - An upgrade discards no commit that its client has not seen.

use std::num::NonZeroU8;

use pagefork_protocol::{
    record::RecordOutcome,
    tenant::{Engine, Position, Principal},
};
use pagefork_types::{Lsn, Result, TimelineId, ensure};

use super::{check_is_unprotected, timeline::Timeline};
use crate::{
    Tenant,
    access::{Permission, require_tenant_scope},
    tenant::ApplyContext,
};

impl Tenant {
    pub(crate) fn get_engine(&self, timeline: &Timeline) -> Engine {
        let version = timeline.extensions.postgres_version;
        version.map_or(self.engine, |version| self.engine.with_postgres_version(version.get()))
    }

    /// `None` selects the tenant's engine, as does any version in a SQLite tenant.
    pub(crate) fn set_postgres_version(&mut self, timeline_id: TimelineId, version: Option<u8>) {
        let tenant_version = self.engine.get_postgres_version();
        let version = version.filter(|&version| tenant_version.is_some_and(|it| it != version));
        self.timelines.get_timeline_mut(timeline_id).extensions.postgres_version =
            version.and_then(NonZeroU8::new);
    }

    pub(crate) fn upgrade_branch(
        &mut self,
        principal: Principal,
        name: &str,
        source: &str,
        head_lsn: Lsn,
        context: &mut ApplyContext,
    ) -> Result<RecordOutcome> {
        let (timeline, branch) = self.find_branch(principal, name, Permission::Reset)?;
        require_tenant_scope(principal)?;
        branch.check_is_unpinned("be upgraded")?;
        let (source_timeline, source_branch) =
            self.find_branch(principal, source, Permission::Fork)?;
        check_is_unprotected(source_branch)?;
        self.get_engine(timeline).check_upgrade(self.get_engine(source_timeline))?;
        ensure!(
            timeline.get_head_lsn() == head_lsn,
            PreconditionFailed,
            "branch {name:?} has head_lsn={}, expected {head_lsn}; nothing was changed",
            timeline.get_head_lsn()
        );
        let (now, rules_version) = (context.now, context.rules_version);
        let fork_point =
            self.resolve_position(source_timeline, Position::Head, now, rules_version)?;
        let (timeline_id, branch) = (timeline.link.id, branch.clone());
        Ok(self.replace_timeline(timeline_id, branch, fork_point, Some(false), context))
    }
}
