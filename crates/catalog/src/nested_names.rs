//! Git's rule that no branch name is a directory of another. See journal/hrana-batons.md.
//!
//! `@libsql/client` drops the last segment of a URL without a trailing slash. Its request for
//! `/db/t/a/b` is then byte for byte a request for the branch `a`, so `a` must not exist.

use std::ops::Bound;

use arcstr::ArcStr;
use pagefork_protocol::{record::Record, tenant::Engine};
use pagefork_types::{Result, TimelineId, error};

use crate::Tenant;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum NameRule {
    AllowNesting,
    RefuseNesting,
}

impl NameRule {
    /// A PostgreSQL URL is never shortened, and a replayed record must have its original outcome.
    pub fn select(engine: Engine, record: &Record) -> Self {
        match (engine, record) {
            (Engine::Sqlite, Record::Fork(_) | Record::RestoreBranch { .. }) => Self::RefuseNesting,
            _ => Self::AllowNesting,
        }
    }
}

impl Tenant {
    /// Fails if a URL of one branch could reach another once a branch is called `name`. The URL of a
    /// deleted branch counts for as long as that branch can be restored.
    pub(crate) fn check_nesting(&self, name: &str, rule: NameRule) -> Result<()> {
        if rule == NameRule::AllowNesting {
            return Ok(());
        }
        let prefix = ArcStr::from([name, "/"].concat());
        let is_nested = |other: &&ArcStr| other.starts_with(prefix.as_str());
        let live_range = (Bound::Included(prefix.as_str()), Bound::Unbounded);
        let next_live = self.live_branches.range::<_, str>(live_range).next();
        let next_deleted = self.restorable_branches.range((prefix.clone(), TimelineId(0))..).next();
        let mut directories = name.match_indices('/').map(|(index, _)| &name[..index]);
        let live_name = (directories.find(|directory| self.live_branches.contains_key(*directory)))
            .or(next_live.map(|(other, _)| other).filter(is_nested).map(ArcStr::as_str));
        let obstacle = if let Some(other) = live_name {
            format!("branch {other:?} exists")
        } else if let Some(other) = next_deleted.map(|(other, _)| other).filter(is_nested) {
            format!("the deleted branch {other:?} is not purged")
        } else {
            return Ok(());
        };
        Err(error!(
            AlreadyExists,
            "branch {name:?} cannot be created while {obstacle}: as in Git, one name cannot be a \
             directory of another"
        ))
    }
}
