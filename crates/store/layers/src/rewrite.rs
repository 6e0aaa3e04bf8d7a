//! Flushes, compacts and collects a batch of segments with one data file and one manifest record.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use pagefork_types::{Result, SegmentKey};

use crate::{
    FileId, Job, Progress, RewriteRequest, Store, data_file::FileWriter, manifest::ManifestChange,
    segment_rewrite::SegmentRewrite,
};

/// The result for one segment of a finished [`Rewrite`].
pub type RewriteOutcome = (SegmentKey, Result<()>);

/// A step fails only if the output cannot be written, and then no segment has changed. A segment
/// whose input is unreadable is left out, and reported by [`Self::into_outcomes`].
pub struct Rewrite {
    store: Arc<Store>,
    sparse_files: Arc<BTreeSet<FileId>>,
    requests: VecDeque<RewriteRequest>,
    current: Option<SegmentRewrite>,
    written: Vec<SegmentRewrite>,
    file: Option<FileWriter>,
    outcomes: Vec<RewriteOutcome>,
}

impl Rewrite {
    /// The segments' objects in `sparse_files` are moved to the new file too.
    pub fn new(
        store: Arc<Store>,
        requests: Vec<RewriteRequest>,
        sparse_files: Arc<BTreeSet<FileId>>,
    ) -> Self {
        let (requests, written, outcomes) = (requests.into(), Vec::new(), Vec::new());
        Self { store, sparse_files, requests, current: None, written, file: None, outcomes }
    }

    pub fn get_output_bytes(&self) -> u64 {
        self.file.as_ref().map_or(0, FileWriter::get_length)
    }

    pub fn into_outcomes(self) -> Vec<RewriteOutcome> {
        self.outcomes
    }

    fn commit_segments(&mut self) -> Result<()> {
        if self.written.is_empty() {
            return Ok(());
        }
        self.file.take().map_or(Ok(()), |mut file| file.sync_file())?;
        let manifests = self.written.iter().map(SegmentRewrite::create_manifest);
        self.store
            .manifest
            .lock()
            .commit_changes(manifests.map(ManifestChange::Replace).collect())?;
        for rewrite in self.written.drain(..) {
            rewrite.install_result();
            self.outcomes.push((rewrite.request.segment.key, Ok(())));
        }
        Ok(())
    }
}

impl Job for Rewrite {
    fn run_step(&mut self) -> Result<Progress> {
        let files = self.store.files.clone();
        let mut cost_bytes = 0;
        while cost_bytes < files.options.step_bytes as u64 {
            let Some(rewrite) = &mut self.current else {
                let Some(request) = self.requests.pop_front() else {
                    self.commit_segments()?;
                    return Ok(Progress { cost_bytes, is_finished: true });
                };
                let key = request.segment.key;
                match SegmentRewrite::new(request, &self.sparse_files) {
                    Ok(rewrite) => self.current = Some(rewrite),
                    Err(error) => self.outcomes.push((key, Err(error))),
                }
                continue;
            };
            if self.file.is_none() && self.written.is_empty() {
                // Without a writable manifest, the data file would only take up space.
                self.store.manifest.lock().prepare_log()?;
            }
            let file = self.file.get_or_insert_with(|| FileWriter::new(files.clone()));
            let start_length = file.get_length();
            let result = rewrite.advance_task(file);
            file.check_status()?;
            cost_bytes += file.get_length() - start_length;
            match result {
                Ok(task_cost_bytes) => cost_bytes += task_cost_bytes,
                Err(error) => {
                    self.outcomes.push((rewrite.request.segment.key, Err(error)));
                    self.current = None;
                }
            }
            if let Some(rewrite) = self.current.take_if(|rewrite| rewrite.is_finished()) {
                self.written.push(rewrite);
                if files.options.file_per_segment {
                    file.sync_file()?;
                    self.file = None;
                }
            }
        }
        Ok(Progress { cost_bytes, is_finished: false })
    }
}
