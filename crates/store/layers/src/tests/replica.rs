//! A store on a simulated disk, and the checks of its content against a tenant model.

use std::sync::Arc;

use pagefork_platform::{Environment, RandomSource};
use pagefork_protocol::{retention::RetentionSnapshot, storage::ReadPages};
use pagefork_simulated_platform::{SeededRandom, SimulatedDisk};
use pagefork_types::{ErrorCode, Lsn, PageBatch, Result, SegmentIndex, ensure, error};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};

use crate::{
    IngestOutcome, Job, PageRead, ReadError, RetentionRules, Rewrite, RewriteRequest, Store,
    StoreOptions,
    block_cache::CachedBlock,
    tenant_model::{Position, TenantModel},
};

struct SeededSource(Mutex<SeededRandom>);

impl RandomSource for SeededSource {
    fn generate_u64(&self) -> u64 {
        self.0.lock().random()
    }
}

pub fn run_job<J: Job>(mut job: J) -> Result<J> {
    while !job.run_step()?.is_finished {}
    Ok(job)
}

pub struct Replica {
    pub disk: SimulatedDisk,
    pub store: Arc<Store>,
    pub options: StoreOptions,
    /// Evicts blocks before each attempt of a read, and supplies only one missing range after it.
    pub evicts_during_reads: bool,
    random: Arc<SeededSource>,
}

fn open_store(
    disk: &SimulatedDisk,
    random: Arc<SeededSource>,
    options: StoreOptions,
    has_replicas: bool,
) -> Result<Arc<Store>> {
    let file_system = disk.get_file_system();
    let environment = Environment { file_system, random, ..Environment::from_os() };
    Store::open(environment, "/layers".into(), options, has_replicas).map(Arc::new)
}

impl Replica {
    pub fn new(seed: u64, options: StoreOptions) -> Self {
        let disk = SimulatedDisk::new(seed);
        let random = Arc::new(SeededSource(Mutex::new(SeededRandom::seed_from_u64(seed))));
        let store = open_store(&disk, random.clone(), options.clone(), false).unwrap();
        Self { disk, store, options, evicts_during_reads: false, random }
    }

    /// Opens the disk again. Unless `has_replicas`, any damage is an error.
    pub fn restart_store(&mut self, has_replicas: bool) -> Result<()> {
        self.disk.crash_process();
        self.store =
            open_store(&self.disk, self.random.clone(), self.options.clone(), has_replicas)?;
        Ok(())
    }

    /// Applies up to `max_count` of the segment's next records.
    pub fn ingest_records(&self, model: &TenantModel, index: SegmentIndex, max_count: usize) {
        let key = model.get_segment_key(index);
        let segment = self.store.get_or_create_segment(key, model.layout).unwrap();
        let records = &model.records[&index];
        let start = records.partition_point(|record| record.lsn <= segment.get_applied_lsn());
        for record in records[start..].iter().take(max_count) {
            assert_eq!(segment.ingest_record(record), Ok(IngestOutcome::Applied));
        }
    }

    pub fn catch_up(&self, model: &TenantModel) {
        model.records.keys().for_each(|&index| self.ingest_records(model, index, usize::MAX));
    }

    pub fn create_rules(&self, snapshot: RetentionSnapshot) -> Arc<RetentionRules> {
        Arc::new(self.store.create_retention_rules(snapshot).unwrap())
    }

    /// Returns a rewrite of every segment, which also empties every file with dead space.
    pub fn create_rewrite(
        &self,
        merge_from: Option<usize>,
        snapshot: Option<RetentionSnapshot>,
    ) -> Rewrite {
        let rules = snapshot.map(|snapshot| self.create_rules(snapshot));
        let requests = self.store.list_segments().into_iter().map(|segment| RewriteRequest {
            segment: segment.try_lock().unwrap(),
            merged_layers: None,
            merge_from,
            rules: rules.clone(),
            is_collecting: true,
            image_budget_bytes: u64::MAX,
        });
        Rewrite::new(
            self.store.clone(),
            requests.collect(),
            Arc::new(self.store.plan_relocation(0.0).iter().map(|file| file.file_id).collect()),
        )
    }

    fn run_rewrite(&self, model: &TenantModel, merge_from: Option<usize>) -> Result<()> {
        self.catch_up(model);
        let rewrite = run_job(self.create_rewrite(merge_from, Some(model.create_snapshot())));
        let outcomes = rewrite.map(Rewrite::into_outcomes);
        self.store.release_resources();
        outcomes?.into_iter().try_for_each(|(_, outcome)| outcome)
    }

    pub fn flush_all(&self, model: &TenantModel) -> Result<()> {
        self.run_rewrite(model, None)
    }

    /// Merges each segment into one layer, then empties the files that this left sparse.
    pub fn collect_all(&self, model: &TenantModel) -> Result<()> {
        self.run_rewrite(model, Some(0))?;
        self.run_rewrite(model, None)
    }

    /// Evicts each decoded block, and the whole run cache, with a probability of 1/4.
    fn evict_random_blocks(&self) {
        let (cache, salt) = (&self.store.files.cache, self.random.generate_u64());
        let is_evicted = |offset| SeededRandom::seed_from_u64(salt ^ offset).random_bool(0.25);
        cache.indexes.retain(|&(_, offset), _| !is_evicted(offset));
        if is_evicted(u64::MAX) {
            cache.runs.clear();
        }
    }

    /// Reads as a node does, with the model as its source of ancestry.
    pub fn read_pages(&self, model: &TenantModel, request: &ReadPages) -> Result<PageBatch> {
        let segment = self.store.get_segment(request.segment);
        let segment = segment.ok_or_else(|| error!(Unavailable, "the segment is missing"))?;
        let mut read = PageRead::new(&segment, request)?;
        loop {
            let result = if self.evicts_during_reads {
                self.evict_random_blocks();
                read.continue_read()
            } else {
                read.finish_read()
            };
            match result {
                Err(ReadError::CacheMiss) => {
                    let range = read.take_missing_ranges()[0];
                    read.add_content(range, self.store.files.read_range(range)?);
                }
                Err(ReadError::UnknownAncestor(id)) => {
                    let links = model.get_ancestry(id);
                    segment
                        .add_links(&links.ok_or_else(|| error!(PositionNotRetained, "no {id}"))?)?;
                }
                result => return Ok(result?),
            }
        }
    }

    /// Fails unless each read of `position` is exact, or fails for a permitted reason.
    pub fn check_position(&self, model: &TenantModel, position: Position) -> Result<()> {
        let requests = model.create_reads(position);
        let narrow_requests =
            Vec::from_iter(requests.iter().filter_map(|it| model.narrow_read(it)));
        for request in requests.into_iter().chain(narrow_requests) {
            let segment = self.store.get_segment(request.segment);
            let applied_lsn = segment.map_or(Lsn::ZERO, |segment| segment.get_applied_lsn());
            match self.read_pages(model, &request) {
                Ok(response) => {
                    ensure!(
                        model.is_exact(&request, &response),
                        Corrupt,
                        "wrong pages for {request:?}"
                    );
                }
                Err(error)
                    if error.code == ErrorCode::Unavailable && applied_lsn < request.wait_lsn => {}
                Err(error)
                    if error.code == ErrorCode::PositionNotRetained
                        && !model.is_retained(position) => {}
                Err(error) => return Err(error.add_context(format_args!("{request:?}"))),
            }
        }
        Ok(())
    }

    pub fn check_retained_positions(&self, model: &TenantModel) -> Result<()> {
        let positions = model.list_retained_positions();
        positions.into_iter().try_for_each(|position| self.check_position(model, position))
    }

    /// Returns the disk reads that one page needs, once its segment's root blocks are cached.
    pub fn count_cold_reads(
        &self,
        model: &TenantModel,
        position: Position,
        page_number: u32,
    ) -> u64 {
        let request = model.create_read(position, vec![page_number]).unwrap();
        self.read_pages(model, &request).unwrap();
        let cache = &self.store.files.cache;
        cache.runs.clear();
        cache.indexes.retain(|_, block| matches!(block, CachedBlock::Root(_)));
        let start_count = self.store.get_statistics().disk_read_count;
        assert!(model.is_exact(&request, &self.read_pages(model, &request).unwrap()));
        self.store.get_statistics().disk_read_count - start_count
    }
}
