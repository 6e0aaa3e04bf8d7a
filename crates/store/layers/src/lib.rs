//! The storage engine of one node. It is synchronous, and uses neither the network nor a clock.
//!
//! A [`Store`] holds segments. A [`Segment`] is a stack of layers with ascending LSN ranges: layer
//! files below, in-memory layers on top. A [`Rewrite`] flushes, compacts and collects a batch of
//! segments in bounded steps, which the caller paces. A [`DetachedMerge`] prepares a long
//! merge for it, while other rewrites of the segment continue.
//!
//! Invariants:
//! - A read sees one immutable stack together with the set of positions that collections have made
//!   unreadable, so it is exact or fails.
//! - A durable LSN advances only after the data file and then the manifest are synced.
//! - A data file, or a range of one, is freed only when neither the manifest nor a reader refers to it, and it
//!   is not quarantined.

mod block_cache;
mod block_reader;
mod change_scan;
mod collected_set;
mod collected_set_cache;
mod data_file;
mod dead_space;
mod delta_bases;
mod detached_merge;
mod discard;
mod disjoint_layers;
#[cfg(test)]
mod fault;
mod file_layer;
mod garbage;
mod image_budget;
mod layer_discards;
mod layer_format;
mod layer_writer;
mod legacy_formats;
mod lineage;
mod location;
mod lookup;
mod manifest;
mod manifest_log;
mod memory;
mod memory_layer;
mod merge;
mod options;
mod position;
mod read;
mod retention_rules;
mod rewrite;
mod run_cache;
mod scan;
mod scan_dependencies;
mod search;
mod segment;
mod segment_rewrite;
mod store;
mod stored_set;
#[cfg(any(test, feature = "tenant-model"))]
pub mod tenant_model;
#[cfg(test)]
mod tests;
mod transfer;
mod version;
mod version_scan;

pub use block_reader::ReadError;
pub use change_scan::ChangeScan;
pub use data_file::{FileRange, convert_read_error};
pub use dead_space::SparseFile;
pub use detached_merge::{DetachedMerge, MergedLayers};
pub use garbage::{GarbageEstimate, GarbageScan};
pub use location::FileId;
pub use manifest::SegmentManifest;
pub use memory::MemoryCharge;
pub use options::StoreOptions;
pub use read::PageRead;
pub use retention_rules::RetentionRules;
pub use rewrite::{Rewrite, RewriteOutcome};
pub use scan::Scrub;
pub use scan_dependencies::ScanDependencies;
pub use segment::{IngestOutcome, Segment, SegmentGuard, SegmentSummary};
pub use segment_rewrite::RewriteRequest;
pub use store::{Store, StoreStatistics};
pub use transfer::{SegmentExport, SegmentImport};
pub use version_scan::VersionScan;

/// Long work that is divided into steps of about [`StoreOptions::step_bytes`].
pub trait Job: Send + 'static {
    /// Blocks on the disk. A job that failed or finished must not be run again.
    fn run_step(&mut self) -> pagefork_types::Result<Progress>;
}

/// The result of one step of a [`Job`].
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// The cost of the step, in bytes of disk transfer or their equivalent in computation.
    pub cost_bytes: u64,
    pub is_finished: bool,
}

/// Evaluates to whether the running test has enabled the named `Fault`; always `false` outside tests.
macro_rules! has_fault {
    ($name:ident) => {{
        #[cfg(test)]
        let is_enabled = $crate::fault::is_enabled($crate::fault::Fault::$name);
        #[cfg(not(test))]
        let is_enabled = false;
        is_enabled
    }};
}
pub(crate) use has_fault;
