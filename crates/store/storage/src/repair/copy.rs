//! The receiving side of a repair: downloads, verifies and installs one batch of segments.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use pagefork_layers::{SegmentImport, SegmentManifest};
use pagefork_protocol::Request;
use pagefork_types::{Result, SegmentKey, ensure};
use tokio::time::Instant;

use super::{choose_paying_tenant, copy_queue::CopyRequest};
use crate::{
    disk_space::{Balance, Reservation},
    export::{BeginExport, EndExport, ExportOutcome, ReadExport},
    node::Node,
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// A copy that took this long is followed by a copy of the objects that the source has added since.
const MIN_CATCH_UP_DURATION: Duration = Duration::from_millis(250);
const MAX_CATCH_UP_COUNT: usize = 16;

/// The results of the segments that must not be installed. The rest of their batch is copied again.
type Exclusions = BTreeMap<SegmentKey, Result<()>>;

struct BatchCopy<'a> {
    node: &'a Arc<Node>,
    source_address: String,
    /// The requests that have no result and are not deferred.
    requests: Vec<CopyRequest>,
    reservations: Vec<Reservation>,
}

impl Node {
    /// Sends the result of each of `requests`, which have one source, or defers it.
    pub(super) async fn copy_batch(self: &Arc<Self>, requests: Vec<CopyRequest>) {
        let source_address = requests[0].source_address.clone();
        let mut copy = BatchCopy { node: self, source_address, requests, reservations: Vec::new() };
        let mut result = copy.copy_segments().await;
        let mut deferred_requests = Vec::new();
        for request in copy.requests {
            match &mut result {
                Err(error) => request.send_result(Err(error.clone())),
                Ok(None) => request.send_result(Ok(())),
                Ok(Some(exclusions)) => match exclusions.remove(&request.key) {
                    Some(result) => request.send_result(result),
                    None => deferred_requests.push(request),
                },
            }
        }
        self.defer_copies(deferred_requests);
    }
}

impl BatchCopy<'_> {
    async fn call_source<R: Request>(&self, request: &R) -> Result<R::Response> {
        self.node.repairs.rpc.call(&self.source_address, request, REQUEST_TIMEOUT).await
    }

    /// Returns `None` if it has installed every segment that remains in `requests`.
    async fn copy_segments(&mut self) -> Result<Option<Exclusions>> {
        let mut start_time = Instant::now();
        let segments = self.requests.iter().map(|request| (request.key, request.min_lsn)).collect();
        let (export_id, outcomes) = self.call_source(&BeginExport { segments }).await?;
        let manifests = self.accept_outcomes(outcomes).await;
        // A batch of several segments is small, so only a single segment can be outrun by its writes.
        let mut write_limit = match &manifests[..] {
            [manifest] => Some(self.node.repairs.write_limits.begin_repair(manifest.key)),
            _ => None,
        };
        let import = SegmentImport::new(self.node.store.clone(), manifests);
        let (mut import, failures) = self.receive_export(export_id, Ok(import)).await?;
        if !failures.is_empty() {
            return Ok(Some(failures));
        }
        // The log retains only a bounded backlog, which must reach back to the copy's LSN.
        for _ in 0..MAX_CATCH_UP_COUNT {
            let is_slow = start_time.elapsed() >= MIN_CATCH_UP_DURATION;
            let Some(write_limit) = write_limit.as_mut().filter(|_| is_slow) else { break };
            write_limit.begin_round();
            start_time = Instant::now();
            match self.copy_increment(&import).await {
                Ok(next_import) => import = next_import,
                Err(error) => {
                    tracing::debug!(%error, "installing a copy without the newest layers");
                    break;
                }
            }
        }
        self.install_import(import).await
    }

    /// Keeps the requests whose segment is exported and has space, and returns their manifests.
    async fn accept_outcomes(&mut self, outcomes: Vec<ExportOutcome>) -> Vec<SegmentManifest> {
        let sizes = outcomes.iter().map(|outcome| match outcome {
            ExportOutcome::Exported(manifest) => manifest.compute_size_bytes(),
            ExportOutcome::Deferred | ExportOutcome::Failed(_) => 0,
        });
        let copy_bytes = sizes.fold(0, u64::saturating_add);
        let balance = self.node.measure_and_reclaim_space(copy_bytes).await;
        let (mut manifests, mut deferred_requests) = (Vec::new(), Vec::new());
        for (request, outcome) in std::mem::take(&mut self.requests).into_iter().zip(outcomes) {
            match outcome {
                ExportOutcome::Deferred => deferred_requests.push(request),
                ExportOutcome::Failed(error) => request.send_result(Err(error)),
                ExportOutcome::Exported(manifest) => {
                    match self.reserve_space(
                        request.is_move,
                        balance,
                        manifest.compute_size_bytes(),
                    ) {
                        Err(error) => request.send_result(Err(error)),
                        Ok(()) => {
                            manifests.push(manifest);
                            self.requests.push(request);
                        }
                    }
                }
            }
        }
        self.node.defer_copies(deferred_requests);
        manifests
    }

    fn reserve_space(&mut self, is_move: bool, balance: Balance, size_bytes: u64) -> Result<()> {
        self.reservations.push(match is_move {
            true => self.node.reserve_move_space(balance, size_bytes)?,
            false => self.node.reserve_repair_space(size_bytes)?,
        });
        Ok(())
    }

    /// Returns `import`, which has one segment, with the objects that the source has added to it.
    async fn copy_increment(&mut self, import: &SegmentImport) -> Result<SegmentImport> {
        // The measurement includes what has been copied so far.
        let balance = self.node.measure_and_reclaim_space(0).await;
        self.reservations.clear();
        let segments = import.list_manifests().map(|it| (it.key, it.lsn)).collect();
        let (export_id, outcomes) = self.call_source(&BeginExport { segments }).await?;
        let manifests = outcomes.into_iter().filter_map(|outcome| match outcome {
            ExportOutcome::Exported(manifest) => Some(manifest),
            ExportOutcome::Deferred | ExportOutcome::Failed(_) => None,
        });
        let increment = import.create_increment(manifests.collect()).and_then(|increment| {
            self.reserve_space(
                self.requests[0].is_move,
                balance,
                increment.compute_missing_bytes(),
            )?;
            Ok(increment)
        });
        let (increment, failures) = self.receive_export(export_id, increment).await?;
        failures.into_values().collect::<Result<()>>().map(|()| increment)
    }

    /// Ends the export in any case. Returns the import, and the segments that the source cannot read or that
    /// fail verification. If there are none, the import is synced.
    async fn receive_export(
        &self,
        export_id: u64,
        import: Result<SegmentImport>,
    ) -> Result<(SegmentImport, Exclusions)> {
        let (node, pacer) = (self.node, &self.node.repairs.pacer);
        let tenant_id = Some(choose_paying_tenant(self.requests.iter().map(|it| it.key)));
        let download = async {
            let mut import = import?;
            loop {
                let positions = import.list_next_positions();
                if positions.is_empty() {
                    return Ok((import, Exclusions::new()));
                }
                let request = ReadExport { export_id, positions };
                let parts = self.call_source(&request).await?;
                ensure!(!parts.is_empty(), Corrupt, "export_id={export_id} returned no part");
                let failures: Exclusions = (request.positions.iter().zip(&parts))
                    .filter_map(|(position, part)| Some((position.key, Err(part.clone().err()?))))
                    .collect();
                let Ok(parts) = parts.into_iter().collect::<Result<Vec<_>>>() else {
                    return Ok((import, failures));
                };
                let append_parts = move || {
                    parts.iter().try_for_each(|part| import.append_part(part))?;
                    Ok((import, parts.iter().map(|part| part.len() as u64).sum()))
                };
                import = node.run_step(pacer, tenant_id, append_parts).await?;
            }
        };
        let result: Result<_> = download.await;
        // The export expires by itself if this request is lost.
        drop(node.repairs.rpc.send_request(&self.source_address, &EndExport { export_id }));
        let (mut import, failures) = result?;
        if !failures.is_empty() {
            return Ok((import, failures));
        }

        let finish_file = move || import.finish_file().map(|scrub| (import, scrub));
        let (import, scrub) = node.environment.run_blocking(finish_file).await?;
        let failures = node.run_job(pacer, tenant_id, scrub).await?.into_failures();
        Ok((import, failures.into_iter().map(|(key, error)| (key, Err(error))).collect()))
    }

    async fn install_import(&self, import: SegmentImport) -> Result<Option<Exclusions>> {
        let node = self.node;
        let copies: Vec<_> =
            import.list_manifests().map(|it| (it.key, it.layout, it.lsn)).collect();
        let (mut guards, mut exclusions) = (Vec::new(), Exclusions::new());
        // Locking in key order prevents a deadlock with other batches and with rewrites.
        for &(key, layout, lsn) in &copies {
            node.store.get_or_create_segment(key, layout)?;
            let guard = node.lock_segment(key).await;
            match guard.filter(|guard| guard.get_applied_lsn() < lsn || node.is_damaged(key)) {
                Some(guard) => guards.push(guard),
                None => drop(exclusions.insert(key, Ok(()))),
            }
        }
        let fence_checks = guards.iter().map(|guard| (guard.key, guard.check_fence()));
        exclusions.extend(fence_checks.filter(|(_, result)| result.is_err()));
        if !exclusions.is_empty() || guards.is_empty() {
            return Ok(Some(exclusions));
        }
        if node.environment.run_blocking(move || import.install_copies(&guards)).await? {
            node.change_incarnation();
        }
        for &(key, ..) in &copies {
            node.swept_segments.remove_segment(key);
            node.signal_progress(key);
        }
        node.counters.repair_count.fetch_add(copies.len() as u64, Ordering::Relaxed);
        Ok(None)
    }
}
