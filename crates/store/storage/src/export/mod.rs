//! The source's side of a repair: serves a fixed, durable state of some segments in parts.

mod table;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::future::join_all;
use pagefork_layers::{Segment, SegmentExport, SegmentManifest};
use pagefork_protocol::{define_request, storage::ExportPosition};
use pagefork_types::{Error, Lsn, Result, SegmentKey, ensure, error};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use self::table::Export;
pub(crate) use self::table::Exports;
use crate::{node::Node, repair::choose_paying_tenant};

const MAX_EXPORTS: usize = 64;
/// How long a source waits for records that the copying node has received before it.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(3);
const FLUSH_TIMEOUT: Duration = Duration::from_secs(10);
/// An export of small segments holds up to this many times `small_rewrite_bytes`.
const BATCH_SIZE_FACTOR: u64 = 4;

/// Pins the durable state of each segment, after a flush if that has not reached the segment's LSN.
/// The outcomes are in request order.
#[derive(Serialize, Deserialize)]
pub(crate) struct BeginExport {
    pub segments: Vec<(SegmentKey, Lsn)>,
}
define_request!(310, BeginExport => (u64, Vec<ExportOutcome>));

#[derive(Serialize, Deserialize)]
pub(crate) enum ExportOutcome {
    Exported(SegmentManifest),
    /// The segment needs another export. This is never the outcome of the first one.
    Deferred,
    Failed(Error),
}

/// Returns one part, or its read error, for each of the first `positions`. Every part but the last ends its object.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadExport {
    pub export_id: u64,
    pub positions: Vec<ExportPosition>,
}
define_request!(311, ReadExport => Vec<Result<Bytes>>);

#[derive(Serialize, Deserialize)]
pub(crate) struct EndExport {
    pub export_id: u64,
}
define_request!(312, EndExport => ());

impl Node {
    /// Returns which of `keys` one export takes. A large segment is exported alone, so that it gets its own file.
    fn select_exported_keys(&self, keys: impl Iterator<Item = SegmentKey>) -> Vec<bool> {
        let mut free_bytes = BATCH_SIZE_FACTOR * self.config.small_rewrite_bytes;
        let select_key = |(index, key)| {
            let segment = self.store.get_segment(key);
            let size_bytes = segment.map_or(0, |it| it.get_summary().get_physical_bytes());
            let is_alone = size_bytes >= self.config.small_rewrite_bytes;
            let cost_bytes = if is_alone { u64::MAX } else { size_bytes };
            let is_selected = index == 0 || cost_bytes < free_bytes;
            if is_selected {
                free_bytes = free_bytes.saturating_sub(cost_bytes);
            }
            is_selected
        };
        keys.enumerate().map(select_key).collect()
    }

    /// Returns at once if the segment does not exist, and after `DELIVERY_TIMEOUT` if it lacks records up to `min_lsn`.
    async fn wait_until_durable(&self, key: SegmentKey, min_lsn: Lsn) {
        let is_durable = |segment: &Segment| segment.get_summary().durable_lsn >= min_lsn;
        if self.store.get_segment(key).is_none() {
            return;
        }
        let is_applied = |segment: &Segment| segment.get_applied_lsn() >= min_lsn;
        let segment = self.wait_for_segment(key, DELIVERY_TIMEOUT, is_applied).await;
        if segment.is_some_and(|it| !is_durable(&it)) {
            self.request_flush(key);
            self.wait_for_segment(key, FLUSH_TIMEOUT, is_durable).await;
        }
    }

    /// Blocks.
    fn export_segment(&self, key: SegmentKey, min_lsn: Lsn) -> Result<SegmentExport> {
        self.check_fence(key)?;
        SegmentExport::new(&self.store, key)?
            .filter(|export| export.manifest.lsn >= min_lsn)
            .ok_or_else(|| error!(Unavailable, "segment {key} is not durable at min_lsn={min_lsn}"))
    }

    pub async fn begin_export(
        self: Arc<Self>,
        BeginExport { segments }: BeginExport,
    ) -> Result<(u64, Vec<ExportOutcome>)> {
        let selection = self.select_exported_keys(segments.iter().map(|&(key, _)| key));
        let segments: Vec<_> = segments.into_iter().zip(selection).collect();
        let mut flushes = Vec::new();
        for &((key, min_lsn), is_selected) in &segments {
            if is_selected && self.check_fence(key).is_ok() {
                flushes.push(self.wait_until_durable(key, min_lsn));
            }
        }
        join_all(flushes).await;

        let node = self.clone();
        let create_export = move || {
            let mut export = Export::new();
            let outcomes = segments.into_iter().map(|((key, min_lsn), is_selected)| {
                match is_selected.then(|| node.export_segment(key, min_lsn)) {
                    None => ExportOutcome::Deferred,
                    Some(Err(error)) => ExportOutcome::Failed(error),
                    Some(Ok(segment)) => ExportOutcome::Exported(
                        export.entry(key).or_insert(segment).manifest.clone(),
                    ),
                }
            });
            (outcomes.collect(), export)
        };
        let (outcomes, export) = self.environment.run_blocking(create_export).await;

        let export_id = self.environment.random.generate_u64();
        let mut exports = self.exports.0.lock();
        ensure!(exports.len() < MAX_EXPORTS, Unavailable, "{MAX_EXPORTS} exports are in progress");
        if !export.is_empty() {
            exports.insert(export_id, (Arc::new(export), Instant::now()));
        }
        Ok((export_id, outcomes))
    }

    pub async fn read_export(self: Arc<Self>, request: ReadExport) -> Result<Vec<Result<Bytes>>> {
        let ReadExport { export_id, positions } = request;
        let export = self.exports.0.lock().get_mut(&export_id).map(|(export, use_time)| {
            *use_time = Instant::now();
            export.clone()
        });
        let export =
            export.ok_or_else(|| error!(Unavailable, "export_id={export_id} has ended"))?;
        let (node, tenant_id) = (self.clone(), choose_paying_tenant(export.keys().copied()));
        let read_parts = move || {
            let (mut parts, mut cost_bytes) = (Vec::new(), 0);
            for position in positions {
                let key = position.key;
                let segment = (export.get(&key))
                    .ok_or_else(|| error!(InvalidArgument, "the export lacks segment {key}"))?;
                let (part, is_last) = match segment.read_part(position) {
                    Ok(result) => result,
                    Err(error) => {
                        node.report_error(key, &error);
                        parts.push(Err(error));
                        continue;
                    }
                };
                cost_bytes += part.len();
                parts.push(Ok(part));
                if !is_last || cost_bytes >= node.config.store.step_bytes {
                    break;
                }
            }
            Ok((parts, cost_bytes as u64))
        };
        self.run_step(&self.repairs.pacer, Some(tenant_id), read_parts).await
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
