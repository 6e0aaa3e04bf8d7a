//! An in-memory log and storage node behind the real client, which counts requests and injects
//! faults.

use std::{collections::HashMap, path::Path, sync::Arc};

use bytes::Bytes;
use pagefork_membership::Cluster;
use pagefork_platform::Environment;
use pagefork_protocol::{
    batch::*, chunk::validate_chunk, cluster::*, confirmation::Confirmation, lookup::*, record::*,
    retention::TimelineLink, routing::Routed, stage::ListUploadTargets, storage::ReadPages,
    tenant::*,
};
use pagefork_rpc::{Router, RpcClient};
use pagefork_sqlite::{EngineConfig, Interrupt, Session, SqliteEngine};
use pagefork_store_client::{BranchAddress, Client};
use pagefork_types::*;
use parking_lot::{Mutex, MutexGuard};
use tokio::{
    runtime::Handle,
    sync::{OwnedMutexGuard, watch},
};

const LAYOUT: TenantLayout = TenantLayout { page_size: 4096, pages_per_segment: u32::MAX };
const CACHE_BYTES: u64 = 256 << 20;
const NODE_ID: NodeId = NodeId(1);

#[derive(Clone, Default)]
struct Version {
    attributes: TimelineAttributes,
    pages: imbl::OrdMap<PageNumber, Bytes>,
}

#[derive(Clone)]
struct Branch {
    timeline: TimelineLink,
    head_lsn: Lsn,
    lock: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
pub struct StoreState {
    last_lsn: Lsn,
    branches: HashMap<String, Branch>,
    versions: HashMap<Lsn, Version>,
    stages: HashMap<StageId, Vec<PageBatch>>,
    events: Vec<(Lsn, TimelineEvent)>,
    /// Clearing this releases every lock, as a leader change does.
    pub locks: HashMap<LockOwner, OwnedMutexGuard<()>>,
    /// Page reads wait while a test holds this.
    pub read_lock: Arc<tokio::sync::Mutex<()>>,
    /// Appends wait while a test holds this.
    pub append_lock: Arc<tokio::sync::Mutex<()>>,
    pub append_request_count: usize,
    pub stage_count: usize,
    pub lookup_count: usize,
    pub commit_count: usize,
    pub read_request_count: usize,
    pub next_commit_error: Option<ErrorCode>,
    pub next_chunk_error: Option<ErrorCode>,
    /// Is requested during the next page read or commit.
    pub next_interrupt: Option<Interrupt>,
    /// Reads of this page and later ones fail.
    pub first_unreadable_page: Option<PageNumber>,
}

type SharedState = Arc<Mutex<StoreState>>;

impl StoreState {
    fn allocate_lsn(&mut self) -> Lsn {
        self.last_lsn.0 += 1;
        self.last_lsn
    }

    fn get_branch(&self, name: &str) -> Result<Branch> {
        self.branches.get(name).cloned().ok_or_else(|| error!(BranchNotFound, "no branch {name}"))
    }

    fn create_branch(&mut self, name: &str, parent: Option<Branch>) {
        let (lsn, fork_lsn) =
            (self.allocate_lsn(), parent.as_ref().map_or(Lsn::ZERO, |parent| parent.head_lsn));
        let timeline = TimelineLink {
            id: TimelineId(lsn.0),
            parent_id: parent.map(|parent| parent.timeline.id),
            fork_lsn,
        };
        self.events.push((lsn, TimelineEvent::Created(timeline)));
        self.branches
            .insert(name.to_owned(), Branch { timeline, head_lsn: fork_lsn, lock: Arc::default() });
    }

    fn get_update(&self, known_lsn: Lsn) -> TenantUpdate {
        let start = self.events.partition_point(|(lsn, _)| *lsn <= known_lsn);
        let replicas = [NODE_ID].into_iter().collect();
        TenantUpdate {
            last_lsn: self.last_lsn,
            generation: 0,
            segments: vec![SegmentInfo {
                index: SegmentIndex(0),
                last_write_lsn: self.last_lsn,
                replicas,
            }],
            events: self.events[start..].iter().map(|(_, event)| event.clone()).collect(),
        }
    }

    fn apply_commit(&mut self, commit: Commit) -> Result<Lsn> {
        self.next_interrupt.take().inspect(Interrupt::request_stop);
        if let Some(code) = self.next_commit_error.take() {
            return Err(Error::new(code, "injected commit error"));
        }
        let Commit {
            timeline_id, base_lsn, attributes, discards: mut ranges, stage_id, pages, ..
        } = commit;
        let lsn = self.allocate_lsn();
        let branch = self.branches.values_mut().find(|branch| branch.timeline.id == timeline_id);
        let branch = branch.ok_or_else(|| error!(TimelineReplaced, "no timeline {timeline_id}"))?;
        ensure!(branch.head_lsn == base_lsn, HeadMoved, "the head is not {base_lsn}");
        branch.head_lsn = lsn;

        let mut version = self.versions[&base_lsn].clone();
        ranges.extend(
            Some(attributes.page_count..version.attributes.page_count)
                .filter(|range| !range.is_empty()),
        );
        for page_number in ranges.iter().cloned().flatten() {
            version.pages.remove(&page_number);
        }
        let chunks =
            stage_id.and_then(|stage_id| self.stages.remove(&stage_id)).unwrap_or_default();
        let ranges_of_chunks = chunks.iter().map(|chunk| validate_chunk(chunk, LAYOUT).unwrap());
        let ranges_of_pages = pages.iter().map(|write| (write.page_number, write.page_number));
        let mut written_ranges = Vec::from_iter(ranges_of_chunks.chain(ranges_of_pages));
        written_ranges.sort();
        assert!(written_ranges.is_sorted_by(|left, right| left.1 < right.0), "chunks overlap");
        let mut page_numbers = Vec::new();
        for write in chunks.iter().chain([&pages]).flat_map(PageBatch::iter) {
            assert!(write.page_number < attributes.page_count);
            let base_page = version.pages.get(&write.page_number);
            let mut page =
                base_page.map_or(vec![0; LAYOUT.page_size as usize], |page| page.to_vec());
            write.apply_to(&mut page)?;
            version.pages.insert(write.page_number, page.into());
            page_numbers.push(write.page_number);
        }
        self.versions.insert(lsn, Version { attributes, ..version });
        let pages = page_numbers.into();
        self.events.push((
            lsn,
            TimelineEvent::Committed {
                timeline_id,
                base_lsn,
                lsn,
                pages,
                ranges,
                writes: Default::default(),
            },
        ));
        self.commit_count += 1;
        Ok(lsn)
    }
}

async fn open_snapshot(state: SharedState, request: OpenSnapshot) -> Result<SnapshotResponse> {
    let snapshot = find_snapshot(&state, &request).await;
    let update = request.known_lsn.map(|lsn| state.lock().get_update(lsn));
    Ok(SnapshotResponse { snapshot, update, recent_writes: Vec::new() })
}

async fn find_snapshot(state: &SharedState, request: &OpenSnapshot) -> Result<SnapshotInfo> {
    state.lock().lookup_count += 1;
    let is_writable = match request.principal {
        Principal::Token { scope, .. } => {
            let timeline_id = state.lock().get_branch(&request.branch)?.timeline.id;
            scope == TokenScope::Write(Some(BranchId(timeline_id.0)))
        }
        _ => true,
    };
    if let Some(LockRequest { owner, timeout, .. }) = request.lock {
        ensure!(is_writable, PermissionDenied, "the token cannot write");
        if !state.lock().locks.contains_key(&owner) {
            let lock = state.lock().get_branch(&request.branch)?.lock;
            let guard = tokio::time::timeout(timeout, lock.lock_owned()).await;
            let guard = guard.map_err(|_| error!(LockTimeout, "the branch is locked"))?;
            state.lock().locks.insert(owner, guard);
        }
    }
    let state = state.lock();
    let Branch { timeline, head_lsn, .. } = state.get_branch(&request.branch)?;
    let lsn = if let Position::Lsn(lsn) = request.position { lsn } else { head_lsn };
    Ok(SnapshotInfo {
        needs_lease: false,
        has_lost_fork_point: false,
        committer_id: None,
        is_pinned: false,
        pinned_epoch: None,
        engine: Engine::Sqlite,
        layout: LAYOUT,
        branch_id: BranchId(timeline.id.0),
        timeline,
        undelete_lsn: None,
        lsn,
        attributes: state.versions[&lsn].attributes,
        is_protected: request.branch == "main",
        is_throwaway: false,
        is_writable,
    })
}

async fn answer_batch(state: SharedState, batch: PartitionBatch) -> Result<BatchResponse> {
    let mut response =
        BatchResponse { appends: Vec::new(), reads: None, duration: Default::default() };
    for append in batch.appends {
        response.appends.push(match append {
            Append::Record(request) => append_record(state.clone(), request).await,
            Append::WithLock(request) => lock_and_append(state.clone(), request).await,
        });
    }
    if let Some(reads) = batch.reads {
        response.reads = Some(answer_reads(state, reads).await);
    }
    Ok(response)
}

async fn answer_reads(state: SharedState, reads: BatchReads) -> ReadResults {
    let mut snapshots = Vec::new();
    for request in &reads.lookups {
        snapshots.push(find_snapshot(&state, request).await);
    }
    let state = state.lock();
    let updates = reads.lookups.iter().map(|it| it.known_lsn.map(|lsn| state.get_update(lsn)));
    let responses = snapshots.into_iter().zip(updates);
    let responses = responses.map(|(snapshot, update)| SnapshotResponse {
        snapshot,
        update,
        recent_writes: Vec::new(),
    });
    let confirmation = Some(Confirmation::Pending { term: 1 });
    ReadResults { lookups: responses.collect(), claims: Vec::new(), confirmation }
}

async fn append_record(state: SharedState, request: AppendRecord) -> Result<AppendResponse> {
    state.lock().append_request_count += 1;
    let append_lock = state.lock().append_lock.clone();
    drop(append_lock.lock().await);
    let mut state = state.lock();
    let outcome = match request.record {
        Record::Commit(commit) => RecordOutcome::Committed(state.apply_commit(commit)?),
        Record::CommitGroup(commits) => {
            let mut lsns = Vec::new();
            for (_, mut commit) in commits {
                commit.base_lsn = lsns.last().copied().unwrap_or(commit.base_lsn);
                lsns.push(state.apply_commit(commit)?);
            }
            RecordOutcome::GroupCommitted { lsns, rejection: None }
        }
        Record::BeginStage { .. } => {
            state.stage_count += 1;
            RecordOutcome::StageBegun(StageId(state.allocate_lsn().0))
        }
        Record::AddStageChunk { stage_id, pages } => {
            if let Some(code) = state.next_chunk_error.take() {
                return Err(Error::new(code, "injected chunk error"));
            }
            state.stages.entry(stage_id).or_default().push(pages);
            RecordOutcome::Done
        }
        _ => RecordOutcome::Done,
    };
    request.release_lock.map(|owner| state.locks.remove(&owner));
    let update = request.known_lsn.map(|lsn| state.get_update(lsn));
    Ok(AppendResponse { outcome, update, generation: 0 })
}

async fn lock_and_append(state: SharedState, request: LockAndAppend) -> Result<AppendResponse> {
    let lock = state.lock().get_branch(&request.branch)?.lock;
    let _guard = lock.try_lock().map_err(|_| error!(HeadMoved, "the branch is locked"))?;
    append_record(state, request.append).await
}

async fn read_pages(state: SharedState, request: ReadPages) -> Result<PageBatch> {
    let read_lock = state.lock().read_lock.clone();
    drop(read_lock.lock().await);
    let mut state = state.lock();
    state.read_request_count += 1;
    state.next_interrupt.take().inspect(Interrupt::request_stop);
    let (pages, first_unreadable_page) =
        (state.versions[&request.lsn].pages.clone(), state.first_unreadable_page);
    drop(state);
    let mut batch = PageBatchBuilder::default();
    for page_number in request.page_numbers {
        ensure!(
            first_unreadable_page.is_none_or(|first| page_number < first),
            PositionNotRetained,
            "injected read error"
        );
        if let Some(page) = pages.get(&page_number) {
            batch.add_page(request.segment.tenant_id, page_number, page, None);
        }
    }
    Ok(batch.take_batch())
}

/// One tenant, with an empty branch `main`.
pub struct TestStore {
    state: SharedState,
    map: watch::Sender<Arc<ClusterMap>>,
    directory: tempfile::TempDir,
    pub engine: SqliteEngine,
}

impl TestStore {
    pub async fn start() -> Self {
        let state = SharedState::default();
        state.lock().versions.insert(Lsn::ZERO, Version::default());
        state.lock().create_branch("main", None);
        let mut router = Router::default();
        router.add_route(state.clone(), |state, Routed { request, .. }| {
            open_snapshot(state, request)
        });
        router.add_route(state.clone(), answer_batch);
        router.add_route(state.clone(), |state, Routed { request, .. }| {
            append_record(state, request)
        });
        router.add_route(state.clone(), |state, Routed { request, .. }| {
            lock_and_append(state, request)
        });
        router.add_route(state.clone(), read_pages);
        router.add_route((), |(), _: GetSessionGeneration| async { Ok(0) });
        router.add_route((), |(), _: Routed<ListUploadTargets>| async { Ok(Vec::new()) });
        router.add_route((), |(), _: Routed<RenewLock>| async { Ok(()) });
        router.add_route(
            state.clone(),
            |state, Routed::<ReleaseLock> { request, .. }| async move {
                state.lock().locks.remove(&request.owner);
                Ok(())
            },
        );
        let listener = Environment::from_os().network.listen("127.0.0.1:0").await.unwrap();
        let descriptor = NodeDescriptor {
            role: NodeRole::Log,
            address: listener.get_address().unwrap(),
            failure_domain: String::new(),
            public_url: None,
        };
        tokio::spawn(router.serve(listener));
        let map = watch::Sender::new(Arc::new(ClusterMap {
            nodes: vec![NodeInfo::new(NODE_ID, descriptor)],
            partitions: vec![PartitionInfo::new(PartitionId(0), vec![NODE_ID])],
            ..ClusterMap::default()
        }));
        let directory = tempfile::tempdir().unwrap();
        let engine = create_engine(&map, EngineConfig::new(directory.path().into(), 1 << 30));
        Self { state, map, directory, engine }
    }

    /// Returns an engine with an empty cache, like another query node.
    pub fn create_engine(&self, modify_config: impl FnOnce(&mut EngineConfig)) -> SqliteEngine {
        let mut config = EngineConfig::new(self.directory.path().into(), 1 << 30);
        modify_config(&mut config);
        create_engine(&self.map, config)
    }

    pub fn create_client(&self, bulk_runtime: Handle) -> Client {
        create_client(&self.map, CACHE_BYTES, Some(bulk_runtime))
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_state(&self) -> MutexGuard<'_, StoreState> {
        self.state.lock()
    }

    /// Creates the branch `name`, or resets it.
    pub fn fork_branch(&self, name: &str, parent: &str) {
        let mut state = self.get_state();
        let parent = state.get_branch(parent).unwrap();
        state.create_branch(name, Some(parent));
    }

    pub fn get_header_page(&self, branch: &str) -> Bytes {
        self.get_page(branch, 0)
    }

    pub fn get_page(&self, branch: &str, page_number: PageNumber) -> Bytes {
        let state = self.get_state();
        state.versions[&state.branches[branch].head_lsn].pages[&page_number].clone()
    }

    /// Omits the pages that were never written.
    pub fn list_pages(&self, branch: &str) -> Vec<Bytes> {
        let state = self.get_state();
        state.versions[&state.branches[branch].head_lsn].pages.values().cloned().collect()
    }

    /// Appends pages of zeros to which nothing refers. Only a cold session sees the change.
    pub fn extend_file(&self, branch: &str, page_count: PageNumber) {
        let mut header_page = self.get_header_page(branch).to_vec();
        header_page[28..32].copy_from_slice(&page_count.to_be_bytes());
        let state = &mut *self.get_state();
        let version = state.versions.get_mut(&state.branches[branch].head_lsn).unwrap();
        version.pages.insert(0, header_page.into());
        version.attributes.page_count = page_count;
    }

    pub fn open_session(&self, branch: &str) -> Session {
        self.engine.open_session(create_address(branch), Position::Head)
    }

    pub fn open_cold_session(&self, branch: &str) -> Session {
        self.create_engine(|_| {}).open_session(create_address(branch), Position::Head)
    }

    /// Its engine caches only a few pages.
    pub fn open_uncached_session(&self, branch: &str) -> Session {
        let config = EngineConfig::new(self.directory.path().into(), 1 << 30);
        let engine = SqliteEngine::new(create_client(&self.map, 256 << 10, None), config).unwrap();
        engine.open_session(create_address(branch), Position::Head)
    }
}

pub fn create_address(branch: &str) -> BranchAddress {
    BranchAddress { tenant_id: TenantId(1), principal: Principal::Admin, name: branch.to_owned() }
}

fn create_engine(map: &watch::Sender<Arc<ClusterMap>>, config: EngineConfig) -> SqliteEngine {
    SqliteEngine::new(create_client(map, CACHE_BYTES, None), config).unwrap()
}

fn create_client(
    map: &watch::Sender<Arc<ClusterMap>>,
    cache_bytes: u64,
    bulk_runtime: Option<Handle>,
) -> Client {
    let environment = Environment::from_os();
    let cluster =
        Cluster::new(RpcClient::new(environment.network.clone()), Vec::new(), map.subscribe());
    let registry = &mut prometheus_client::registry::Registry::default();
    Client::create_with_bulk_runtime(environment, cluster, cache_bytes, registry, bulk_runtime)
}
