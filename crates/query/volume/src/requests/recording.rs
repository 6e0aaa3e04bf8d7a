//! Records the files and pages that a new instance requests.

use std::ops::Range;

use pagefork_instance_memory::{FileId, PAGE_BYTES, PreloadKey};
use parking_lot::Mutex;

const MAX_KEY_COUNT: usize = 2048;

/// The keys of an instance's requests, until the recording ends.
pub(super) struct Recording(Mutex<Option<Vec<PreloadKey>>>);

impl Default for Recording {
    fn default() -> Self {
        Self(Some(Vec::new()).into())
    }
}

impl Recording {
    pub fn add_keys(&self, new_keys: impl IntoIterator<Item = PreloadKey>) {
        if let Some(keys) = &mut *self.0.lock() {
            keys.extend(new_keys.into_iter().take(MAX_KEY_COUNT - keys.len()));
        }
    }

    /// Ends the recording.
    pub fn take_keys(&self) -> Vec<PreloadKey> {
        self.0.lock().take().unwrap_or_default()
    }
}

/// Returns the keys of the pages that overlap `bytes`.
pub(super) fn list_page_keys(
    file_id: FileId,
    bytes: Range<u64>,
) -> impl Iterator<Item = PreloadKey> {
    let page_indexes = bytes.start / PAGE_BYTES as u64..bytes.end.div_ceil(PAGE_BYTES as u64);
    page_indexes
        .map_while(move |it| Some(PreloadKey { file_id, page_index: Some(it.try_into().ok()?) }))
}
