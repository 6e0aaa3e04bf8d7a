//! Finds the versions that reconstruct a page.
//!
//! Invariant: no LSN in a layer precedes one in an earlier layer of its stack. Where two layers share
//! an LSN, the later one holds only staged images at that LSN.

use std::sync::Arc;

use pagefork_protocol::storage::ForkPointPage;
use pagefork_types::{Lsn, PageNumber, Result};

use crate::{
    block_reader::{BlockReader, ReadResult},
    data_file::DataFiles,
    discard::find_discard,
    file_layer::FileLayer,
    lineage::Ancestry,
    location::Location,
    memory_layer::MemoryLayer,
    version::Version,
};

/// A read of a run that continues a chain also fetches this many bytes before it, where the runs of
/// the nearest ancestors are.
const CHAIN_READ_BEHIND_BYTES: u64 = 8192;

#[derive(Clone)]
pub(crate) enum Layer {
    Memory(Arc<MemoryLayer>),
    File(FileLayer),
}

impl Layer {
    pub fn as_file(&self) -> Option<&FileLayer> {
        match self {
            Self::Memory(_) => None,
            Self::File(layer) => Some(layer),
        }
    }

    pub fn as_memory(&self) -> Option<&MemoryLayer> {
        match self {
            Self::Memory(layer) => Some(layer),
            Self::File(_) => None,
        }
    }

    pub fn get_location(&self) -> Option<Location> {
        self.as_file().map(|layer| layer.object.location)
    }

    pub fn get_size_bytes(&self) -> u64 {
        match self {
            Self::Memory(layer) => layer.get_size_bytes(),
            Self::File(layer) => layer.object.location.length,
        }
    }
}

/// The versions of one page from a position back to an image or to zeros.
pub(crate) struct Chain {
    pub page_number: PageNumber,
    /// Newest first. Only the last can be an image.
    pub versions: Vec<Version>,
    /// The next version is at or before this LSN.
    max_lsn: Lsn,
    /// The image of a version, at which the search can stop.
    known_image: Option<Version>,
    is_complete: bool,
    /// Whether a cache miss has interrupted the search of the current layer's discards. One of them can
    /// still remove the versions of a complete chain.
    has_pending_discards: bool,
    /// The layers, from the newest, whose search has ended, and `max_lsn` after the last of them.
    searched_layer_count: usize,
    layer_start_lsn: Lsn,
    /// Every change after this LSN is in a searched layer.
    searched_after_lsn: Lsn,
    /// Until the search has passed the fork point.
    pub fork_point: Option<ForkPoint>,
    /// Whether `versions` are deltas against the page at the fork point.
    pub is_relative: bool,
}

/// The fork point of a read's timeline. It must be retained, or else a discard after it may be gone.
#[derive(Clone, Copy)]
pub(crate) struct ForkPoint {
    pub lsn: Lsn,
    pub page: ForkPointPage,
    pub max_delta_bytes: usize,
}

impl Chain {
    pub fn new(page_number: PageNumber, lsn: Lsn, known_image: Option<Version>) -> Self {
        Self {
            page_number,
            versions: Vec::new(),
            max_lsn: lsn,
            known_image,
            is_complete: false,
            has_pending_discards: false,
            searched_layer_count: 0,
            layer_start_lsn: lsn,
            searched_after_lsn: Lsn::MAX,
            fork_point: None,
            is_relative: false,
        }
    }

    /// Continues the search in `layers`, which are ordered oldest first. After a cache miss, a
    /// call with the same `layers` resumes it.
    pub fn search_layers(
        &mut self,
        files: &DataFiles,
        reader: &mut BlockReader,
        layers: &[Layer],
        ancestry: &Ancestry,
    ) -> ReadResult<()> {
        for layer in layers.iter().rev().skip(self.searched_layer_count) {
            self.pass_fork_point();
            match layer {
                _ if self.is_complete && !self.has_pending_discards => break,
                Layer::Memory(layer) => self.search_memory_layer(layer, ancestry),
                // Not `max_lsn`: a resumed search may have passed the layer's first LSN, and must still
                // apply the layer's discards.
                Layer::File(layer) if layer.summary.min_lsn > self.layer_start_lsn => {}
                Layer::File(layer) => self.search_file_layer(files, reader, layer, ancestry)?,
            }
            self.searched_layer_count += 1;
        }
        Ok(())
    }

    /// Once the timeline's own changes are found, ends the search if the reader has the page that they
    /// apply to, and else skips to that page's last change.
    fn pass_fork_point(&mut self) {
        let is_passed = |point: &mut ForkPoint| self.searched_after_lsn <= point.lsn;
        let Some(point) = self.fork_point.take_if(is_passed).filter(|_| !self.is_complete) else {
            return;
        };
        let own_count = self.versions.partition_point(|version| version.lsn > point.lsn);
        let delta_bytes: usize = self.versions[..own_count].iter().map(|it| it.payload.len()).sum();
        if point.page.is_cached && own_count > 0 && delta_bytes <= point.max_delta_bytes {
            self.versions.truncate(own_count);
            (self.is_complete, self.is_relative) = (true, true);
        }
        self.max_lsn = self.max_lsn.min(point.page.last_change_lsn);
        self.layer_start_lsn = self.layer_start_lsn.min(self.max_lsn);
    }

    pub fn search_memory_layer(&mut self, layer: &MemoryLayer, ancestry: &Ancestry) {
        if layer.min_lsn > self.layer_start_lsn {
            return;
        }
        while !self.is_complete
            && let Some(versions) =
                layer.list_visible_versions(ancestry, self.page_number, self.max_lsn)
        {
            self.add_versions(versions.cloned());
        }
        let (min_lsn, max_lsn) = self.get_discard_bounds();
        self.finish_layer(find_discard(
            &layer.discards,
            ancestry,
            self.page_number,
            min_lsn,
            max_lsn,
        ));
        self.searched_after_lsn = layer.min_lsn;
    }

    fn search_file_layer(
        &mut self,
        files: &DataFiles,
        reader: &mut BlockReader,
        layer: &FileLayer,
        ancestry: &Ancestry,
    ) -> ReadResult<()> {
        let root = layer.load_root(files, reader)?;
        let mut run = Vec::new();
        while !self.is_complete
            && let Some((step, entry)) = layer.find_visible_run(
                files,
                reader,
                &root,
                ancestry,
                self.page_number,
                self.max_lsn,
            )?
        {
            reader.read_behind_bytes =
                if entry.chain_runs > 1 { CHAIN_READ_BEHIND_BYTES } else { 0 };
            let result = layer.load_run(files, reader, &entry, step.max_lsn, &mut run);
            reader.read_behind_bytes = 0;
            result?;
            self.add_versions(run.drain(..).rev());
            self.continue_before(entry.key.lsn);
        }
        self.has_pending_discards = true;
        let bounds = self.get_discard_bounds();
        let discard_lsn =
            layer.find_discard(files, reader, &root, ancestry, self.page_number, bounds)?;
        self.finish_layer(discard_lsn);
        self.searched_after_lsn = layer.summary.min_lsn;
        Ok(())
    }

    fn add_versions(&mut self, versions: impl Iterator<Item = Version>) {
        for version in versions {
            let version =
                self.known_image.take_if(|image| image.lsn == version.lsn).unwrap_or(version);
            self.is_complete = version.is_image();
            self.continue_before(version.lsn);
            self.versions.push(version);
            if self.is_complete {
                break;
            }
        }
    }

    fn continue_before(&mut self, lsn: Lsn) {
        self.is_complete |= lsn == Lsn::ZERO;
        self.max_lsn = Lsn(lsn.0.saturating_sub(1));
    }

    /// Returns the lowest and highest LSN at which a discard of the current layer affects the chain.
    fn get_discard_bounds(&self) -> (Lsn, Lsn) {
        (if self.is_complete { self.max_lsn } else { Lsn::ZERO }, self.layer_start_lsn)
    }

    /// Ends the chain at the layer's newest visible discard, if it has one.
    fn finish_layer(&mut self, discard_lsn: Option<Lsn>) {
        (self.layer_start_lsn, self.has_pending_discards) = (self.max_lsn, false);
        if let Some(lsn) = discard_lsn {
            self.versions.retain(|version| version.lsn >= lsn);
            self.is_complete = true;
        }
    }

    /// Reconstructs the page in `page`. Calls `visit(index, page)` after applying `versions[index]`.
    pub fn reconstruct_page(
        &self,
        page: &mut [u8],
        mut visit: impl FnMut(usize, &[u8]),
    ) -> Result<()> {
        if !self.versions.last().is_some_and(Version::is_image) {
            page.fill(0);
        }
        for (index, version) in self.versions.iter().enumerate().rev() {
            version.apply_to(self.page_number, page)?;
            visit(index, page);
        }
        Ok(())
    }
}
