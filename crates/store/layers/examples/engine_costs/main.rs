//! Measures the engine alone, on one thread and a real disk, and checks every page that it reads.
//!
//! `cargo run --release -p pagefork-layers --features tenant-model --example engine_costs -- NAME`,
//! where `NAME` is `lookup`, `chains`, `files`, `collection` or `timelines`. `TMPDIR` selects the disk.

mod fixture;
mod timelines;

use std::time::Instant;

use fixture::{Fixture, create_tenant, measure_time};
use pagefork_layers::{
    GarbageScan, StoreOptions,
    tenant_model::{Position, ROOT_TIMELINE_ID as ROOT_ID, TenantModel},
};
use pagefork_simulated_platform::SeededRandom;
use pagefork_types::{PageNumber, TimelineId};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROUND_COUNT: usize = 3;
const PAGE_COUNT: PageNumber = 16_384;

fn main() {
    match std::env::args().nth(1).as_deref() {
        Some("lookup") => measure_lookup(),

        Some("chains") => measure_chains(),
        Some("files") => measure_files(),
        Some("collection") => measure_collection(),
        Some("timelines") => timelines::measure_timelines(),
        name => panic!("name={name:?} must be lookup, chains, files, collection or timelines"),
    }
}

fn fork_at_head(model: &mut TenantModel, parent_id: TimelineId) -> TimelineId {
    model.fork_timeline(model.get_head(parent_id))
}

/// Reads at several depths, among 50,000 siblings, and in a long history.
fn measure_lookup() {
    let mut model = create_tenant(0, PAGE_COUNT);
    let mut levels = vec![model.get_head(ROOT_ID)];
    for _ in 0..1000 {
        let id = fork_at_head(&mut model, levels[levels.len() - 1].0);
        levels.push(model.edit_pages(id, (1..=64).map(|index| index * 100)));
    }
    let sibling_ids: Vec<_> = (0..50_000).map(|_| fork_at_head(&mut model, ROOT_ID)).collect();
    let siblings: Vec<_> = sibling_ids.iter().map(|&id| (model.edit_pages(id, [0]), 0)).collect();
    let history: Vec<_> = (0..200_000).map(|_| (model.edit_pages(ROOT_ID, [1]), 1)).collect();
    let fixture = Fixture::new(StoreOptions::default());
    fixture.ingest_records(&model);
    fixture.rewrite_segments(&[&model], Some(0));

    let mut cases =
        vec![("50,000 siblings".to_owned(), siblings), ("200,000 commits".to_owned(), history)];
    for depth in [0, 30, 1000] {
        let root_pages = (8000..PAGE_COUNT).map(|page_number| (levels[depth], page_number));
        cases.push((format!("depth {depth}, written at the root"), root_pages.collect()));
        let level_pages = (1..=64).map(|index| (levels[depth], index * 100));
        cases.push((format!("depth {depth}, written at every level"), level_pages.collect()));
    }
    for (name, reads) in &cases {
        for is_naive in [false, true].repeat(ROUND_COUNT) {
            fixture.store.set_naive_ancestor_walk(is_naive);
            println!("{name}, naive={is_naive}: {}", fixture.measure_reads(&model, reads));
        }
    }
}

/// Returns a tenant in which 10,000 branches of parents 0 to 30 deep have run five commits each, the
/// record count after every 2,500 branches, and the pages that the branches wrote.
fn create_branch_jobs() -> (TenantModel, Vec<usize>, Vec<(Position, PageNumber)>) {
    let (mut model, mut random) = (create_tenant(0, PAGE_COUNT), SeededRandom::seed_from_u64(1));
    let mut choose_pages = |count| -> Vec<PageNumber> {
        let choose_page = |_| f64::from(PAGE_COUNT).powf(random.random()) as PageNumber;
        (0..count).map(choose_page).chain([0]).collect()
    };
    let (mut parent_ids, mut record_counts, mut reads) = (vec![ROOT_ID], vec![1], Vec::new());
    for depth in 0..30 {
        parent_ids.push(fork_at_head(&mut model, parent_ids[depth]));
        model.edit_pages(parent_ids[depth + 1], choose_pages(40));
    }
    for job_index in 1..=10_000 {
        let parent_id = parent_ids[job_index % parent_ids.len()];
        model.edit_pages(parent_id, choose_pages(3));
        let id = fork_at_head(&mut model, parent_id);
        for _ in 0..5 {
            let page_numbers = choose_pages(3);
            let position = model.edit_pages(id, page_numbers.clone());
            reads.extend(page_numbers.into_iter().map(|page_number| (position, page_number)));
        }
        if job_index % 2500 == 0 {
            record_counts.push(model.records.values().map(Vec::len).sum());
        }
    }
    let reads = reads.sample(&mut SeededRandom::seed_from_u64(2), 5000).copied().collect();
    (model, record_counts, reads)
}

/// Compares the points at which a branch's delta becomes an image.
fn measure_chains() {
    let (model, record_counts, reads) = create_branch_jobs();
    let records = model.records.values().next().unwrap();
    for max_chain_runs in [1, 2, 4, 8, 254].repeat(ROUND_COUNT) {
        let fixture = Fixture::new(StoreOptions { max_chain_runs, ..StoreOptions::default() });
        fixture.ingest_record(&records[0]);
        fixture.rewrite_segments(&[&model], None);
        let start_bytes = fixture.store.get_statistics().written_bytes;
        let (mut ingest_seconds, mut flush_seconds, mut memory_bytes) = (0.0, 0.0, 0);
        for &[start, end] in record_counts.array_windows() {
            fixture.store.drop_cache();
            let ingest_record = |record| fixture.ingest_record(record);
            ingest_seconds += measure_time(|| records[start..end].iter().for_each(ingest_record));
            memory_bytes = memory_bytes.max(fixture.store.get_unflushed_bytes());
            flush_seconds += measure_time(|| fixture.rewrite_segments(&[&model], None));
        }
        println!(
            "max_chain_runs={max_chain_runs}: ingest {ingest_seconds:.3} s, flush {flush_seconds:.3} s, \
             memory {} MB, written {:.1} MB, {}",
            memory_bytes / 1_000_000,
            (fixture.store.get_statistics().written_bytes - start_bytes) as f64 / 1e6,
            fixture.measure_reads(&model, &reads)
        );
    }
}

/// Flushes many small tenants into one file or into a file each, and restarts.
fn measure_files() {
    for (tenant_count, layouts) in
        [(2000, [false, true].repeat(ROUND_COUNT)), (40_000, vec![false, true])]
    {
        let mut models: Vec<_> = (0..tenant_count).map(|number| create_tenant(number, 1)).collect();
        for model in &mut models {
            (0..10).for_each(|_| _ = model.edit_pages(ROOT_ID, [0]));
        }
        for file_per_segment in layouts {
            let mut fixture =
                Fixture::new(StoreOptions { file_per_segment, ..StoreOptions::default() });
            models.iter().for_each(|model| fixture.ingest_records(model));
            let flush_seconds =
                measure_time(|| fixture.rewrite_segments(&Vec::from_iter(&models), None));
            let restart_seconds = measure_time(|| fixture.reopen_store());
            let start_time = Instant::now();
            models
                .iter()
                .for_each(|model| _ = fixture.read_page(model, model.get_head(ROOT_ID), 0));
            println!(
                "{tenant_count} tenants, file_per_segment={file_per_segment}: flush {flush_seconds:.3} s, \
                 disk {:.1} MB, restart {restart_seconds:.3} s, first read {:?}",
                fixture.store.get_statistics().disk_bytes as f64 / 1e6,
                start_time.elapsed() / tenant_count as u32
            );
        }
    }
}

/// Collects after branch jobs, a chain of deleted parents, and a million idle branches.
fn measure_collection() {
    let (mut job_model, ..) = create_branch_jobs();
    for (index, id) in job_model.list_live_timelines().into_iter().enumerate().take(5000) {
        job_model.set_retained_from(id, (index <= 30).then(|| job_model.get_head(id).1));
    }
    let (mut chain_model, mut id) = (create_tenant(0, PAGE_COUNT), ROOT_ID);
    for level in 0..10_000 {
        let parent_id = id;
        id = fork_at_head(&mut chain_model, parent_id);
        chain_model.set_retained_from(parent_id, None);
        chain_model.edit_pages(id, [0, level * 7 % 1000]);
    }
    let mut idle_model = create_tenant(0, PAGE_COUNT);
    (0..1_000_000).for_each(|_| _ = fork_at_head(&mut idle_model, ROOT_ID));
    let positions = [(); 2].map(|()| idle_model.edit_pages(ROOT_ID, [0]));
    idle_model.set_retained_from(ROOT_ID, Some(positions[1].1));

    let models = [
        ("branch jobs", job_model),
        ("deleted parents", chain_model),
        ("idle branches", idle_model),
    ];
    for (name, model) in models.iter().flat_map(|entry| [entry; ROUND_COUNT]) {
        let fixture = Fixture::new(StoreOptions::default());
        fixture.ingest_records(model);
        fixture.run_rewrite(std::iter::once((model, None)), None);
        let before = fixture.store.get_statistics();
        let (snapshot, start_time) = (model.create_snapshot(), Instant::now());
        let rules = fixture.create_rules(snapshot);
        let (rules_time, segment) = (start_time.elapsed(), &fixture.store.list_segments()[0]);
        let (start_time, scan) = (Instant::now(), GarbageScan::new(segment, rules.clone()));
        let garbage_bytes = fixture::run_job(scan).get_estimates()[0].garbage_bytes;
        let scan_time = start_time.elapsed();
        let merge_seconds = measure_time(|| {
            fixture.run_rewrite(std::iter::once((model, Some(rules.clone()))), Some(0))
        });
        let after = fixture.store.get_statistics();
        fixture.read_page(model, model.get_head(*model.list_live_timelines().last().unwrap()), 0);
        println!(
            "{name}: rules {rules_time:?}, scan {scan_time:?}, merge {merge_seconds:.3} s, versions {} to {}, \
             bytes {} to {}, estimated garbage {garbage_bytes}, metadata in memory {}",
            before.version_count,
            after.version_count,
            before.disk_bytes,
            after.disk_bytes,
            after.metadata_bytes
        );
    }
}
