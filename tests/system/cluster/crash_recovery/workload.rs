//! Writers that insert rows and fork branches, and record what the cluster acknowledged.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use pagefork_sdk::{
    ApiClient, ApiError, CreateBranchRequest, CreateTenantRequest, Statement, Value,
};
use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tokio::task::JoinHandle;

/// More than the cluster has partitions, so that every partition takes writes.
const WRITER_COUNT: u64 = 4;
const OPERATIONS_PER_FORK: i64 = 16;
/// Every writer forks at least once within this many consecutive successes.
const PROGRESS_OPERATION_COUNT: u64 = 2 * OPERATIONS_PER_FORK as u64;
/// Bounds the data that a run writes.
const OPERATION_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Default)]
struct BranchModel {
    name: String,
    acknowledged_row_ids: BTreeSet<i64>,
    /// Inserts whose outcome is unknown. Every other insert that failed must be absent.
    uncertain_row_ids: BTreeSet<i64>,
}

pub struct TenantModel {
    name: String,
    branches: Vec<BranchModel>,
    pub errors: Vec<ApiError>,
}

#[derive(Default)]
struct WriterProgress {
    success_count: AtomicU64,
    is_stopped: AtomicBool,
}

pub struct Workload {
    writers: Vec<(Arc<WriterProgress>, JoinHandle<TenantModel>)>,
}

impl Workload {
    /// Starts one writer per new tenant.
    pub async fn start(client: &ApiClient) -> Self {
        let mut writers = Vec::new();
        for seed in 0..WRITER_COUNT {
            let name = format!("tenant-{seed}");
            client.create_tenant(&CreateTenantRequest::new(&name)).await.unwrap();
            let schema = "CREATE TABLE items (id INTEGER PRIMARY KEY, payload TEXT);
                          CREATE INDEX items_by_length ON items (length(payload))";
            client.execute_script(&name, "main", schema).await.unwrap();
            let main = BranchModel { name: "main".to_owned(), ..BranchModel::default() };
            let model = TenantModel { name, branches: vec![main], errors: Vec::new() };
            let progress = Arc::<WriterProgress>::default();
            let task = tokio::spawn(model.run_writer(client.clone(), seed, progress.clone()));
            writers.push((progress, task));
        }
        let workload = Self { writers };
        workload.wait_for_progress().await;
        workload
    }

    /// Waits until every writer has had more operations acknowledged.
    pub async fn wait_for_progress(&self) {
        let list_counts = || {
            self.writers.iter().map(|(progress, _)| progress.success_count.load(Ordering::Relaxed))
        };
        let targets: Vec<_> = list_counts().map(|count| count + PROGRESS_OPERATION_COUNT).collect();
        let has_progressed =
            async || list_counts().zip(&targets).all(|(count, &target)| count >= target);
        wait_until(has_progressed, TEST_TIMEOUT).await;
    }

    pub async fn stop(self) -> Vec<TenantModel> {
        let mut models = Vec::new();
        for (progress, task) in self.writers {
            progress.is_stopped.store(true, Ordering::Relaxed);
            models.push(task.await.unwrap());
        }
        models
    }
}

impl TenantModel {
    async fn run_writer(
        mut self,
        client: ApiClient,
        seed: u64,
        progress: Arc<WriterProgress>,
    ) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        for operation_id in (1..).take_while(|_| !progress.is_stopped.load(Ordering::Relaxed)) {
            let branch_index = random.random_range(0..self.branches.len());
            let result = if operation_id % OPERATIONS_PER_FORK == 0 {
                self.fork_branch(&client, branch_index, operation_id).await
            } else {
                self.insert_row(&client, branch_index, operation_id).await
            };
            progress.success_count.fetch_add(u64::from(result.is_ok()), Ordering::Relaxed);
            self.errors.extend(result.err());
            tokio::time::sleep(OPERATION_INTERVAL).await;
        }
        self
    }

    async fn fork_branch(
        &mut self,
        client: &ApiClient,
        parent_index: usize,
        id: i64,
    ) -> Result<(), ApiError> {
        let parent = &self.branches[parent_index];
        let child = BranchModel { name: format!("fork-{id}"), ..parent.clone() };
        let request = CreateBranchRequest {
            name: Some(child.name.clone()),
            parent: Some(parent.name.clone()),
            ..CreateBranchRequest::default()
        };
        client.create_branch(&self.name, &request).await?;
        self.branches.push(child);
        Ok(())
    }

    async fn insert_row(
        &mut self,
        client: &ApiClient,
        branch_index: usize,
        id: i64,
    ) -> Result<(), ApiError> {
        let insert = Statement::new("INSERT INTO items VALUES (?, ?)", self.create_row(id));
        let branch = &mut self.branches[branch_index];
        let result = client.execute_sql(&self.name, &branch.name, insert).await;
        match &result {
            Ok(_) => drop(branch.acknowledged_row_ids.insert(id)),
            Err(error) => branch.uncertain_row_ids.extend(error.may_be_applied().then_some(id)),
        }
        result.map(drop)
    }

    /// Payloads range from nothing to several overflow pages.
    fn create_row(&self, id: i64) -> [Value; 2] {
        let payload = format!("{}/{id};", self.name).repeat((id * 7919 % 900) as usize);
        [id.into(), payload.into()]
    }

    /// Panics on wrong content, and returns the error of a request that failed.
    pub async fn verify_branches(&self, client: &ApiClient) -> Result<(), ApiError> {
        for branch in &self.branches {
            let context = format!("tenant {}, branch {}", self.name, branch.name);
            let query = async |sql: &str| client.execute_sql(&self.name, &branch.name, sql).await;
            let mut row_ids = BTreeSet::new();
            for row in query("SELECT id, payload FROM items").await?.rows {
                let id = row[0].as_integer().unwrap();
                assert!(row == self.create_row(id), "{context}: row {id} has the wrong payload");
                row_ids.insert(id);
            }
            let lost_ids = &branch.acknowledged_row_ids - &row_ids;
            assert!(lost_ids.is_empty(), "{context}: lost rows {lost_ids:?}");
            let unexpected_ids =
                &(&row_ids - &branch.acknowledged_row_ids) - &branch.uncertain_row_ids;
            assert!(unexpected_ids.is_empty(), "{context}: unexpected rows {unexpected_ids:?}");
            assert_eq!(query("PRAGMA integrity_check").await?.rows, [["ok".into()]], "{context}");
        }
        Ok(())
    }
}
