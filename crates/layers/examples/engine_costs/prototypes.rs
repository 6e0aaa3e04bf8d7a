//! Designs that the engine does not use, built far enough to measure.

use std::{
    alloc::{GlobalAlloc, Layout},
    collections::BTreeSet,
    hint::black_box,
    sync::atomic::{AtomicIsize, Ordering},
    time::Instant,
};

use pagefork_layers::DiskAccess;
use pagefork_protocol::storage::{ReadPages, SegmentChange, SegmentRecord};
use pagefork_types::{PageBatchBuilder, PageNumber, TimelineId};
use roaring::RoaringBitmap;

use crate::fixture::Fixture;

/// Ingests `record` with each timeline's first delta on a page converted to an image.
pub fn ingest_with_images(
    fixture: &Fixture,
    record: &SegmentRecord,
    written: &mut BTreeSet<(TimelineId, PageNumber)>,
) {
    let mut record = record.clone();
    let SegmentChange::Commit { timeline, pages, .. } = &mut record.change else { return };
    let (segment, mut builder) =
        (fixture.store.get_segment(record.segment).unwrap(), PageBatchBuilder::default());
    for write in pages.iter() {
        if write.is_image() || !written.insert((timeline.id, write.page_number)) {
            builder.add_write(write);
            continue;
        }
        let (lsn, page_numbers) =
            (record.previous_lsn.max(timeline.fork_lsn), vec![write.page_number]);
        let request = ReadPages {
            segment: record.segment,
            timeline: *timeline,
            lsn,
            wait_lsn: record.previous_lsn,
            page_numbers,
        };
        let (base, mut page) =
            (segment.read_pages(&request, DiskAccess::Allowed).unwrap(), vec![0; 4096]);
        base.iter().chain([write]).for_each(|write| write.apply_to(&mut page).unwrap());
        builder.add_page(record.segment.tenant_id, write.page_number, &page, None);
    }
    *pages = builder.take_batch();
    fixture.ingest_record(&record);
}

pub struct CountingAllocator;
static ALLOCATED_BYTES: AtomicIsize = AtomicIsize::new(0);

// SAFETY: every call is forwarded unchanged to another allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.fetch_add(layout.size() as isize, Ordering::Relaxed);
        // SAFETY: the caller upholds the same contract.
        unsafe { mimalloc::MiMalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED_BYTES.fetch_sub(layout.size() as isize, Ordering::Relaxed);
        // SAFETY: the caller upholds the same contract.
        unsafe { mimalloc::MiMalloc.dealloc(pointer, layout) }
    }
}

/// Timeline indexes ascend with their IDs, and a write's LSN is its index in `writes`.
#[derive(Default)]
struct History {
    /// The parent and the number of writes before the fork.
    forks: Vec<(usize, usize)>,
    writes: Vec<(usize, PageNumber)>,
    reads: Vec<(usize, PageNumber)>,
}

impl History {
    fn add_fork(&mut self, parent: usize) -> usize {
        self.forks.push((parent, self.writes.len()));
        self.forks.len() - 1
    }

    /// Returns each ancestor, root first, with the end of its visible LSNs.
    fn list_ancestry(&self, timeline: usize) -> Vec<(usize, usize)> {
        let get_parent =
            |&(timeline, _): &(usize, usize)| (timeline > 0).then(|| self.forks[timeline]);
        let mut steps: Vec<_> =
            std::iter::successors(Some((timeline, usize::MAX)), get_parent).collect();
        steps.reverse();
        steps
    }
}

/// Returns the visible LSN, and calls its last argument with the position of each index probe.
type Lookup = Box<dyn Fn(&[(usize, usize)], PageNumber, &mut dyn FnMut(usize)) -> usize>;

fn build_bitmaps(history: &History) -> Lookup {
    let mut bitmaps = vec![RoaringBitmap::new(); history.forks.len()];
    let mut index: Vec<_> = (history.writes.iter().enumerate())
        .map(|(lsn, &(timeline, page))| (timeline, page, lsn))
        .collect();
    index.sort_unstable();
    index.iter().for_each(|&(timeline, page, _)| _ = bitmaps[timeline].insert(page));
    Box::new(move |ancestry, page, probe| {
        let mut candidates =
            ancestry.iter().rev().filter(|&&(timeline, _)| bitmaps[timeline].contains(page));
        let found = candidates.find_map(|&(timeline, end)| {
            let position =
                index.partition_point(|&key| key < (timeline, page, end)).checked_sub(1)?;
            probe(position);
            let (found_timeline, found_page, lsn) = index[position];
            ((found_timeline, found_page) == (timeline, page)).then_some(lsn)
        });
        found.unwrap()
    })
}

/// Keeps only each timeline's head; a read of history would need a map per commit too.
fn build_page_maps(history: &History) -> Lookup {
    let (mut maps, mut forks) = (vec![imbl::OrdMap::new()], history.forks[1..].iter().peekable());
    for lsn in 0..=history.writes.len() {
        while let Some(&(parent, _)) = forks.next_if(|&&(_, end)| end == lsn) {
            maps.push(maps[parent].clone());
        }
        if let Some(&(timeline, page)) = history.writes.get(lsn) {
            maps[timeline].insert(page, lsn);
        }
    }
    Box::new(move |ancestry, page, _| maps[ancestry[ancestry.len() - 1].0][&page])
}

fn build_page_major_index(history: &History) -> Lookup {
    let mut index: Vec<_> = (history.writes.iter().enumerate())
        .map(|(lsn, &(timeline, page))| (page, timeline, lsn))
        .collect();
    index.sort_unstable();
    Box::new(move |mut ancestry, page, probe| {
        probe(0);
        loop {
            let (timeline, end) = ancestry[ancestry.len() - 1];
            let (_, found_timeline, lsn) =
                index[index.partition_point(|&key| key < (page, timeline, end)) - 1];
            if found_timeline == timeline {
                return lsn;
            }
            ancestry = &ancestry[..ancestry.partition_point(|step| step.0 <= found_timeline)];
        }
    })
}

fn create_history(name: &str) -> History {
    let mut history = History { forks: vec![(0, 0)], ..History::default() };
    history.writes.extend((0..65_536).map(|page| (0, page)));
    let scatter = |number: usize| (number * 7919 % 60_000) as PageNumber + 1;
    if name == "50,000 siblings" {
        for number in 0..50_000 {
            let timeline = history.add_fork(0);
            history.writes.extend(
                (0..15)
                    .map(|index| (timeline, scatter(number * 15 + index)))
                    .chain([(timeline, 0)]),
            );
            history.reads.push((timeline, 0));
        }
        return history;
    }
    let mut timeline = 0;
    for number in 0..if name.starts_with("depth 30") { 30 } else { 1000 } {
        timeline = history.add_fork(timeline);
        history.writes.extend((0..200).map(|index| (timeline, scatter(number * 200 + index))));
    }
    if name.ends_with("after the fork") {
        history.writes.extend(
            (0..timeline).flat_map(|parent| (61_000..62_000).map(move |page| (parent, page))),
        );
    }
    history.reads.extend((61_000..62_000).map(|page| (timeline, page)));
    history
}

pub fn measure_prototypes() {
    for name in
        ["50,000 siblings", "depth 30", "depth 1,000", "depth 30, parents write after the fork"]
    {
        let history = create_history(name);
        let reads: Vec<_> = history
            .reads
            .iter()
            .map(|&(timeline, page)| (history.list_ancestry(timeline), page))
            .collect();
        let builders: [(&str, fn(&History) -> Lookup); 3] = [
            ("bitmaps", build_bitmaps),
            ("page maps", build_page_maps),
            ("page-major", build_page_major_index),
        ];
        let mut expected_lsns = None;
        for (design, build) in builders.repeat(3) {
            let (start_bytes, start_time) =
                (ALLOCATED_BYTES.load(Ordering::Relaxed), Instant::now());
            let lookup = build(&history);
            let (build_time, size_bytes) =
                (start_time.elapsed(), ALLOCATED_BYTES.load(Ordering::Relaxed) - start_bytes);
            let (mut block_count, mut lsns) = (0, Vec::new());
            for (ancestry, page) in &reads {
                let mut blocks = BTreeSet::new();
                lsns.push(lookup(ancestry, *page, &mut |position| {
                    _ = blocks.insert(position / 128)
                }));
                block_count += blocks.len();
            }
            assert_eq!(*expected_lsns.get_or_insert(lsns.clone()), lsns);
            let start_time = Instant::now();
            reads
                .iter()
                .for_each(|(ancestry, page)| _ = black_box(lookup(ancestry, *page, &mut |_| ())));
            println!(
                "{name}, {design}: lookup {:?}, index blocks {}, build {build_time:?}, memory {:.1} MB",
                start_time.elapsed() / reads.len() as u32,
                block_count / reads.len(),
                size_bytes as f64 / 1e6
            );
        }
    }
}
