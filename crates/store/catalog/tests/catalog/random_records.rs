//! Generates the records of a random history on a few branch names.

use pagefork_protocol::{
    backup::PinAction,
    record::{BulkPurge, Commit, Fork, OrphanContent, Record},
    tenant::{Position, Principal},
};
use pagefork_types::{PageBatch, PageBatchBuilder, TimelineId, Timestamp, mix_bits};

use crate::fixture::*;

pub const NAMES: [&str; 5] = ["main", "a", "b", "c", "d"];

/// Returns the page that the commit with `engine_tag` writes.
pub fn create_tagged_page(engine_tag: u64) -> PageBatch {
    let mut builder = PageBatchBuilder::default();
    builder.add_page(TENANT_ID, 0, &engine_tag.to_le_bytes().repeat(8), None);
    builder.take_batch()
}

/// Returns a record that depends on `seed`, and the name of the branch that it changes.
pub fn generate_record(fixture: &Fixture, seed: u64) -> (Record, &'static str) {
    let generate_number = |salt: u64, bound: u64| mix_bits(seed * 8 + salt) % bound;
    let [name, other_name] = [0, 1].map(|salt| NAMES[generate_number(salt, 5) as usize]);
    let ttl_seconds = (generate_number(2, 3) == 0).then(|| 5 + generate_number(3, 30));
    let exists = fixture.get_tenant().get_timeline_id(name).is_some();
    let entries = fixture.get_tenant().list_deleted_branches(Principal::Admin, None, 9).unwrap();
    let deleted = entries.get(generate_number(4, 4) as usize).map(|entry| &entry.branch);
    let record = match (generate_number(5, 32), deleted) {
        (0..10, _) if exists => {
            let mut commit = fixture.create_commit(name, 1 + generate_number(3, 3) as u32);
            commit.attributes.engine_tag = seed + 1;
            Record::Commit(Commit { pages: create_tagged_page(seed + 1), ..commit })
        }
        (0..11, _) => Record::Fork(Fork { ttl_seconds, ..create_fork(name, other_name) }),
        (11, _) => Record::ReplaceBranch(Fork { ttl_seconds, ..create_fork(name, other_name) }),
        (12..17, Some(branch)) => Record::RestoreBranch {
            name: branch.name.clone(),
            timeline_id: Some(branch.timeline_id),
            new_name: Some(name.into()),
        },
        (17..19, _) => Record::ResetBranch {
            name: name.into(),
            source: other_name.into(),
            position: Position::Head,
        },
        (19..21, _) => Record::UpdateBranch {
            name: name.into(),
            ttl_seconds: Some(ttl_seconds),
            protected: None,
        },
        (21, _) => Record::PurgeBranch { name: name.into(), timeline_id: None },
        (kind @ 22..24, Some(branch)) => {
            let (timeline_id, lsn) = (branch.timeline_id, branch.head_lsn);
            let (lease_id, duration_seconds) = (generate_number(3, 3) as _, 20);
            match kind {
                22 => Record::SetLease { lease_id, timeline_id, lsn, duration_seconds },
                _ => Record::SetExportLease { lease_id, timeline_id, lsn, duration_seconds },
            }
        }
        (24, _) => Record::ChangePin {
            pin_id: 1,
            action: [PinAction::Create, PinAction::Release][generate_number(3, 2) as usize],
        },
        (25, _) => Record::PurgeDeletedBranches(BulkPurge {
            name_prefix: name.into(),
            max_deleted_at: Timestamp(u64::MAX),
            start: (String::new(), TimelineId(0)),
        }),
        (26, _) => Record::CreateOrphan {
            fork: Fork { ttl_seconds, ..create_fork(name, other_name) },
            content: if generate_number(6, 3) > 0 {
                OrphanContent::Empty
            } else {
                OrphanContent::ParentPages
            },
        },
        _ => Record::DeleteBranch { name: name.into(), purge: false },
    };
    (record, name)
}
