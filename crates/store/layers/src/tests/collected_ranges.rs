//! A collected set must not grow over a retained position.

use pagefork_types::{Lsn, TenantId, TenantLayout};

use super::replica::Replica;
use crate::{
    RetentionRules, StoreOptions,
    collected_set::{CollectedSet, PositionChecker},
    position::PositionRange,
    tenant_model::{Position, ROOT_TIMELINE_ID as ROOT_ID, TenantModel},
};

const LAYOUT: TenantLayout = TenantLayout { page_size: 512, pages_per_segment: 8 };

fn is_collected(set: &CollectedSet, rules: &RetentionRules, position: Position) -> bool {
    PositionChecker::new(set, |id| rules.get_link(id)).is_collected(position)
}

/// A detached merge adds its ranges under the snapshot with which it started.
#[test]
fn keep_a_fork_point_readable_when_an_older_snapshot_widens_the_ranges() {
    let mut model = TenantModel::new(TenantId(7), LAYOUT);
    let replica = Replica::new(1, StoreOptions::default());
    let fork_point @ (_, fork_lsn) = model.edit_pages(ROOT_ID, [0]);
    let parent_id = model.fork_timeline(fork_point);
    for id in [ROOT_ID, parent_id] {
        let (_, head_lsn) = model.edit_pages(id, [0]);
        model.set_retained_from(id, Some(head_lsn));
    }
    let old_rules = replica.create_rules(model.create_snapshot());
    let child_id = model.fork_timeline((parent_id, fork_lsn));
    model.set_retained_from(parent_id, None);
    let rules = replica.create_rules(model.create_snapshot());

    let gap = rules.get_rule(ROOT_ID).find_gap(fork_lsn).unwrap();
    let set = CollectedSet::default().add_ranges(&[gap], &rules).add_ranges(&[], &old_rules);
    assert!(is_collected(&set, &rules, fork_point));
    assert!(!is_collected(&set, &rules, model.get_head(child_id)));
}

/// The complement of a legacy set contains LSN 0 of deleted timelines.
#[test]
fn keep_a_fork_at_lsn_zero_readable_when_its_ancestors_are_deleted() {
    let mut model = TenantModel::new(TenantId(7), LAYOUT);
    let replica = Replica::new(1, StoreOptions::default());
    let grandparent_id = model.fork_timeline((ROOT_ID, Lsn::ZERO));
    let parent_id = model.fork_timeline((grandparent_id, Lsn::ZERO));
    let child_id = model.fork_timeline((parent_id, Lsn::ZERO));
    let [deleted_head, head] = [grandparent_id, child_id].map(|id| model.edit_pages(id, [0]));
    model.set_retained_from(grandparent_id, None);
    model.set_retained_from(parent_id, None);
    let rules = replica.create_rules(model.create_snapshot());

    let [first, last] = [Lsn::ZERO, Lsn::MAX].map(|lsn| (grandparent_id, lsn));
    let set = CollectedSet::default().add_ranges(&[PositionRange { first, last }], &rules);
    assert!(is_collected(&set, &rules, deleted_head));
    assert!(!is_collected(&set, &rules, head));
}
