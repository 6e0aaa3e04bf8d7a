//! Writes one layer in the format of [`crate::layer_format`], from versions in key order.

use std::sync::{Arc, OnceLock};

use pagefork_protocol::retention::TimelineLink;
use pagefork_types::{Lsn, PageNumber, TenantId, codec};
use roaring::RoaringBitmap;

use crate::{
    StoreOptions,
    block_cache::create_run_key,
    data_file::{DataFiles, FileWriter},
    discard::Discard,
    file_layer::{FileLayer, LayerSummary},
    layer_format::{IndexBlock, IndexEntry, StoredRoot, VersionHeader},
    run_cache::QueueKind,
    version::{Version, VersionKey},
};

struct OpenRun {
    key: VersionKey,
    last_lsn: Lsn,
    first_version_bytes: usize,
    version_count: usize,
    chain_runs: u8,
}

pub(crate) struct LayerWriter {
    options: StoreOptions,
    page_size: usize,
    /// If set, runs with a version from this LSN on also enter the cache, as the tenant's.
    pub cache_target: Option<(Arc<DataFiles>, TenantId, Lsn)>,
    run: Option<OpenRun>,
    run_bytes: Vec<u8>,
    /// The entries of the current page's finished runs.
    page_entries: Vec<IndexEntry>,
    /// The entries of earlier pages that are not yet in an index block.
    block_entries: Vec<IndexEntry>,
    /// Index blocks are written in groups, so that a scan of the index is sequential.
    pending_blocks: Vec<(VersionKey, PageNumber, Vec<u8>)>,
    pending_bytes: usize,
    index_blocks: Vec<IndexBlock>,
    pages: RoaringBitmap,
    min_lsn: Lsn,
    version_count: u64,
}

impl LayerWriter {
    /// Begins an object in `file`, which must receive nothing else until [`Self::finish_layer`].
    pub fn new(file: &mut FileWriter, options: &StoreOptions, page_size: u32) -> Self {
        file.begin_object();
        Self {
            options: options.clone(),
            page_size: page_size as usize,
            cache_target: None,
            run: None,
            run_bytes: Vec::new(),
            page_entries: Vec::new(),
            block_entries: Vec::new(),
            pending_blocks: Vec::new(),
            pending_bytes: 0,
            index_blocks: Vec::new(),
            pages: RoaringBitmap::new(),
            min_lsn: Lsn::MAX,
            version_count: 0,
        }
    }

    pub fn get_page_entries(&self) -> &[IndexEntry] {
        &self.page_entries
    }

    pub fn has_open_run(&self) -> bool {
        self.run.is_some()
    }

    /// Adds `version` to the open run if it is a delta and fits. Returns whether it did.
    pub fn extend_run(&mut self, version: &Version) -> bool {
        let has_space = self.run.as_ref().is_some_and(|run| {
            run.version_count <= self.options.max_run_deltas
                && self.run_bytes.len() - run.first_version_bytes < self.page_size
        });
        if !has_space || version.is_image() {
            return false;
        }
        self.encode_version(version);
        true
    }

    pub fn begin_run(&mut self, key: VersionKey, version: &Version, chain_runs: u8) {
        assert!(self.run.is_none(), "the run before {key:?} must be finished");
        let last_lsn = key.lsn;
        self.run =
            Some(OpenRun { key, last_lsn, first_version_bytes: 0, version_count: 0, chain_runs });
        self.min_lsn = self.min_lsn.min(key.lsn);
        self.encode_version(version);
    }

    fn encode_version(&mut self, version: &Version) {
        let run = self.run.as_mut().expect("a run is open");
        let header = VersionHeader {
            lsn_offset: version.lsn.0 - run.key.lsn.0,
            checksum: version.checksum.to_le_bytes(),
            encoding: version.encoding as u8,
            payload_length: version.payload.len() as u32,
        };
        codec::encode_into(&header, &mut self.run_bytes);
        self.run_bytes.extend_from_slice(&version.payload);
        if run.version_count == 0 {
            run.first_version_bytes = self.run_bytes.len();
        }
        run.version_count += 1;
        run.last_lsn = version.lsn;
        self.version_count += 1;
    }

    pub fn finish_run(&mut self, file: &mut FileWriter) {
        let Some(run) = self.run.take() else { return };
        let entry = self.page_entries.push_mut(IndexEntry {
            key: run.key,
            block: file.append_block(&self.run_bytes),
            lsn_span: run.last_lsn.0 - run.key.lsn.0,
            trailing_bytes: (self.run_bytes.len() - run.first_version_bytes) as u32,
            chain_runs: run.chain_runs,
        });
        if let Some((files, tenant_id, min_lsn)) = &self.cache_target
            && run.last_lsn >= *min_lsn
        {
            let key = create_run_key(*tenant_id, entry);
            files.cache.runs.add_block(&key, &self.run_bytes, QueueKind::Written, true);
        }
        self.run_bytes.clear();
    }

    pub fn finish_page(&mut self, file: &mut FileWriter) {
        self.finish_run(file);
        let Some(first_entry) = self.page_entries.first() else { return };
        self.pages.insert(first_entry.key.page_number);
        // A page with many runs gets its own blocks, so that its neighbours' lookups stay small.
        if self.page_entries.len() >= self.options.index_block_entries {
            self.finish_index_blocks(file);
        }
        self.block_entries.append(&mut self.page_entries);
        if self.block_entries.len() >= self.options.index_block_entries {
            self.finish_index_blocks(file);
        }
    }

    fn finish_index_blocks(&mut self, file: &mut FileWriter) {
        for entries in self.block_entries.chunks(self.options.max_index_block_entries) {
            let block = codec::encode(entries);
            self.pending_bytes += block.len();
            let last_page_number = entries[entries.len() - 1].key.page_number;
            self.pending_blocks.push((entries[0].key, last_page_number, block));
        }
        self.block_entries.clear();
        if self.pending_bytes >= self.options.step_bytes {
            self.write_index_blocks(file);
        }
    }

    fn write_index_blocks(&mut self, file: &mut FileWriter) {
        for (first_key, last_page_number, block) in self.pending_blocks.drain(..) {
            let handle = file.append_block(&block);
            let chained_pages = OnceLock::new();
            self.index_blocks.push(IndexBlock {
                first_key,
                last_page_number,
                handle,
                chained_pages,
            });
        }
        self.pending_bytes = 0;
    }

    /// Returns `None`, having written nothing, if the layer is empty.
    pub fn finish_layer(
        &mut self,
        file: &mut FileWriter,
        mut discards: Vec<Discard>,
        links: &[TimelineLink],
    ) -> Option<FileLayer> {
        if self.version_count == 0 && discards.is_empty() {
            return None;
        }
        self.finish_page(file);
        let lineage = file.append_block(&codec::encode(links));
        self.finish_index_blocks(file);
        self.write_index_blocks(file);
        self.pages.optimize();
        discards.sort_unstable();
        let summary = LayerSummary {
            min_lsn: discards.iter().map(|discard| discard.lsn).fold(self.min_lsn, Lsn::min),
            version_count: self.version_count,
            discard_count: discards.len() as u64,
            stage_commit: None,
        };
        let (pages, index_blocks) =
            (std::mem::take(&mut self.pages), std::mem::take(&mut self.index_blocks));
        let root = StoredRoot { pages, index_blocks, discards, lineage };
        let root = file.append_block(&codec::encode(&root));
        Some(FileLayer { object: file.finish_object(root), summary })
    }
}
