//! The branches that a role's password opens, in random histories.

use std::{collections::BTreeMap, time::Duration};

use pagefork_catalog::{RecordCommand, RulesVersion};
use pagefork_protocol::{
    ownership::FindOwner,
    passwords::{CheckPassword, PasswordOrigin, PasswordStatus},
    record::OrphanContent,
    record::Record,
    tenant::{BranchInfo, Position, Principal},
};
use pagefork_types::{BranchId, TimelineId, mix_bits};

use crate::fixture::*;

const NAMES: [&str; 6] = ["main", "a", "b", "c", "d", "e"];
const STEP_COUNT: u64 = 60;

fn create_origin(fixture: &Fixture, name: &str) -> PasswordOrigin {
    let request =
        FindOwner { tenant_id: TENANT_ID, principal: Principal::Admin, branch: name.into() };
    let info = fixture.catalog.find_owner(request).unwrap();
    PasswordOrigin {
        token: None,
        tenant_created_at: info.tenant_created_at,
        branch_created_at: info.branch_created_at,
        is_branch_protected: info.snapshot.is_protected,
        branch_name: info.branch_name,
        epoch: info.protection_epoch,
    }
}

fn is_accepted(fixture: &Fixture, name: &str, origin: Option<&PasswordOrigin>) -> bool {
    let request =
        CheckPassword { tenant_id: TENANT_ID, branch: name.into(), origin: origin.cloned() };
    fixture.catalog.check_password(&request).unwrap() != PasswordStatus::Protected
}

fn create_reset(name: &str, source: &str) -> Record {
    Record::ResetBranch { name: name.into(), source: source.into(), position: Position::Head }
}

fn create_update(name: &str, is_protected: bool) -> Record {
    Record::UpdateBranch { name: name.into(), ttl_seconds: None, protected: Some(is_protected) }
}

/// A password in the pages of one timeline.
#[derive(Clone, Debug)]
struct Password {
    origin: PasswordOrigin,
    /// The timelines that have had it, from the one on which it was set.
    path: Vec<TimelineId>,
    /// Whether it was copied from a protected branch, under rules that record that.
    has_protected_source: bool,
}

#[derive(Default)]
struct Model {
    passwords: BTreeMap<TimelineId, Vec<Password>>,
    /// The branch that each timeline last belonged to.
    branches: BTreeMap<TimelineId, BranchInfo>,
}

impl Model {
    fn add_timeline(&mut self, branch: &BranchInfo, source_id: TimelineId, is_protected: bool) {
        self.branches.insert(branch.timeline_id, branch.clone());
        let mut passwords = self.passwords.get(&source_id).cloned().unwrap_or_default();
        for password in &mut passwords {
            password.path.push(branch.timeline_id);
            password.has_protected_source |= is_protected;
        }
        self.passwords.insert(branch.timeline_id, passwords);
    }

    fn apply_step(&mut self, fixture: &mut Fixture, seed: u64) {
        let generate_number = |salt: u64, bound: usize| mix_bits(seed * 8 + salt) as usize % bound;
        let branches = list_branches(fixture);
        let Some(source) = branches.get(generate_number(0, branches.len().max(1))) else { return };
        let name = NAMES[generate_number(1, NAMES.len())];
        let record = match generate_number(2, 40) {
            0..8 => {
                let (origin, path) =
                    (create_origin(fixture, &source.name), vec![source.timeline_id]);
                let record = Record::Commit(fixture.create_commit(&source.name, 1));
                let command = RecordCommand {
                    undelete_lsn: source.undelete_lsn,
                    ..fixture.create_command(record)
                };
                fixture.apply_command(command).unwrap();
                let password = Password { origin, path, has_protected_source: false };
                return self.passwords.entry(source.timeline_id).or_default().push(password);
            }
            8..18 => Record::Fork(create_fork(name, &source.name)),
            18..20 => Record::CreateOrphan {
                fork: create_fork(name, &source.name),
                content: OrphanContent::ParentPages,
            },
            20..27 => create_reset(name, &source.name),
            27..33 => create_update(name, generate_number(3, 3) == 0),
            33..36 => Record::DeleteBranch { name: name.into(), purge: generate_number(3, 2) == 0 },
            36..38 => {
                let tenant = fixture.get_tenant();
                let entries = tenant.list_deleted_branches(Principal::Admin, None, 9).unwrap();
                let Some(entry) = entries.get(generate_number(3, entries.len().max(1))) else {
                    return;
                };
                let BranchInfo { name: deleted_name, timeline_id, .. } = entry.branch.clone();
                let record = Record::RestoreBranch {
                    name: deleted_name,
                    timeline_id: Some(timeline_id),
                    new_name: Some(name.into()),
                };
                if let Ok(branch) = fixture.change_branch(record) {
                    self.add_timeline(&branch, timeline_id, false);
                }
                return;
            }
            38 => return fixture.advance_time(RETENTION * 2),
            _ => {
                // Without restorable timelines, the model need not know the IDs that a recovery gives them.
                fixture.advance_time(RETENTION * 2);
                fixture.catalog.start_new_history(fixture.catalog.get_time(), &mut fixture.effects);
                for (branch, previous) in list_branches(fixture).iter().zip(&branches) {
                    self.add_timeline(branch, previous.timeline_id, false);
                }
                return;
            }
        };
        let has_epochs = fixture.catalog.get_rules_version() >= RulesVersion::ProtectionEpochs;
        if fixture.append_record(record).is_ok()
            && let Ok(branch) = fixture.get_tenant().get_branch(Principal::Admin, name)
            && !self.branches.contains_key(&branch.timeline_id)
        {
            self.add_timeline(&branch, source.timeline_id, source.protected && has_epochs);
        }
    }

    /// Returns the numbers of inherited passwords that had to be accepted, and that had to be refused.
    fn check_logins(&self, fixture: &Fixture, seed: u64) -> [usize; 2] {
        let (branches, mut counts) = (list_branches(fixture), [0; 2]);
        let is_protected = |id: BranchId| branches.iter().any(|it| it.id == id && it.protected);
        for branch in &branches {
            for password in self.passwords.get(&branch.timeline_id).into_iter().flatten() {
                let origin = &password.origin;
                // Without an epoch, a password that has returned to its origin counts as set there again.
                let path = password.path.iter().rev().map(|id| &self.branches[id]);
                let mut path = path.take_while(|it| {
                    origin.epoch.is_some() || it.created_at != origin.branch_created_at
                });
                let is_accepted = is_accepted(fixture, &branch.name, Some(origin));
                let describe_login = || format!("seed={seed} {branch:?} {password:?}");
                if branch.created_at == origin.branch_created_at {
                    assert!(
                        is_accepted || branch.name != origin.branch_name,
                        "{}",
                        describe_login()
                    );
                } else if origin.is_branch_protected
                    || password.has_protected_source
                    || path.any(|it| it.id != branch.id && is_protected(it.id))
                {
                    assert!(!is_accepted, "{}", describe_login());
                    counts[1] += 1;
                } else if origin.epoch.is_some()
                    && !branch.parent_id.is_some_and(is_protected)
                    && !branches
                        .iter()
                        .any(|it| it.protected && it.created_at == origin.branch_created_at)
                {
                    assert!(is_accepted, "{}", describe_login());
                    counts[0] += 1;
                }
            }
        }
        counts
    }
}

fn list_branches(fixture: &Fixture) -> Vec<BranchInfo> {
    fixture.get_tenant().list_branches(Principal::Admin, None, 100)
}

/// Every other history begins under the rules without epochs.
#[test]
fn refuse_exactly_the_passwords_that_passed_through_a_protected_branch() {
    let mut counts = [0; 2];
    for seed in 0..400 {
        let has_upgrade = seed % 2 == 1;
        let mut fixture = Fixture::with_rules(if has_upgrade {
            RulesVersion::AcyclicParents
        } else {
            RulesVersion::CURRENT
        });
        let mut model = Model::default();
        let main = &list_branches(&fixture)[0];
        model.branches.insert(main.timeline_id, main.clone());
        for step in 0..STEP_COUNT {
            if step == STEP_COUNT * 2 / 3 {
                fixture.set_rules(RulesVersion::CURRENT);
            }
            fixture.advance_time(Duration::from_millis(1));
            model.apply_step(&mut fixture, seed * STEP_COUNT + step);
            let step_counts = model.check_logins(&fixture, seed);
            counts = [0, 1].map(|index| counts[index] + step_counts[index]);
        }
    }
    assert!(counts.iter().all(|&count| count > 1000), "counts={counts:?}");
}

#[test]
fn accept_a_password_of_any_release_through_forty_forks() {
    for rules_version in [RulesVersion::AcyclicParents, RulesVersion::CURRENT] {
        let mut fixture = Fixture::with_rules(rules_version);
        fixture.advance_time(Duration::from_millis(1));
        fixture.fork_branch("0", "main").unwrap();
        let origin = create_origin(&fixture, "0");
        for depth in 1..=40 {
            fixture.advance_time(Duration::from_millis(1));
            fixture.fork_branch(&depth.to_string(), &(depth - 1).to_string()).unwrap();
        }
        fixture.set_rules(RulesVersion::CURRENT);
        for name in ["0", "20"] {
            fixture.delete_branch(name, true).unwrap();
        }
        assert!(is_accepted(&fixture, "40", Some(&origin)));
        fixture.append_record(create_update("10", true)).unwrap();
        assert!(!is_accepted(&fixture, "40", Some(&origin)));
    }
}

#[test]
fn accept_a_password_without_an_origin_on_the_branches_before_the_upgrade_and_their_forks() {
    let mut fixture = Fixture::with_rules(RulesVersion::DurableMoves);
    fixture.fork_branch("staging", "main").unwrap();
    fixture.set_rules(RulesVersion::CURRENT);
    fixture.advance_time(Duration::from_millis(1));
    for (name, parent) in [("a", "main"), ("b", "a"), ("c", "staging"), ("d", "c")] {
        fixture.fork_branch(name, parent).unwrap();
    }
    let list_open_names = |fixture: &Fixture| {
        let names = list_branches(fixture).into_iter().map(|branch| branch.name);
        Vec::from_iter(names.filter(|name| is_accepted(fixture, name, None)))
    };
    assert_eq!(list_open_names(&fixture), ["c", "d", "main", "staging"]);
    fixture.append_record(create_update("staging", true)).unwrap();
    assert_eq!(list_open_names(&fixture), ["main", "staging"]);
}

/// The branches share one entry, and so their `created_at`.
#[test]
fn refuse_a_promoted_password_on_a_branch_as_old_as_its_origin() {
    let mut fixture = Fixture::new();
    fixture.fork_branch("staging", "main").unwrap();
    let origin = create_origin(&fixture, "staging");
    fixture.fork_branch("release", "staging").unwrap();
    fixture.append_record(create_update("release", true)).unwrap();
    fixture.fork_branch("job", "release").unwrap();
    assert!(is_accepted(&fixture, "release", Some(&origin)));
    assert!(!is_accepted(&fixture, "job", Some(&origin)));
}
