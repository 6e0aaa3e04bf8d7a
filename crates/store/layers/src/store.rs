//! All segments of one node.

use std::{
    path::PathBuf,
    sync::{Arc, atomic::Ordering},
};

use pagefork_platform::{Environment, File};
use pagefork_protocol::{retention::RetentionSnapshot, storage::SegmentStatus};
use pagefork_types::{Error, ErrorCode, Lsn, Result, SegmentKey, TenantLayout};
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::{
    FileId, MemoryCharge, RetentionRules, Segment, SegmentGuard, StoreOptions,
    data_file::DataFiles,
    manifest::{Manifest, ManifestChange},
    segment::SegmentState,
};

/// The cache keeps at least this fraction of `cache_bytes`, however large the metadata grows.
const MIN_CACHE_DIVISOR: u64 = 4;

/// Counters are totals since the store was opened.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StoreStatistics {
    /// Disk reads on behalf of page reads.
    pub disk_read_count: u64,
    /// Bytes read from data files for any purpose.
    pub disk_read_bytes: u64,
    /// Bytes written to data files and to the manifest's log.
    pub written_bytes: u64,
    pub segment_count: u64,
    pub layer_count: u64,
    pub version_count: u64,
    pub discard_count: u64,
    pub file_count: u64,
    /// The total length of the data files.
    pub disk_bytes: u64,
    /// The part of `disk_bytes` that segments refer to.
    pub live_bytes: u64,
    pub cache_bytes: u64,
    /// In-memory layers and staged chunks.
    pub unflushed_bytes: u64,
    /// Lineage, collected sets and retention rules in memory.
    pub metadata_bytes: u64,
}

pub struct Store {
    pub(crate) files: Arc<DataFiles>,
    /// Held across disk writes, so only blocking methods take it.
    pub(crate) manifest: Mutex<Manifest>,
    /// Shared with `manifest`.
    unsynced_keys: Arc<Mutex<FxHashSet<SegmentKey>>>,
    segments: RwLock<FxHashMap<SegmentKey, Arc<Segment>>>,
    startup_errors: Vec<(SegmentKey, Error)>,
}

impl Store {
    /// Recovers the durable state without reading a data file. Blocks.
    ///
    /// A segment whose data file is missing is dropped, and so is whatever follows damage in the
    /// manifest. Their files are quarantined. Unless `has_replicas`, the data cannot be replaced, so
    /// either case is an error instead. A segment with an unreadable data file is kept, because the error
    /// may be transient; see [`Self::list_startup_errors`].
    pub fn open(
        environment: Environment,
        directory: PathBuf,
        options: StoreOptions,
        has_replicas: bool,
    ) -> Result<Self> {
        environment.file_system.create_directory(&directory)?;
        let file_names = environment.file_system.list_directory(&directory)?;
        let files = Arc::new(DataFiles::new(environment, directory, options));
        let mut file_errors = FxHashMap::default();
        for file_id in file_names.iter().filter_map(|name| FileId::parse_file_name(name)) {
            match files.register_file(file_id) {
                Err(error) if error.code == ErrorCode::Corrupt => {
                    drop(file_errors.insert(file_id, error))
                }
                result => result?,
            }
        }
        let mut manifest = Manifest::new(files.clone());
        let mut orphaned_files = Vec::new();
        let stored_log = match manifest.load_files() {
            Err(error) if error.code == ErrorCode::Corrupt && has_replicas => {
                tracing::error!(%error, "the manifest is damaged; other replicas will restore its segments");
                orphaned_files.extend(files.files.lock().keys());
                None
            }
            result => result.map_err(|error| error.add_context("cannot load the manifest"))?,
        };
        manifest.apply_purge_markers(&file_names);

        let mut startup_errors = Vec::new();
        let (mut segments, mut removals) = (FxHashMap::default(), Vec::new());
        for (&key, segment) in &manifest.segments {
            for location in segment.list_locations() {
                if let Some(error) = file_errors.get(&location.file_id) {
                    let end_offset = location.offset.saturating_add(location.length);
                    files.files.lock()[&location.file_id]
                        .length
                        .fetch_max(end_offset, Ordering::Relaxed);
                    startup_errors.push((key, error.clone()));
                }
            }
            match segment.open_state(&files) {
                Ok(state) => {
                    let segment = Segment::new(files.clone(), key, segment.layout, state);
                    segments.insert(key, Arc::new(segment));
                }
                Err(error) if has_replicas => {
                    tracing::error!(%error, %key, "dropping a segment, which another replica will restore");
                    removals.push(ManifestChange::Remove(key));
                    orphaned_files
                        .extend(segment.list_locations().map(|location| location.file_id));
                }
                Err(error) => return Err(error.add_context(format_args!("segment {key}"))),
            }
        }
        manifest.apply_changes(removals);
        manifest.quarantine_files(orphaned_files)?;
        // The files were read through the page cache, which also holds what was never synced.
        let unsynced_keys = manifest.unsynced_keys.clone();
        unsynced_keys.lock().extend(segments.keys());
        if let Err(error) = manifest.prepare_log() {
            tracing::warn!(%error, "cannot write the manifest; it will be retried");
            if stored_log.is_some_and(|log| log.sync_in_place(&files).is_ok()) {
                manifest.confirm_loaded_state();
            }
        }
        let (manifest, segments) = (Mutex::new(manifest), RwLock::new(segments));
        Ok(Self { files, manifest, unsynced_keys, segments, startup_errors })
    }

    /// Returns the segments with a data file that [`Self::open`] could not open, and the `Corrupt` errors.
    pub fn list_startup_errors(&self) -> &[(SegmentKey, Error)] {
        &self.startup_errors
    }

    /// Returns what other nodes may rely on. A segment that is being removed, or whose manifest entry
    /// this process has not synced, has no durable LSN. The store does not track `is_damaged`.
    pub fn get_status(&self, key: SegmentKey) -> SegmentStatus {
        let Some(segment) = self.get_segment(key) else { return SegmentStatus::default() };
        let summary = segment.get_summary();
        // A failed removal enters `unsynced_keys` before it ends, hence this order.
        let is_durable = !segment.is_being_removed() && !self.unsynced_keys.lock().contains(&key);
        SegmentStatus {
            applied_lsn: summary.applied_lsn,
            applied_checksum: summary.applied_checksum,
            durable_lsn: if is_durable { summary.durable_lsn } else { Lsn::ZERO },
            physical_bytes: summary.get_physical_bytes(),
            file_bytes: summary.file_bytes,
            is_damaged: false,
            is_fenced: segment.is_fenced(),
        }
    }

    /// Blocks.
    pub fn has_quarantined_files(&self) -> bool {
        !self.manifest.lock().quarantined_files.is_empty()
    }

    /// Lets [`Self::release_resources`] remove the quarantined files. Blocks.
    pub fn release_quarantined_files(&self) {
        self.manifest.lock().release_quarantined_files();
    }

    /// Reads the manifest as a restart would. Fails with `Corrupt`, and replaces it, if it is damaged. Blocks.
    pub fn scrub_manifest(&self) -> Result<()> {
        self.manifest.lock().scrub_files()
    }

    pub fn get_segment(&self, key: SegmentKey) -> Option<Arc<Segment>> {
        self.segments.read().get(&key).cloned()
    }

    /// A new segment is empty, with an applied LSN of zero.
    pub fn get_or_create_segment(
        &self,
        key: SegmentKey,
        layout: TenantLayout,
    ) -> Result<Arc<Segment>> {
        if let Some(segment) = self.get_segment(key) {
            return Ok(segment);
        }
        layout.validate()?;
        let create_segment = || {
            let state = SegmentState::new(&self.files, key.tenant_id);
            Arc::new(Segment::new(self.files.clone(), key, layout, state))
        };
        Ok(self.segments.write().entry(key).or_insert_with(create_segment).clone())
    }

    /// Returns `None` if the data file is not open.
    pub fn get_open_file(&self, file_id: FileId) -> Option<Arc<dyn File>> {
        self.files.handles.get(&file_id)
    }

    /// Blocks.
    pub fn open_file(&self, file_id: FileId) -> Result<Arc<dyn File>> {
        self.files.open_file(file_id)
    }

    /// Returns the segments in key order.
    pub fn list_segments(&self) -> Vec<Arc<Segment>> {
        let mut segments: Vec<_> = self.segments.read().values().cloned().collect();
        segments.sort_unstable_by_key(|segment| segment.key);
        segments
    }

    /// Durably removes segments. They stay locked, so that nothing rewrites them later. Blocks.
    pub fn remove_segments(&self, guards: Vec<SegmentGuard>) -> Result<()> {
        let changes = guards.iter().map(|guard| ManifestChange::Remove(guard.key)).collect();
        self.manifest.lock().commit_changes(changes)?;
        guards.into_iter().for_each(|guard| self.unregister_segment(guard));
        Ok(())
    }

    /// Like [`Self::remove_segments`], for segments of purged tenants, in key order. If the manifest is
    /// unwritable, it fails, but still removes each tenant for which it can write a marker. Blocks.
    pub fn purge_segments(&self, guards: Vec<SegmentGuard>) -> Result<()> {
        let mut keys: Vec<_> = guards.iter().map(|guard| guard.key).collect();
        let mut manifest = self.manifest.lock();
        let result =
            manifest.commit_changes(keys.iter().copied().map(ManifestChange::Remove).collect());
        if result.is_err() {
            let tenants = keys.chunk_by(|left, right| left.tenant_id == right.tenant_id);
            keys = tenants
                .filter(|keys| manifest.purge_with_marker(keys))
                .flatten()
                .copied()
                .collect();
        }
        drop(manifest);
        let removed_guards =
            guards.into_iter().filter(|guard| keys.binary_search(&guard.key).is_ok());
        removed_guards.for_each(|guard| self.unregister_segment(guard));
        result
    }

    fn unregister_segment(&self, guard: SegmentGuard) {
        self.segments.write().remove(&guard.key);
        guard.lock_permanently();
    }

    /// Removes the data files and cached collected sets that nothing refers to. Blocks.
    pub fn release_resources(&self) {
        self.manifest.lock().remove_unused_files();
        self.files.collected_sets.remove_replaced_sets();
    }

    /// Makes one sequential pass over the snapshot's timelines.
    pub fn create_retention_rules(&self, snapshot: RetentionSnapshot) -> Result<RetentionRules> {
        RetentionRules::new(&self.files.metadata_memory, snapshot)
    }

    /// Takes `bytes` from the capacity of the cache until the charge is dropped.
    pub fn charge_metadata(&self, bytes: usize) -> MemoryCharge {
        self.files.metadata_memory.create_charge(bytes)
    }

    /// Returns the largest `reclaimed_bytes` that [`Self::resize_cache`] can provide.
    pub fn get_reclaimable_cache_bytes(&self) -> u64 {
        self.get_max_reclaimable_cache_bytes()
            .saturating_sub(self.files.metadata_memory.get_bytes())
    }

    /// Like [`Self::get_reclaimable_cache_bytes`], for a store without metadata.
    pub fn get_max_reclaimable_cache_bytes(&self) -> u64 {
        let cache_bytes = self.files.options.cache_bytes;
        cache_bytes - cache_bytes / MIN_CACHE_DIVISOR
    }

    /// Fits the cache to the memory that the metadata and `reclaimed_bytes` leave.
    pub fn resize_cache(&self, reclaimed_bytes: u64) {
        let (cache_bytes, cache) = (self.files.options.cache_bytes, &self.files.cache);
        let capacity =
            cache_bytes.saturating_sub(self.files.metadata_memory.get_bytes() + reclaimed_bytes);
        cache.set_capacity(capacity.max(cache_bytes / MIN_CACHE_DIVISOR));
    }

    /// Makes reads visit every ancestor in turn, instead of skipping those that did not write the
    /// page. It gains nothing, and exists as the benchmarks' baseline; see journal/decisions/version-lookup.md.
    pub fn set_naive_ancestor_walk(&self, is_enabled: bool) {
        self.files.is_walk_naive.store(is_enabled, Ordering::Relaxed);
    }

    /// Lets each tenant evict a further small share of the cached indexes. Call it about once a second.
    pub fn renew_cache_allowances(&self) {
        self.files.cache.reset_eviction_budgets();
    }

    pub fn drop_cache(&self) {
        self.files.cache.indexes.clear();
        self.files.cache.runs.clear();
    }

    /// Returns the bytes of all in-memory layers and staged chunks.
    pub fn get_unflushed_bytes(&self) -> u64 {
        self.files.unflushed_memory.total.get_bytes()
    }

    /// Returns the space that the data files occupy.
    pub fn get_disk_bytes(&self) -> u64 {
        self.files.files.lock().values().map(|file| file.get_allocated_bytes()).sum()
    }

    /// Visits every segment.
    pub fn get_statistics(&self) -> StoreStatistics {
        let counters = &self.files.counters;
        let mut statistics = StoreStatistics {
            disk_read_count: counters.foreground_read_count.load(Ordering::Relaxed),
            disk_read_bytes: counters.read_bytes.load(Ordering::Relaxed),
            written_bytes: counters.written_bytes.load(Ordering::Relaxed),
            cache_bytes: self.files.cache.get_size_bytes(),
            unflushed_bytes: self.get_unflushed_bytes(),
            metadata_bytes: self.files.metadata_memory.get_bytes(),
            ..StoreStatistics::default()
        };
        for segment in self.list_segments() {
            let summary = segment.get_summary();
            statistics.segment_count += 1;
            statistics.layer_count += segment.list_layer_sizes().len() as u64;
            statistics.version_count += summary.version_count;
            statistics.discard_count += summary.discard_count;
            statistics.live_bytes += summary.file_bytes;
        }
        for file in self.files.files.lock().values() {
            let length = file.length.load(Ordering::Relaxed);
            statistics.file_count += u64::from(length > 0);
            statistics.disk_bytes += length;
        }
        statistics
    }
}
