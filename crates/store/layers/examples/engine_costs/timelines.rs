//! A tenant with 4.65 million timelines, each of which has written the same page.

use std::{sync::Arc, time::Instant};

use pagefork_layers::{GarbageScan, tenant_model::ROOT_TIMELINE_ID as ROOT_ID};
use pagefork_protocol::{
    retention::{
        MAX_NEW_TIMELINES_PER_RESPONSE, RetainedTimeline, RetentionCursor, RetentionUpdate,
        SnapshotBuilder, TimelineLink,
    },
    storage::{SegmentChange, SegmentRecord},
};
use pagefork_types::{Lsn, SegmentIndex, TimelineId, codec};

use crate::fixture::{Fixture, create_tenant, measure_time, run_job};

const TIMELINE_COUNT: u64 = 4_650_000;

fn print_memory(fixture: &Fixture, phase: &str) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak_memory = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    let statistics = fixture.store.get_statistics();
    println!(
        "{phase}: {peak_memory}, metadata_bytes={}, disk_bytes={}, version_count={}",
        statistics.metadata_bytes, statistics.disk_bytes, statistics.version_count
    );
}

/// Turns `record` into the same commit on the next fork of the same position, and returns that fork.
fn advance_record(record: &mut SegmentRecord) -> TimelineLink {
    let SegmentChange::Commit { timeline, .. } = &mut record.change else {
        panic!("the record at lsn={} must be a commit", record.lsn);
    };
    timeline.id = TimelineId(record.lsn.0 + 1);
    (record.previous_lsn, record.lsn) = (record.lsn, Lsn(record.lsn.0 + 2));
    *timeline
}

/// The model holds only the first fork, because it would need more memory than the engine.
pub fn measure_timelines() {
    let (mut model, fixture) = (create_tenant(0, 16), Fixture::new(Default::default()));
    let first_id = model.fork_timeline(model.get_head(ROOT_ID));
    let first_position = model.edit_pages(first_id, [0]);
    fixture.ingest_records(&model);
    let mut record = model.records[&SegmentIndex(0)][1].clone();
    let mut timelines = Vec::from_iter(model.create_snapshot().timelines.iter());
    let (mut builder, mut timeline_count) = (SnapshotBuilder::default(), 0);
    let rules = loop {
        timelines.resize_with(MAX_NEW_TIMELINES_PER_RESPONSE, || {
            let link = advance_record(&mut record);
            fixture.ingest_record(&record);
            RetainedTimeline { link, retained_from: Some(link.fork_lsn) }
        });
        timeline_count += timelines.len() as u64;
        let update = RetentionUpdate {
            base_cursor: builder.get_cursor(),
            cursor: RetentionCursor {
                version: record.lsn.0,
                end_id: TimelineId(record.lsn.0 + 1),
                ..Default::default()
            },
            lsn: record.lsn,
            timelines: std::mem::take(&mut timelines),
            removed_ids: Vec::new(),
            timeline_count,
            pinned_links: Vec::new(),
            leases: Vec::new(),
        };
        let (message_bytes, start_time) = (codec::encode(&update).len(), Instant::now());
        let rules = fixture.create_rules(builder.apply_update(update).unwrap().unwrap());
        let rules_time = start_time.elapsed();
        let layer_count = fixture.store.get_statistics().layer_count;
        let merge_from = (layer_count >= 10).then_some(0);
        fixture.run_rewrite(std::iter::once((&model, Some(Arc::clone(&rules)))), merge_from);
        if timeline_count >= TIMELINE_COUNT {
            println!("last update: message_bytes={message_bytes}, rules {rules_time:?}");
            break rules;
        }
    };
    print_memory(&fixture, "after the flushes");

    let (segment, start_time) = (&fixture.store.list_segments()[0], Instant::now());
    let dependencies = run_job(GarbageScan::new(segment, rules.clone())).into_dependencies();
    let scan_time = start_time.elapsed();
    let check_seconds = measure_time(|| assert!(!dependencies.is_outdated(&rules)));
    let merge_seconds =
        measure_time(|| fixture.run_rewrite(std::iter::once((&model, Some(rules))), Some(0)));
    fixture.read_page(&model, first_position, 0);
    println!("scan {scan_time:?}, dependencies {check_seconds:.6} s, merge {merge_seconds:.3} s");
    print_memory(&fixture, "after a scan and a merge");
}
