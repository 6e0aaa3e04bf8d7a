use pagefork_scheduler::Isolation;

/// Sizes and limits of a [`crate::Store`]. None of them affects the result of a read.
#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// Shared by cached blocks, lineage and collected sets.
    pub cache_bytes: u64,
    pub isolation: Isolation,
    pub max_open_files: usize,
    /// The unit of sequential disk transfer, and the approximate cost of one step of a job.
    pub step_bytes: usize,
    /// An index block ends at the first page boundary after this many entries.
    pub index_block_entries: usize,
    /// An index block ends within a page at this many entries.
    pub max_index_block_entries: usize,
    /// A layer with more discards is cached in blocks of this many.
    pub max_block_discards: usize,
    /// The deltas in one run of a layer file, and between two images that reads leave in memory.
    pub max_run_deltas: usize,
    /// The runs, and so the data blocks, that a read of one page needs from layer files, as far as
    /// [`crate::RewriteRequest::image_budget_bytes`] allows.
    pub max_chain_runs: u8,
    /// A version that only deltas of deleted timelines need is dropped if that turns at most this many into images.
    pub max_folded_images: usize,
    /// A scan or merge holds about this many runs of a page from each file layer, which bounds its memory when
    /// millions of forks have written the page. A write on a deleted timeline masks only the versions in
    /// its own batch, so such a page can keep a few versions that no retained position sees.
    pub max_batch_runs: usize,
    /// A layer stores, and a segment keeps in memory, the links of this many of its newest timelines and
    /// of their ancestors. The retention snapshot or the log supplies the others.
    pub max_leaf_links: usize,
    /// A segment's oldest layers stay unmerged if they share almost no pages, and have this average size.
    pub min_disjoint_layer_bytes: u64,
    /// The most layers of one segment that stay unmerged in that way. The first read of a page loads their roots.
    pub max_disjoint_layers: usize,
    /// The manifest's log is replaced by a snapshot when it exceeds both this size and the snapshot's.
    pub min_manifest_log_bytes: u64,
    /// Gives each segment of a rewrite its own file, which leaves no dead space to relocate. Off
    /// because it costs one fsync per segment; see journal/decisions/shared-layer-files.md.
    pub file_per_segment: bool,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            cache_bytes: 256 << 20,
            isolation: Isolation::Enabled,
            max_open_files: 256,
            step_bytes: 512 << 10,
            index_block_entries: 128,
            max_index_block_entries: 4096,
            max_block_discards: 4096,
            max_run_deltas: 64,
            max_chain_runs: 4,
            max_folded_images: 1,
            max_batch_runs: 16_384,
            max_leaf_links: 1024,
            min_disjoint_layer_bytes: 6 << 20,
            max_disjoint_layers: 48,
            min_manifest_log_bytes: 1 << 20,
            file_per_segment: false,
        }
    }
}
