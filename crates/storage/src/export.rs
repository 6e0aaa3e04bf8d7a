//! The source's side of a repair: serves a fixed, durable state of a segment in parts.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use pagefork_layers::{Segment, SegmentExport, SegmentManifest};
use pagefork_protocol::define_request;
use pagefork_types::{Lsn, Result, SegmentKey, ensure, error};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::node::Node;

const MAX_EXPORTS: usize = 64;
/// An export that is not read for this long is ended.
const EXPORT_TIMEOUT: Duration = Duration::from_secs(30);
const FLUSH_TIMEOUT: Duration = Duration::from_secs(10);

/// Pins the segment's durable state, after a flush if that has not reached `min_lsn`.
#[derive(Serialize, Deserialize)]
pub(crate) struct BeginExport {
    pub segment: SegmentKey,
    pub min_lsn: Lsn,
}
define_request!(310, BeginExport => (u64, SegmentManifest));

#[derive(Serialize, Deserialize)]
pub(crate) struct ReadExport {
    pub export_id: u64,
    pub object_index: usize,
    pub offset: u64,
}
define_request!(311, ReadExport => Bytes);

#[derive(Serialize, Deserialize)]
pub(crate) struct EndExport {
    pub export_id: u64,
}
define_request!(312, EndExport => ());

/// Each export with the time of its last use.
#[derive(Default)]
pub(crate) struct Exports(Mutex<BTreeMap<u64, (Arc<SegmentExport>, Instant)>>);

impl Exports {
    pub fn remove_export(&self, export_id: u64) {
        self.0.lock().remove(&export_id);
    }

    pub fn remove_expired(&self) {
        self.0.lock().retain(|_, (_, use_time)| use_time.elapsed() < EXPORT_TIMEOUT);
    }
}

impl Node {
    pub async fn begin_export(
        self: Arc<Self>,
        request: BeginExport,
    ) -> Result<(u64, SegmentManifest)> {
        let BeginExport { segment: key, min_lsn } = request;
        self.check_fence(key)?;
        let create_error =
            || error!(Unavailable, "segment {key} is not durable at min_lsn={min_lsn}");
        let segment = self.store.get_segment(key);
        let segment = segment.filter(|segment| segment.get_applied_lsn() >= min_lsn);
        let is_durable = |segment: &Segment| segment.get_summary().durable_lsn >= min_lsn;
        if !is_durable(&*segment.ok_or_else(create_error)?) {
            self.request_flush(key);
            self.wait_for_segment(key, FLUSH_TIMEOUT, is_durable).await;
        }
        let store = self.store.clone();
        let export = self.environment.run_blocking(move || SegmentExport::new(&store, key)).await?;
        let export =
            export.filter(|export| export.manifest.lsn >= min_lsn).ok_or_else(create_error)?;

        let (export_id, manifest) =
            (self.environment.random.generate_u64(), export.manifest.clone());
        let mut exports = self.exports.0.lock();
        ensure!(exports.len() < MAX_EXPORTS, Unavailable, "{MAX_EXPORTS} exports are in progress");
        exports.insert(export_id, (Arc::new(export), Instant::now()));
        Ok((export_id, manifest))
    }

    pub async fn read_export(self: Arc<Self>, request: ReadExport) -> Result<Bytes> {
        let ReadExport { export_id, object_index, offset } = request;
        let export = self.exports.0.lock().get_mut(&export_id).map(|(export, use_time)| {
            *use_time = Instant::now();
            export.clone()
        });
        let export =
            export.ok_or_else(|| error!(Unavailable, "export_id={export_id} has ended"))?;
        let key = export.manifest.key;
        let read_part = move || {
            let part = export.read_part(object_index, offset)?;
            let cost_bytes = part.len() as u64;
            Ok((part, cost_bytes))
        };
        let part = self.run_step(&self.repairs.pacer, Some(key.tenant_id), read_part).await;
        part.inspect_err(|error| self.report_error(key, error))
    }
}

#[cfg(test)]
mod tests {
    use pagefork_fuzz::fuzz_request;

    use super::*;

    #[test]
    fn fuzz_requests_and_responses() {
        fuzz_request::<BeginExport>();
        fuzz_request::<ReadExport>();
        fuzz_request::<EndExport>();
    }
}
