//! The exports in progress.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pagefork_layers::SegmentExport;
use pagefork_types::SegmentKey;
use parking_lot::Mutex;
use tokio::time::Instant;

/// An export that is not read for this long is ended.
const EXPORT_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) type Export = BTreeMap<SegmentKey, SegmentExport>;

/// Each export with the time of its last use.
#[derive(Default)]
pub(crate) struct Exports(pub(super) Mutex<BTreeMap<u64, (Arc<Export>, Instant)>>);

impl Exports {
    pub fn remove_export(&self, export_id: u64) {
        self.0.lock().remove(&export_id);
    }

    pub fn remove_expired(&self) {
        self.0.lock().retain(|_, (_, use_time)| use_time.elapsed() < EXPORT_TIMEOUT);
    }
}
