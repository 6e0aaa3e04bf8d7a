//! Checks that a record's branch names still denote what its client saw.

use std::time::Duration;

use pagefork_protocol::{
    record::{BranchCondition, BranchPrecondition, Record, check_branch_id, check_has_ttl},
    tenant::Principal,
};
use pagefork_types::{Result, Timestamp, ensure, error};

use crate::{RulesVersion, Tenant, access::Permission};

impl Tenant {
    pub(crate) fn check_precondition(
        &self,
        principal: Principal,
        precondition: BranchPrecondition,
        record: &Record,
        rules_version: RulesVersion,
        now: Timestamp,
    ) -> Result<()> {
        let record = record.strip_precondition();
        let parent_name;
        let (changed_name, source_name) = match record {
            Record::Fork(fork)
            | Record::PinnedFork(fork)
            | Record::ReplaceBranch(fork)
            | Record::CreateOrphan { fork, .. } => (None, Some(&fork.parent)),
            Record::ResetBranch { name, source, .. }
            | Record::UpgradeBranch { name, source, .. } => (Some(name), Some(source)),
            Record::ResetToParent { name } => {
                parent_name = self.resolve_parent_name(principal, name, rules_version)?;
                (Some(name), Some(&parent_name))
            }
            Record::UpdateBranch { name, .. }
            | Record::DeleteBranch { name, .. }
            | Record::PurgeBranch { name, timeline_id: None } => (Some(name), None),
            _ => {
                return Err(error!(
                    InvalidArgument,
                    "the request takes no precondition on a branch"
                ));
            }
        };
        let find_branch = |name: Option<&String>, field: &str| {
            let name = name.ok_or_else(|| {
                error!(InvalidArgument, "the precondition {field} does not apply to this request")
            })?;
            self.find_branch(principal, name, Permission::Describe)
        };
        for (field, name, expected_id) in [
            ("timeline_id", changed_name, precondition.timeline_id),
            ("source_timeline_id", source_name, precondition.source_timeline_id),
        ] {
            let Some(expected_id) = expected_id else { continue };
            let (timeline, branch) = find_branch(name, field)?;
            ensure!(
                timeline.link.id == expected_id,
                PreconditionFailed,
                "branch {:?} was reset or created again meanwhile: it has timeline_id={}, expected \
                 {expected_id}; nothing was changed",
                branch.name,
                timeline.link.id
            );
        }
        match precondition.condition {
            BranchCondition::None => {}
            BranchCondition::HasId(expected_id) => {
                let (_, branch) = find_branch(changed_name, "branch_id")?;
                check_branch_id(&branch.name, branch.id, expected_id)?;
            }
            BranchCondition::HasTtl => {
                let (_, branch) = find_branch(changed_name, "has_ttl")?;
                check_has_ttl(&branch.name, branch.state.get_purge_time())?;
            }
            BranchCondition::HasMaxTtl(max_seconds) => {
                let (_, branch) = find_branch(changed_name, "max_ttl_seconds")?;
                ensure!(
                    branch.state.get_purge_time().is_some_and(
                        |time| time.get_duration_since(now) <= Duration::from_secs(max_seconds)
                    ),
                    PreconditionFailed,
                    "branch {:?} does not expire within {max_seconds} s; nothing was changed",
                    branch.name
                );
            }
            BranchCondition::IsRestorable => {
                let (_, branch) = find_branch(changed_name, "restorable")?;
                let obstacle = match (record, branch.state) {
                    (Record::PurgeBranch { .. } | Record::DeleteBranch { purge: true, .. }, _) => {
                        "the request purges it"
                    }
                    (_, state) if state.is_purged_on_removal(rules_version) => "it has a TTL",
                    _ if self.settings.retention_seconds == 0 => {
                        "the tenant has retention_seconds=0"
                    }
                    _ => return Ok(()),
                };
                return Err(error!(
                    PreconditionFailed,
                    "branch {:?} would not stay restorable, because {obstacle}; nothing was changed",
                    branch.name
                ));
            }
        }
        Ok(())
    }
}
