//! Fills an instance's preload table with what its tenant's recent instances have used, and records what this one uses.

use std::time::Duration;

use bytes::Bytes;
use pagefork_instance_memory::{FileId, PreloadKey, PreloadWriter};
use pagefork_pagefs::{FileResult, InodeId, PageLocation, Transaction};
use pagefork_store_client::Snapshot;
use pagefork_types::{PageNumber, Result};
use parking_lot::Mutex;
use tokio::time;

use super::{VolumePath, channel::Channel};
use crate::{access_history::AccessHistory, committed_files::read_snapshot};

/// The uses in this time after the start are recorded.
const RECORDING_DURATION: Duration = Duration::from_secs(2);
/// Bounds the pages that a start reads from storage nodes before the instance asks for them.
const MAX_FETCHED_PAGE_COUNT: usize = 256;
/// A page in a batch costs about this share of a storage read.
const MIN_FETCH_FREQUENCY: f32 = 0.25;
/// A request takes as much CPU time as adding this many bytes to the table, and an entry as much as the second.
const REQUEST_COST_BYTES: f32 = 32_768.0;
const ENTRY_COST_BYTES: usize = 1536;

/// Adds the files to the table. Returns the index of each page's key, with the page's location.
fn add_files(
    files: &Transaction<'_>,
    keys: &[PreloadKey],
    writer: &PreloadWriter<'_>,
) -> FileResult<Vec<(usize, PageLocation)>> {
    let (mut pages, mut last_file) = (Vec::new(), None::<(FileId, InodeId)>);
    for (index, &PreloadKey { file_id, page_index }) in keys.iter().enumerate() {
        match (page_index, last_file) {
            (None, _) => match VolumePath::find_optional_file(files, &file_id.format_path())? {
                None => writer.add_missing_file(index),
                Some(file)
                    if !file.is_directory
                        && let Ok(size) = file.size.try_into() =>
                {
                    writer.add_file(index, file.inode_id.to_bits(), size);
                    last_file = Some((file_id, file.inode_id));
                }
                Some(_) => {}
            },
            (Some(page_index), Some((last_file_id, inode_id))) if last_file_id == file_id => {
                pages.extend(files.locate_page(inode_id, page_index)?.map(|it| (index, it)));
            }
            (Some(_), _) => {}
        }
    }
    Ok(pages)
}

/// Returns the share of the instances that must use a page of this size to repay its entry.
fn get_min_frequency(content_bytes: usize) -> f32 {
    (ENTRY_COST_BYTES + content_bytes) as f32 / REQUEST_COST_BYTES
}

/// Adds the cached pages first, those that save the most for their size before the others. Then it fetches the
/// missing pages together.
async fn fill_table(
    snapshot: &Snapshot,
    (keys, frequencies): (&[PreloadKey], &[f32]),
    mut writer: PreloadWriter<'_>,
) -> Result<()> {
    let (mut pages, mut missing_pages) = (Vec::new(), Vec::new());
    for (index, location) in
        read_snapshot(snapshot, |files| add_files(files, keys, &writer)).await?
    {
        match location {
            PageLocation::Image(content) => pages.push((index, content)),
            PageLocation::Timeline(number) => match snapshot.get_cache_entry(number) {
                Some(entry) => pages.push((index, entry.into_content())),
                None => missing_pages.push((number, index)),
            },
        }
    }
    let get_cost_ratio =
        |(index, content): &(usize, Bytes)| get_min_frequency(content.len()) / frequencies[*index];
    pages.retain(|page| get_cost_ratio(page) <= 1.0);
    pages.sort_unstable_by(|left, right| get_cost_ratio(left).total_cmp(&get_cost_ratio(right)));
    pages.into_iter().for_each(|(index, content)| writer.add_page(index, &content));

    missing_pages.retain(|page| frequencies[page.1] >= MIN_FETCH_FREQUENCY);
    missing_pages.truncate(MAX_FETCHED_PAGE_COUNT);
    missing_pages.sort_unstable();
    let page_numbers = Vec::from_iter(missing_pages.iter().map(|page| page.0));
    snapshot.read_pages(page_numbers).await?;
    for (number, index) in missing_pages {
        if let Some(entry) = snapshot.get_cache_entry(number) {
            writer.add_page(index, &entry.into_content());
        }
    }
    Ok(())
}

/// Without a history, a start most probably needs the catalog pages that the tenant has changed.
async fn fetch_replaced_pages(snapshot: &Snapshot) -> Result<()> {
    let list_pages = read_snapshot(snapshot, |files| {
        Ok(Vec::<PageNumber>::from_iter(files.list_replaced_pages().take(MAX_FETCHED_PAGE_COUNT)))
    });
    snapshot.read_pages(list_pages.await?).await.map(drop)
}

impl Channel {
    /// No file that has a [`FileId`] may have changed between `snapshot` and the channel's first request.
    pub async fn run_preloading(&self, snapshot: Snapshot, history: &Mutex<AccessHistory>) {
        let (table, (keys, frequencies)) =
            (&self.memory.preload_table, history.lock().select_keys());
        let preload_and_wait = async {
            let end_time = time::Instant::now() + RECORDING_DURATION;
            // A request that needs the same page reports an error.
            let _ = match keys.is_empty() {
                true => fetch_replaced_pages(&snapshot).await,
                false => {
                    fill_table(&snapshot, (&keys, &frequencies), table.publish_keys(&keys)).await
                }
            };
            time::sleep_until(end_time).await;
        };
        self.branch.fenced.run_until_cancelled(preload_and_wait).await;
        let mut used_keys = self.recording.take_keys();
        used_keys.extend(keys.iter().enumerate().filter(|it| table.is_used(it.0)).map(|it| *it.1));
        history.lock().record_instance(used_keys);
    }

    /// Precedes the creation, truncation, removal or renaming of `path`.
    pub fn mark_path_as_changed(&self, path: &VolumePath<'_>) {
        path.get_file_id().inspect(|&it| self.memory.preload_table.mark_as_changed(it.into()));
    }
}
