//! A collected set must refuse each position that lacks a version, and no retained position.

use std::sync::Arc;

use pagefork_protocol::{retention::RetentionSnapshot, storage::MIN_RECOVERED_LSN};
use pagefork_types::{Lsn, TenantId, TenantLayout};

use super::replica::{Replica, run_job};
use crate::{
    DetachedMerge, RetentionRules, Rewrite, RewriteRequest, StoreOptions,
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

#[test]
fn return_no_wrong_page_when_a_merge_spans_a_recovery_that_undoes_a_purge() {
    let mut model = TenantModel::new(TenantId(7), LAYOUT);
    let replica = Replica::new(1, StoreOptions::default());
    let fork_point = model.edit_pages(ROOT_ID, [0]);
    let revived_id = model.fork_timeline(fork_point);
    let position @ (_, lsn) = model.edit_pages(revived_id, [0]);
    replica.flush_all(&model).unwrap();
    let mut lost_model = model.clone();
    lost_model.set_retained_from(revived_id, None);
    let lost_rules = replica.create_rules(lost_model.create_snapshot());
    let (store, segment) = (replica.store.clone(), replica.store.list_segments().remove(0));
    let merge = DetachedMerge::new(store.clone(), segment.clone(), 0, Some(lost_rules), true);
    let merged_layers = run_job(merge.unwrap()).unwrap().into_result();

    // The flush lists `parent_id` in the collected set, so reads of its child consult no older range.
    let [_, (_, head_lsn)] = [(); 2].map(|()| model.edit_pages(revived_id, [0]));
    let parent_id = model.fork_timeline(position);
    let child_id = model.fork_timeline((parent_id, lsn));
    model.set_retained_from(parent_id, None);
    model.set_retained_from(revived_id, Some(head_lsn));
    replica.catch_up(&model);
    let snapshot = RetentionSnapshot { version: MIN_RECOVERED_LSN.0, ..model.create_snapshot() };
    run_job(replica.create_rewrite(None, Some(snapshot))).unwrap();

    let segment = segment.try_lock().unwrap();
    let request = RewriteRequest {
        segment,
        merged_layers,
        merge_from: None,
        rules: None,
        is_collecting: false,
        image_budget_bytes: u64::MAX,
    };
    run_job(Rewrite::new(store, vec![request], Arc::default())).unwrap();
    replica.check_position(&model, model.get_head(child_id)).unwrap();
}
