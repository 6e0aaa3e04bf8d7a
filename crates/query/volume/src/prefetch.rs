//! Selects the pages to fetch before they are read: the neighbors of a missing page, those ahead of a scan, and
//! the regions in which many pages have been missing.

use std::{collections::VecDeque, ops::Range};

use bytes::Bytes;
use pagefork_pagefs::{Domain, FileError, FileResult, InodeId, PAGE_SIZE, Transaction};
use pagefork_types::{PageNumber, PageRange};

/// A file of up to this size is fetched whole. A free space map has three pages, and a search reads them all.
const SMALL_FILE_BYTES: u32 = 4 * PAGE_SIZE as u32;
/// A recovery reads a segment's header, and then the WAL from its checkpoint on, which is usually short.
const WAL_FETCH_BYTES: u32 = 8 * PAGE_SIZE as u32;

/// A scan is prefetched once it has read this much. Two adjacent pages are common in an index scan.
const MIN_SCAN_BYTES: u64 = 32 << 10;
/// A prefetch is as far ahead as the scan has read, up to this distance. A scan that ends early thus
/// fetches at most as much again.
const MAX_DISTANCE_BYTES: u64 = 16 << 20;
/// A prefetch covers at least this much or half of its distance, because a request costs more than a page.
const MIN_PREFETCH_BYTES: u64 = 1 << 20;
/// A read continues a scan that ends this far before it, or as far as the scan has read if that is less.
/// The pages in the server's buffers leave gaps.
const MAX_GAP_BYTES: u64 = 256 << 10;
/// The workers of a parallel query scan different parts of one file.
const MAX_SCAN_COUNT: usize = 16;
/// A region is an aligned range of page numbers. Fetching one costs about as much as [`REGION_MISS_COUNT`] single pages.
const REGION_PAGE_COUNT: PageNumber = 64;
const REGION_MISS_COUNT: usize = 6;
/// Only this many misses count, so that random reads of a large table prefetch nothing.
const MAX_RECENT_MISS_COUNT: usize = 512;
/// An instance with fewer misses is more likely to end than to read a whole region.
const MIN_RECENT_MISS_COUNT: usize = 128;

/// Like [`Transaction::read_file`], but `MissingPages` also lists the pages that are likely to be read next.
pub(crate) fn read_with_neighbors(
    files: &Transaction<'_>,
    id: InodeId,
    offset: u64,
    length: u32,
) -> FileResult<Vec<Bytes>> {
    let result = files.read_file(id, offset, length);
    if let Err(FileError::MissingPages(_)) = result {
        if files.get_metadata(id)?.size <= SMALL_FILE_BYTES.into() {
            files.read_file(id, 0, SMALL_FILE_BYTES)?;
        } else if id.domain == Domain::Wal && offset > 0 {
            files.read_file(id, offset, length.max(WAL_FETCH_BYTES))?;
        }
    }
    result
}

/// Notices reads that cover a part of the branch in no order, as an index scan or the copy of many small files does.
/// It has the region of each recent miss, oldest first.
#[derive(Default)]
pub(crate) struct RegionDetector(VecDeque<PageNumber>);

impl RegionDetector {
    /// Returns the pages to prefetch.
    pub fn record_miss(&mut self, page_number: PageNumber) -> Option<PageRange> {
        let start = page_number - page_number % REGION_PAGE_COUNT;
        if self.0.len() == MAX_RECENT_MISS_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(start);
        let is_due = self.0.len() >= MIN_RECENT_MISS_COUNT
            && self.0.iter().filter(|&&other| other == start).count() >= REGION_MISS_COUNT;
        is_due.then(|| start..start + REGION_PAGE_COUNT)
    }
}

/// The recent scans of one branch, the most recently continued last.
#[derive(Default)]
pub(crate) struct ScanDetector(Vec<Scan>);

struct Scan {
    id: InodeId,
    read_bytes: u64,
    end_offset: u64,
    prefetched_offset: u64,
}

impl ScanDetector {
    /// Returns the range of the file to prefetch.
    pub fn record_read(&mut self, id: InodeId, offset: u64, length: u32) -> Option<Range<u64>> {
        let is_continued = |it: &Scan| {
            let max_gap_bytes = it.read_bytes.min(MAX_GAP_BYTES);
            it.id == id && offset.checked_sub(it.end_offset).is_some_and(|gap| gap <= max_gap_bytes)
        };
        let scan = match self.0.iter().rposition(is_continued) {
            Some(index) => self.0.remove(index),
            None => Scan { id, read_bytes: 0, end_offset: offset, prefetched_offset: offset },
        };
        if self.0.len() == MAX_SCAN_COUNT {
            self.0.remove(0);
        }
        let scan = self.0.push_mut(scan);
        scan.read_bytes += u64::from(length);
        scan.end_offset = scan.end_offset.max(offset.saturating_add(length.into()));
        let distance = scan.read_bytes.min(MAX_DISTANCE_BYTES);
        let start = scan.prefetched_offset.max(scan.end_offset);
        let end = scan.end_offset.saturating_add(distance);
        let is_due =
            distance >= MIN_SCAN_BYTES && end - start >= MIN_PREFETCH_BYTES.min(distance / 2);
        is_due.then(|| {
            scan.prefetched_offset = end;
            start..end
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const PAGE_BYTES: u32 = 8192;

    #[test]
    fn prefetch_each_page_of_interleaved_scans_once() {
        const SCAN_BYTES: u64 = 64 << 20;
        let mut detector = ScanDetector::default();
        let mut scans = [0, (1 << 29) + u64::from(PAGE_BYTES)].map(|start| (start, Vec::new()));
        for position in (0..SCAN_BYTES).step_by(PAGE_BYTES as usize) {
            for (start, ranges) in &mut scans {
                ranges.extend(detector.record_read(InodeId::ROOT, *start + position, PAGE_BYTES));
            }
        }
        for (start, ranges) in scans {
            assert_eq!(ranges[0].start, start + MIN_SCAN_BYTES);
            assert!(ranges.windows(2).all(|pair| pair[0].end == pair[1].start), "{ranges:?}");
            let extra_bytes = ranges.last().unwrap().end - start - SCAN_BYTES;
            assert!(extra_bytes <= MAX_DISTANCE_BYTES, "extra_bytes={extra_bytes}");
        }
    }

    /// Returns the number of misses and of fetched pages.
    fn read_in_no_order(page_count: u32, read_count: u32) -> (usize, usize) {
        let (mut detector, mut cached_pages) = (RegionDetector::default(), BTreeSet::new());
        let page_numbers = (0..read_count).map(|index| index * 7919 % page_count);
        let is_miss = |&number: &PageNumber| {
            let is_miss = cached_pages.insert(number);
            cached_pages
                .extend(is_miss.then(|| detector.record_miss(number)).flatten().unwrap_or(0..0));
            is_miss
        };
        (page_numbers.filter(is_miss).count(), cached_pages.len())
    }

    #[test]
    fn prefetch_regions_only_for_many_dense_misses() {
        let (miss_count, _) = read_in_no_order(4096, 4096);
        assert!(miss_count <= 4096 / 8, "miss_count={miss_count}");
        assert_eq!(read_in_no_order(256, 100), (100, 100));
        assert_eq!(read_in_no_order(131_071, 10_000), (10_000, 10_000));
    }

    #[test]
    fn prefetch_nothing_for_scattered_reads() {
        let mut detector = ScanDetector::default();
        for index in 0..10_000u64 {
            let offset = index * 7919 % 131_071 * u64::from(PAGE_BYTES);
            assert_eq!(detector.record_read(InodeId::ROOT, offset, PAGE_BYTES), None);
        }
    }
}
