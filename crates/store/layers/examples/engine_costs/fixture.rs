//! A store in a temporary directory.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use pagefork_layers::{
    Job, PageRead, RetentionRules, Rewrite, RewriteRequest, Store, StoreOptions,
    tenant_model::{ModelCommit, Position, ROOT_TIMELINE_ID, TenantModel},
};
use pagefork_platform::Environment;
use pagefork_protocol::{retention::RetentionSnapshot, storage::SegmentRecord};
use pagefork_simulated_platform::SeededRandom;
use pagefork_types::{PageNumber, SegmentIndex, TenantId, TenantLayout};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};

const LAYOUT: TenantLayout = TenantLayout { page_size: 4096, pages_per_segment: 65_536 };
const COLD_READ_COUNT: u32 = 300;
const WARM_READ_COUNT: u32 = 20_000;

/// Returns a tenant of one segment, whose pages compress to about half.
pub fn create_tenant(number: u64, page_count: PageNumber) -> TenantModel {
    let mut random = SeededRandom::seed_from_u64(number);
    let generate_page = |page_number| {
        let mut page = vec![0; LAYOUT.page_size as usize];
        page.chunks_mut(128).for_each(|row| random.fill(&mut row[..66]));
        (page_number, page.into())
    };
    let pages = (0..page_count).map(generate_page).collect();
    let mut model = TenantModel::new(TenantId(number), LAYOUT);
    model.apply_commit(ROOT_TIMELINE_ID, ModelCommit { pages, ..ModelCommit::default() });
    model
}

/// Returns the seconds that `work` takes.
pub fn measure_time(work: impl FnOnce()) -> f64 {
    let start_time = Instant::now();
    work();
    start_time.elapsed().as_secs_f64()
}

pub fn run_job<J: Job>(mut job: J) -> J {
    while !job.run_step().unwrap().is_finished {}
    job
}

pub struct Fixture {
    pub store: Arc<Store>,
    options: StoreOptions,
    directory: tempfile::TempDir,
}

fn open_store(directory: &tempfile::TempDir, options: &StoreOptions) -> Arc<Store> {
    Store::open(Environment::from_os(), directory.path().into(), options.clone(), false)
        .unwrap()
        .into()
}

impl Fixture {
    pub fn new(options: StoreOptions) -> Self {
        let directory = tempfile::tempdir().unwrap();
        Self { store: open_store(&directory, &options), options, directory }
    }

    pub fn reopen_store(&mut self) {
        self.store = open_store(&self.directory, &self.options);
    }

    pub fn ingest_record(&self, record: &SegmentRecord) {
        let segment = self.store.get_or_create_segment(record.segment, record.layout).unwrap();
        segment.ingest_record(record).unwrap();
    }

    pub fn ingest_records(&self, model: &TenantModel) {
        model.records.values().flatten().for_each(|record| self.ingest_record(record));
    }

    pub fn create_rules(&self, snapshot: RetentionSnapshot) -> Arc<RetentionRules> {
        self.store.create_retention_rules(snapshot).unwrap().into()
    }

    pub fn run_rewrite<'a>(
        &self,
        tenants: impl Iterator<Item = (&'a TenantModel, Option<Arc<RetentionRules>>)>,
        merge_from: Option<usize>,
    ) {
        let requests = tenants.map(|(model, rules)| {
            let segment = self.store.get_segment(model.get_segment_key(SegmentIndex(0))).unwrap();
            RewriteRequest {
                merged_layers: None,
                segment: segment.try_lock().unwrap(),
                merge_from,
                rules,
                is_collecting: true,
                image_budget_bytes: u64::MAX,
            }
        });
        let rewrite = run_job(Rewrite::new(self.store.clone(), requests.collect(), Arc::default()));
        rewrite.into_outcomes().into_iter().for_each(|(_, outcome)| outcome.unwrap());
        self.store.release_resources();
    }

    /// Rewrites the tenants under their current snapshots.
    pub fn rewrite_segments(&self, models: &[&TenantModel], merge_from: Option<usize>) {
        let add_rules =
            |&model| (model, Some(self.create_rules(TenantModel::create_snapshot(model))));
        self.run_rewrite(models.iter().map(add_rules), merge_from);
    }

    /// Returns the elapsed time of the read alone.
    pub fn read_page(
        &self,
        model: &TenantModel,
        position: Position,
        page_number: PageNumber,
    ) -> Duration {
        let request = model.create_read(position, vec![page_number]).unwrap();
        let start_time = Instant::now();
        let segment = self.store.get_segment(request.segment).unwrap();
        let response = PageRead::new(&segment, &request).unwrap().finish_read().unwrap();
        let duration = start_time.elapsed();
        assert!(model.is_exact(&request, &response), "wrong page for {request:?}");
        duration
    }

    /// Describes random reads with a warm cache, and with an empty one, which loads root blocks too.
    pub fn measure_reads(&self, model: &TenantModel, reads: &[(Position, PageNumber)]) -> String {
        let read_pages = |count, is_cold| {
            let mut random = SeededRandom::seed_from_u64(3);
            let read_page = |_| {
                if is_cold {
                    self.store.drop_cache();
                }
                let &(position, page_number) = reads.choose(&mut random).unwrap();
                self.read_page(model, position, page_number)
            };
            (0..count).map(read_page).sum::<Duration>() / count
        };
        let start_count = self.store.get_statistics().disk_read_count;
        let cold_time = read_pages(COLD_READ_COUNT, true);
        let read_count = self.store.get_statistics().disk_read_count - start_count;
        read_pages(WARM_READ_COUNT, false);
        format!(
            "warm {:?}, cold {cold_time:?} with {:.2} disk reads",
            read_pages(WARM_READ_COUNT, false),
            read_count as f64 / f64::from(COLD_READ_COUNT)
        )
    }
}
