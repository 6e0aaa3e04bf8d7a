//! Random histories with forced recoveries, against a model of the pages on storage nodes.

use std::{collections::BTreeMap, time::Duration};

use pagefork_catalog::{Command, RecordCommand, RulesVersion, TrimPoint};
use pagefork_protocol::{
    record::{Commit, Record, RecordOutcome},
    storage::SegmentChange,
    tenant::Position,
};
use pagefork_types::{Lsn, StageId, TimelineId, mix_bits};

use crate::{
    fixture::*,
    random_records::{NAMES, create_tagged_page, generate_record},
};

const UPGRADE_STEP: u64 = 150;

/// Every version of page 0 that storage nodes have received, also from lost entries.
type PageVersions = BTreeMap<(TimelineId, Lsn), Vec<u8>>;

/// The version of page 0 in each stage that storage nodes have neither committed nor aborted.
type StagedPages = BTreeMap<StageId, Vec<u8>>;

fn receive_records(
    fixture: &mut Fixture,
    versions: &mut PageVersions,
    staged_pages: &mut StagedPages,
) {
    for (record, _) in fixture.effects.segment_records.drain(..) {
        match &record.change {
            SegmentChange::Commit { timeline, pages, stage_id, .. } => {
                let page = match stage_id {
                    Some(id) => staged_pages.remove(id).expect("a committed stage has its chunk"),
                    None => pages.as_bytes().to_vec(),
                };
                versions.insert((timeline.id, record.lsn), page);
            }
            SegmentChange::StageChunk { stage_id, pages } => {
                staged_pages.insert(*stage_id, pages.as_bytes().to_vec());
            }
            SegmentChange::AbortStage { stage_id } => drop(staged_pages.remove(stage_id)),
            change => unreachable!("no record of this test has change={change:?}"),
        }
    }
}

/// Checks that each live branch sees exactly the commits that its head was built on, through retained timelines.
/// `base_tags` maps each commit's `engine_tag` to that of its base.
fn check_visible_commits(
    fixture: &Fixture,
    versions: &PageVersions,
    base_tags: &BTreeMap<u64, u64>,
    step: u64,
) {
    let retention = fixture.get_tenant().create_retention_snapshot();
    for name in NAMES {
        let Ok(snapshot) = fixture.open_snapshot(name, Position::Head) else { continue };
        let (mut lsn, mut pages) = (snapshot.lsn, Vec::new());
        for link in fixture.get_tenant().list_ancestry(snapshot.timeline.id).unwrap() {
            assert!(retention.timelines.iter().any(|it| it.link == link), "step={step}, {link:?}");
            let visible_versions = versions.range((link.id, Lsn::ZERO)..=(link.id, lsn));
            pages.extend(visible_versions.rev().map(|(_, page)| page.clone()));
            lsn = link.fork_lsn;
        }
        let expected_pages = std::iter::successors(Some(snapshot.attributes.engine_tag), |tag| {
            base_tags.get(tag).copied()
        })
        .take_while(|&tag| tag != 0)
        .map(|tag| create_tagged_page(tag).as_bytes().to_vec());
        assert!(expected_pages.eq(pages), "name={name} sees other commits at step={step}");
    }
}

fn confirm_records(fixture: &mut Fixture) {
    let command = Command::ConfirmLsns(vec![(TENANT_ID, fixture.get_tenant().get_last_lsn())]);
    fixture.catalog.apply_command(command, &mut fixture.effects).unwrap();
}

/// Trims each segment's backlog, except for its last `retained_lsn_count` LSNs.
fn trim_records(fixture: &mut Fixture, retained_lsn_count: u64) {
    let points = fixture.get_tenant().list_segments().map(|(key, segment)| TrimPoint {
        segment: key,
        epoch: segment.placement_epoch,
        durable_lsn: Lsn(segment.last_write_lsn.0.saturating_sub(retained_lsn_count)),
    });
    let command = Command::TrimBacklog(points.collect());
    fixture.catalog.apply_command(command, &mut fixture.effects).unwrap();
}

fn confirm_and_trim_records(fixture: &mut Fixture) {
    confirm_records(fixture);
    trim_records(fixture, 0);
}

#[test]
fn read_no_lost_commit_after_repeated_forced_recoveries() {
    let mut fixture = Fixture::with_rules(RulesVersion::OutageDetection);
    let (mut survivor, mut versions) = (fixture.catalog.clone(), PageVersions::new());
    let (mut recovery_lsns, mut undelete_counts) = (Vec::new(), [0; 3]);
    let (mut base_tags, mut staged_pages) = (BTreeMap::new(), StagedPages::new());
    for step in 0..3000 {
        fixture.advance_time(Duration::from_millis(1 + mix_bits(step) % 1500));
        if step >= UPGRADE_STEP {
            fixture.set_rules(RulesVersion::CURRENT);
        }
        let (record, name) = generate_record(&fixture, step);
        let snapshot = fixture.open_snapshot(name, Position::Head).ok();
        if let (Record::Commit(commit), Some(base)) = (&record, &snapshot) {
            base_tags.insert(commit.attributes.engine_tag, base.attributes.engine_tag);
        }
        let undelete_lsn = snapshot.and_then(|snapshot| snapshot.undelete_lsn);
        let command = RecordCommand { undelete_lsn, ..fixture.create_command(record.clone()) };
        if fixture.apply_command(command).is_ok()
            && let Record::RestoreBranch { timeline_id: Some(id), .. } = record
        {
            let recovery_count = recovery_lsns.iter().filter(|&&lsn| Lsn(id.0) <= lsn).count();
            undelete_counts[recovery_count.min(2)] += 1;
        }
        match mix_bits(!step) % 24 {
            0..4 => confirm_and_trim_records(&mut fixture),
            _ if step == UPGRADE_STEP => survivor = fixture.catalog.clone(),
            4..6 => survivor = fixture.catalog.clone(),
            6 if step >= UPGRADE_STEP => {
                let time = std::mem::replace(&mut fixture.catalog, survivor.clone()).get_time();
                recovery_lsns.push(fixture.get_tenant().get_last_lsn());
                fixture.catalog.start_new_history(time, &mut fixture.effects);
                fixture.advance_time(time.get_duration_since(fixture.catalog.get_time()));
                survivor = fixture.catalog.clone();
            }
            _ => {}
        }
        receive_records(&mut fixture, &mut versions, &mut staged_pages);
        check_visible_commits(&fixture, &versions, &base_tags, step);
    }
    // The index is the number of recoveries that left the undeleted timeline packed.
    assert!(
        undelete_counts.iter().all(|&count| count >= 10),
        "undelete_counts={undelete_counts:?}"
    );
}

/// Interleaves staged commits with the records of `generate_record`.
#[derive(Default)]
struct StagingWorkload {
    seed: u64,
    /// The ID, branch name and `engine_tag` of each open stage.
    stages: Vec<(StageId, &'static str, u64)>,
    base_tags: BTreeMap<u64, u64>,
}

impl StagingWorkload {
    fn apply_next_record(&mut self, fixture: &mut Fixture) {
        self.seed += 1;
        let (mut record, mut name) = generate_record(fixture, self.seed);
        match (mix_bits(self.seed << 32) % 5, fixture.get_tenant().get_timeline_id(name)) {
            (0, Some(timeline_id)) => {
                record = Record::BeginStage { timeline_id, may_use_storage_reserve: false };
            }
            (1, _) => {
                let Some((stage_id, stage_name, engine_tag)) = self.stages.pop() else { return };
                name = stage_name;
                if fixture.get_tenant().get_timeline_id(name).is_none() {
                    return;
                }
                let mut commit = fixture.create_commit(name, 2);
                commit.attributes.engine_tag = engine_tag;
                record = Record::Commit(Commit {
                    stage_id: Some(stage_id),
                    pages: create_pages([1]),
                    ..commit
                });
            }
            _ => {}
        }
        let snapshot = fixture.open_snapshot(name, Position::Head).ok();
        if let (Record::Commit(commit), Some(base)) = (&record, &snapshot) {
            self.base_tags.insert(commit.attributes.engine_tag, base.attributes.engine_tag);
        }
        let undelete_lsn = snapshot.and_then(|snapshot| snapshot.undelete_lsn);
        let mut apply_record = |record| {
            fixture.apply_command(RecordCommand { undelete_lsn, ..fixture.create_command(record) })
        };
        if let Ok(RecordOutcome::StageBegun(stage_id)) = apply_record(record) {
            let pages = create_tagged_page(self.seed + 1);
            apply_record(Record::AddStageChunk { stage_id, pages }).unwrap();
            self.stages.push((stage_id, name, self.seed + 1));
        }
    }
}

#[test]
fn replay_superseded_forks_and_staged_commits_at_unused_lsns() {
    let (mut fixture, mut workload) = (Fixture::new(), StagingWorkload::default());
    let (mut versions, mut staged_pages) = (PageVersions::new(), StagedPages::new());
    let (mut survivor, mut replayed_stage_count) = (fixture.catalog.clone(), 0);
    for step in 0..2000 {
        workload.apply_next_record(&mut fixture);
        fixture.advance_time(Duration::from_millis(1 + mix_bits(step) % 1000));
        receive_records(&mut fixture, &mut versions, &mut staged_pages);
        match mix_bits(!step) % 20 {
            0 => confirm_records(&mut fixture),
            1 => trim_records(&mut fixture, step % 8),
            2..8 => survivor = fixture.catalog.clone(),
            8..10 => {
                let lost_lsn = fixture.get_tenant().get_last_lsn();
                let time = std::mem::replace(&mut fixture.catalog, survivor.clone()).get_time();
                // Storage nodes never receive the survivor's superseded entries.
                (0..step % 8).for_each(|_| workload.apply_next_record(&mut fixture));
                fixture.effects = Default::default();
                fixture.catalog.start_new_history(time, &mut fixture.effects);
                assert!(
                    fixture.effects.events.iter().all(|(_, lsn, _)| *lsn > lost_lsn),
                    "step={step}"
                );
                for (record, _) in &fixture.effects.segment_records {
                    assert!(record.lsn > lost_lsn, "step={step}");
                    if let SegmentChange::Commit { stage_id: Some(id), .. } = record.change {
                        assert!(id.0 > lost_lsn.0, "step={step}");
                        replayed_stage_count += 1;
                    }
                }
                fixture.advance_time(time.get_duration_since(fixture.catalog.get_time()));
                receive_records(&mut fixture, &mut versions, &mut staged_pages);
            }
            _ => {}
        }
        check_visible_commits(&fixture, &versions, &workload.base_tags, step);
    }
    assert!(replayed_stage_count >= 50, "replayed_stage_count={replayed_stage_count}");
}

/// The first two recoveries apply under `rules_version`, without a confirmation between them.
fn check_three_recoveries(rules_version: RulesVersion) {
    let mut fixture = Fixture::with_rules(rules_version);
    for is_confirmed in [false, false, true] {
        if is_confirmed {
            fixture.set_rules(RulesVersion::CURRENT);
            confirm_and_trim_records(&mut fixture);
        }
        let survivor = fixture.catalog.clone();
        let lost_lsn = (0..20).map(|_| fixture.write_branch("main", 1).unwrap()).max().unwrap();
        fixture.catalog = survivor;
        fixture.advance_time(Duration::from_secs(1));
        fixture.catalog.start_new_history(fixture.catalog.get_time(), &mut fixture.effects);
        let timeline_id = fixture.get_tenant().get_timeline_id("main").unwrap();
        assert!(timeline_id.0 > lost_lsn.0, "timeline_id={timeline_id}, lost_lsn={lost_lsn}");
    }
}

#[test]
fn reuse_no_lost_lsn_after_the_recovery_of_an_unconfirmed_recovery() {
    check_three_recoveries(RulesVersion::CURRENT);
}

#[test]
fn reuse_no_lost_lsn_that_earlier_rules_moved_beyond_the_time() {
    check_three_recoveries(RulesVersion::OutageDetection);
}
