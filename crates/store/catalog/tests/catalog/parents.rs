//! The parent that a reset records.

use pagefork_catalog::RulesVersion;
use pagefork_protocol::{record::Record, tenant::Position};
use pagefork_types::BranchId;

use crate::fixture::*;

/// Returns `parent_id` after the reset.
fn reset_branch(fixture: &mut Fixture, name: &str, source: &str) -> Option<BranchId> {
    let (name, source) = (name.into(), source.into());
    let record = Record::ResetBranch { name, source, position: Position::Head };
    fixture.change_branch(record).unwrap().parent_id
}

#[test]
fn keep_the_parent_after_a_reset_from_the_child_of_a_deleted_child() {
    for is_child_reset in [false, true] {
        let mut fixture = Fixture::new();
        let expected_id = fixture.fork_branch("staging", "main").unwrap().parent_id;
        fixture.fork_branch("feature", "staging").unwrap();
        fixture.fork_branch("fix", "feature").unwrap();
        if is_child_reset {
            reset_branch(&mut fixture, "feature", "staging");
        }
        fixture.delete_branch("feature", false).unwrap();
        assert_eq!(reset_branch(&mut fixture, "staging", "fix"), expected_id);
    }
}

#[test]
fn inspect_at_most_64_ancestors_of_the_source() {
    let mut fixture = Fixture::with_rules(RulesVersion::DurableMoves);
    let main_id = fixture.fork_branch("0", "main").unwrap().parent_id;
    for depth in 1..=64 {
        fixture.fork_branch(&depth.to_string(), &(depth - 1).to_string()).unwrap();
    }
    let deepest_id = fixture.fork_branch("65", "64").unwrap().id;
    assert_eq!(reset_branch(&mut fixture, "0", "64"), main_id);
    assert_eq!(reset_branch(&mut fixture, "0", "65"), Some(deepest_id));
}

fn undelete_branch(fixture: &mut Fixture, name: &str, new_name: &str) {
    let (name, new_name) = (name.into(), Some(new_name.into()));
    fixture.change_branch(Record::RestoreBranch { name, timeline_id: None, new_name }).unwrap();
}

#[test]
fn keep_the_parent_if_the_source_may_be_a_descendant() {
    let mut fixture = Fixture::new();
    let main_id = fixture.fork_branch("0", "main").unwrap().parent_id;
    for depth in 1..=70 {
        fixture.fork_branch(&depth.to_string(), &(depth - 1).to_string()).unwrap();
    }
    assert_eq!(reset_branch(&mut fixture, "0", "70"), main_id);
    let sibling_id = fixture.fork_branch("sibling", "1").unwrap().id;
    fixture.delete_branch("1", true).unwrap();
    assert_eq!(reset_branch(&mut fixture, "0", "2"), main_id);
    // A common ancestor excludes descent, even if it is purged.
    assert_eq!(reset_branch(&mut fixture, "3", "sibling"), Some(sibling_id));
}

#[test]
fn restore_the_parent_when_a_reset_is_undone() {
    for source in ["main", "other"] {
        let mut fixture = Fixture::new();
        let main_id = fixture.fork_branch("staging", "main").unwrap().parent_id;
        fixture.fork_branch("other", "main").unwrap();
        reset_branch(&mut fixture, "staging", source);
        undelete_branch(&mut fixture, "staging", "restored");
        assert_eq!(reset_branch(&mut fixture, "staging", "restored"), main_id);
        let restored_id = fixture.fork_branch("repaired", "restored").unwrap().parent_id;
        assert_eq!(reset_branch(&mut fixture, "staging", "repaired"), main_id);
        assert_eq!(reset_branch(&mut fixture, "other", "restored"), restored_id);
    }
}

#[test]
fn find_a_parent_that_was_reset_and_renamed() {
    let mut fixture = Fixture::new();
    let parent_id = fixture.fork_branch("staging", "main").unwrap().id;
    fixture.fork_branch("feature", "staging").unwrap();
    reset_branch(&mut fixture, "staging", "main");
    let lsn = fixture.write_branch("staging", 1).unwrap();
    fixture.delete_branch("staging", false).unwrap();
    undelete_branch(&mut fixture, "staging", "preview");
    let branch = fixture.change_branch(Record::ResetToParent { name: "feature".into() }).unwrap();
    assert_eq!((branch.parent_id, branch.fork_lsn), (Some(parent_id), lsn));
    assert_eq!(branch.parent.as_deref(), Some("preview"));
}

#[test]
fn report_a_lost_fork_point_from_a_forced_recovery_until_a_reset() {
    let mut fixture = Fixture::new();
    fixture.fork_branch("staging", "main").unwrap();
    fixture.catalog.start_new_history(fixture.catalog.get_time(), &mut fixture.effects);
    assert!(fixture.open_snapshot("staging", Position::Head).unwrap().has_lost_fork_point);
    fixture.fork_branch("feature", "staging").unwrap();
    reset_branch(&mut fixture, "staging", "main");
    for name in ["staging", "feature"] {
        assert!(!fixture.open_snapshot(name, Position::Head).unwrap().has_lost_fork_point);
    }
}

/// Creates main -> base -> release, and `staging` before and `preview` after them. Then it removes `base`.
fn create_branches_without_base(is_purged: bool) -> (Fixture, BranchId) {
    let mut fixture = Fixture::new();
    fixture.fork_branch("staging", "main").unwrap();
    fixture.fork_branch("base", "main").unwrap();
    reset_branch(&mut fixture, "base", "main");
    let release_id = fixture.fork_branch("release", "base").unwrap().id;
    fixture.fork_branch("preview", "main").unwrap();
    fixture.delete_branch("base", is_purged).unwrap();
    fixture.fork_branch("base", "main").unwrap();
    fixture.delete_branch("base", is_purged).unwrap();
    (fixture, release_id)
}

#[test]
fn adopt_a_source_whose_parent_is_removed() {
    for is_purged in [false, true] {
        let (mut fixture, release_id) = create_branches_without_base(is_purged);
        for name in ["staging", "preview"] {
            assert_eq!(reset_branch(&mut fixture, name, "release"), Some(release_id));
        }
    }
}

#[test]
fn restore_a_parent_whose_parent_is_purged() {
    let (mut fixture, release_id) = create_branches_without_base(true);
    fixture.fork_branch("feature", "release").unwrap();
    reset_branch(&mut fixture, "feature", "main");
    undelete_branch(&mut fixture, "feature", "restored");
    assert_eq!(reset_branch(&mut fixture, "feature", "restored"), Some(release_id));
}

#[test]
fn adopt_a_source_with_many_ancestors() {
    let mut fixture = Fixture::new();
    fixture.fork_branch("staging", "main").unwrap();
    let mut source_id = fixture.fork_branch("0", "main").unwrap().id;
    for depth in 1..=200 {
        source_id = fixture.fork_branch(&depth.to_string(), &(depth - 1).to_string()).unwrap().id;
    }
    assert_eq!(reset_branch(&mut fixture, "staging", "200"), Some(source_id));
}
