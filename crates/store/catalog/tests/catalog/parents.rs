//! The parent that a reset records.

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
    let mut fixture = Fixture::new();
    let main_id = fixture.fork_branch("0", "main").unwrap().parent_id;
    for depth in 1..=64 {
        fixture.fork_branch(&depth.to_string(), &(depth - 1).to_string()).unwrap();
    }
    let deepest_id = fixture.fork_branch("65", "64").unwrap().id;
    assert_eq!(reset_branch(&mut fixture, "0", "64"), main_id);
    assert_eq!(reset_branch(&mut fixture, "0", "65"), Some(deepest_id));
}
