//! Gives the log false or outdated knowledge of a segment's replicas, and checks that no copy is lost.

use std::{ops::Range, path::PathBuf, sync::Arc, time::Duration};

use futures_util::future::join_all;
use pagefork_log::{GetPartitionStatistics, LogConfig, start_log_node};
use pagefork_node::start_node;
use pagefork_protocol::{
    cluster::{DrainNode, GetPartitionStatus, NodeRole, RemoveNode},
    directory::{DeleteTenant, RestoreTenant},
    record::{Fork, MAX_RECORD_PAGE_BYTES, Record, RecordOutcome},
    retention::{GetRetention, ListReplicas, Retention},
    storage::{
        ApproveRemovals, GetSegmentStatus, IngestRecords, IngestResponse, RepairSegments,
        SegmentStatus, SegmentStatusResponse,
    },
    tenant::{Position, Principal, TenantSettingsUpdate, TimelineAttributes},
    verification::{ComputeDigests, CountSegments, ReplicaDigests, ScrubSegment, SegmentCounts},
};
use pagefork_simulated_platform::{DiskCopy, DiskOperation, Simulation, run_simulation};
use pagefork_storage::admin::CompactEverything;
use pagefork_store_client::CommitBuilder;
use pagefork_types::{ErrorCode, Lsn, NodeId, SegmentIndex, SegmentKey};
use tokio::{
    sync::watch,
    time::{self, Instant},
};

use crate::{
    cluster::{RECOVERY_TIMEOUT, TestCluster, TestNode, create_request},
    tenant::{TestTenant, create_client, generate_page},
};

/// Covers a flush, the trim of the backlog and several sweeps.
const SETTLING_DURATION: Duration = Duration::from_secs(60);
/// Fills the commit's own record and five chunks exactly, so that `CommitBuilder::commit` sends no chunk.
const STAGED_PAGE_COUNT: u32 = 240 + 5 * 64;

async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        time::sleep(Duration::from_millis(20)).await;
    }
}

fn list_layer_files(node: &TestNode) -> Vec<PathBuf> {
    let paths = node.host.get_disk().list_files().into_iter().map(|(path, _)| path);
    paths.filter(|path| path.extension().is_some_and(|extension| extension == "layers")).collect()
}

/// A cluster with one segment, which has left the backlog.
struct Fixture {
    nodes: TestCluster,
    tenant: TestTenant,
    segment: SegmentKey,
    /// The log node from whose disk a forced recovery continues.
    survivor_index: usize,
}

impl Fixture {
    async fn start(simulation: &Simulation) -> Self {
        let nodes = TestCluster::start(simulation).await;
        let mut tenant = TestTenant::create(&nodes, 1).await;
        tenant.write_pages(0..16, 0).await.unwrap();
        time::sleep(SETTLING_DURATION).await;
        let tenant_id = tenant.get_main_address().tenant_id;
        Self {
            nodes,
            tenant,
            segment: SegmentKey { tenant_id, index: SegmentIndex(0) },
            survivor_index: 0,
        }
    }

    async fn find_node_id(&self, node: &TestNode) -> NodeId {
        let address = &node.config.descriptor.address;
        let find_id = || self.nodes.cluster.get_map().find_node(address).map(|node| node.id);
        wait_until("the node is in the map", async || find_id().is_some()).await;
        find_id().unwrap()
    }

    async fn set_draining(&self, node_id: NodeId, is_draining: bool) {
        self.nodes.submit_request(&DrainNode { node_id, is_draining }).await.unwrap();
    }

    async fn is_replica(&self, node_id: NodeId) -> bool {
        let node_ids =
            self.nodes.cluster.query_tenant(&ListReplicas { segment: self.segment }).await;
        node_ids.unwrap().contains(&node_id)
    }

    async fn count_segments(&self) -> SegmentCounts {
        let partition_id = self.segment.tenant_id.get_initial_partition_id();
        let request = CountSegments { partition_id };
        self.nodes.cluster.query_partition(partition_id, &request).await.unwrap()
    }

    fn copy_log_disks(&self) -> Vec<DiskCopy> {
        self.nodes.log_nodes.iter().map(|node| node.host.get_disk().create_copy()).collect()
    }

    /// Makes the log lose its later entries, and empties the client's cache.
    async fn restore_log_disks(&mut self, copies: &[DiskCopy]) {
        for (node, copy) in self.nodes.log_nodes.iter().zip(copies) {
            node.host.get_disk().restore_copy(copy);
            node.host.get_disk().lose_power();
            node.start_process();
        }
        self.nodes.wait_until_serving().await;
        self.tenant.client = create_client(&self.nodes.query_host, self.nodes.cluster.clone());
    }

    /// Continues the log from the survivor's copy, and empties the other log disks.
    async fn force_recovery(&mut self, copies: &[DiskCopy]) {
        self.nodes.log_nodes.iter().for_each(|node| node.host.get_disk().wipe_content());
        let index = self.survivor_index;
        self.nodes.log_nodes[index].host.get_disk().restore_copy(&copies[index]);
        self.restart_log_nodes(LogConfig {
            adjust_replication: Arc::new(|config| config.force_recovery = Some(Vec::new())),
            ..LogConfig::default()
        })
        .await;
    }

    /// Makes the next entries look as if they were never committed: no storage node receives their
    /// records, and no entry confirms them. Returns the log's disks without those entries.
    async fn begin_superseded_entries(&mut self) -> Vec<DiskCopy> {
        self.nodes.storage_nodes.iter().for_each(|node| node.host.crash_process());
        let confirmation_interval = Duration::from_secs(3600);
        self.restart_log_nodes(LogConfig { confirmation_interval, ..LogConfig::default() }).await;
        time::sleep(Duration::from_secs(20)).await;
        self.copy_log_disks()
    }

    /// Replaces the entries after `common_disks` with a commit, and then recovers from the replaced log.
    async fn recover_superseded_entries(&mut self, common_disks: &[DiskCopy]) {
        time::sleep(Duration::from_secs(1)).await;
        let surviving_disks = self.copy_log_disks();
        self.restore_log_disks(common_disks).await;
        self.nodes.storage_nodes.iter().for_each(|node| drop(node.start_process()));
        self.tenant.write_pages(1..3, 10).await.unwrap();
        time::sleep(SETTLING_DURATION).await;
        self.force_recovery(&surviving_disks).await;
        time::sleep(SETTLING_DURATION).await;
    }

    /// Writes the commit's record to the leader's disk alone, and makes the leader the survivor.
    async fn commit_on_isolated_leader(&mut self, commit: CommitBuilder) {
        let request =
            GetPartitionStatus { partition_id: self.segment.tenant_id.get_initial_partition_id() };
        // The chunks must be acknowledged, and the client must know the leader.
        time::sleep(Duration::from_secs(1)).await;
        self.nodes.cluster.query_partition(request.partition_id, &request).await.unwrap();
        wait_until("the leader responds", async || {
            self.survivor_index = (self.survivor_index + 1) % self.nodes.log_nodes.len();
            let node_id = self.find_node_id(&self.nodes.log_nodes[self.survivor_index]).await;
            self.nodes.cluster.send_to_node(node_id, &request).await.is_ok()
        })
        .await;
        for (index, node) in self.nodes.log_nodes.iter().enumerate() {
            if index != self.survivor_index {
                node.host.crash_process();
            }
        }
        let attributes = TimelineAttributes { page_count: self.tenant.page_count, engine_tag: 0 };
        let error = commit.commit(attributes, None).await.err().unwrap();
        assert_eq!(error.code, ErrorCode::OutcomeUnknown, "{error}");
    }

    /// The commit is confirmed, so its replacement takes old copies of every log disk.
    async fn recover_superseded_staged_commit(&mut self) {
        let commit = self.stage_page_range(0..(2 * MAX_RECORD_PAGE_BYTES / 4096) as u32, 1).await;
        // The chunks leave the backlog, so that the recovery cannot replay the commit.
        time::sleep(Duration::from_secs(20)).await;
        let common_disks = self.begin_superseded_entries().await;
        let attributes = TimelineAttributes { page_count: self.tenant.page_count, engine_tag: 0 };
        commit.commit(attributes, None).await.unwrap();
        self.recover_superseded_entries(&common_disks).await;
    }

    async fn append_record(&self, record: Record) -> RecordOutcome {
        let (client, tenant_id) = (&self.tenant.client, self.segment.tenant_id);
        client.append_record(tenant_id, Principal::Admin, record, None).await.unwrap()
    }

    async fn fork_branch(&self, name: &str, parent: &str, ttl_seconds: Option<u64>) {
        self.append_record(Record::Fork(Fork {
            name: Some(name.to_owned()),
            parent: parent.to_owned(),
            position: Position::Head,
            ttl_seconds,
            if_not_exists: false,
        }))
        .await;
    }

    async fn shorten_retention(&self) {
        let update = TenantSettingsUpdate { retention_seconds: Some(1), ..Default::default() };
        self.append_record(Record::UpdateTenant(update)).await;
    }

    /// Writes version 1 of so many pages that the first ones are staged.
    async fn stage_pages(&self) -> CommitBuilder {
        self.stage_page_range(0..STAGED_PAGE_COUNT, 1).await
    }

    async fn stage_page_range(&self, pages: Range<u32>, version: u32) -> CommitBuilder {
        let base = self.tenant.open_head().await.unwrap();
        let mut commit = CommitBuilder::new(base, Principal::Admin, Vec::new());
        for page_number in pages {
            commit.write_page(page_number, generate_page(page_number, version)).await.unwrap();
        }
        commit
    }

    async fn compact_replicas(&self) {
        for node in &self.nodes.storage_nodes {
            let node_id = self.find_node_id(node).await;
            self.nodes.cluster.send_to_node(node_id, &CompactEverything).await.unwrap();
        }
    }

    /// Also empties the client's cache.
    async fn restart_log_nodes(&mut self, log_config: LogConfig) {
        for node in &self.nodes.log_nodes {
            node.host.get_disk().lose_power();
            let (environment, config) = (node.host.start_process(), node.config.clone());
            let log_config = log_config.clone();
            node.host.spawn_task(async move {
                let listener = environment.network.listen(&config.descriptor.address).await;
                start_node(environment, listener.unwrap(), config, async move |context, router| {
                    start_log_node(context, log_config, router).await.map(drop)
                })
                .await
                .unwrap();
            });
        }
        self.nodes.wait_until_serving().await;
        self.tenant.client = create_client(&self.nodes.query_host, self.nodes.cluster.clone());
    }

    async fn create_tenant_in_same_partition(&self) -> TestTenant {
        let partition_id = self.segment.tenant_id.get_initial_partition_id();
        let tenants = join_all((2..34).map(|index| TestTenant::create(&self.nodes, index))).await;
        (tenants.into_iter())
            .find(|tenant| {
                tenant.get_main_address().tenant_id.get_initial_partition_id() == partition_id
            })
            .unwrap()
    }

    /// Asserts the version of each of the branch's first pages.
    async fn check_versions(&self, branch_name: &str, expected_versions: &[u32]) {
        let mut address = self.tenant.get_main_address();
        address.name = branch_name.to_owned();
        let snapshot = self.tenant.client.open_snapshot(&address, Position::Head).await.unwrap();
        for (page_number, &version) in (0..).zip(expected_versions) {
            let page = snapshot.read_page_uncached(page_number).await.unwrap();
            assert!(page == snapshot.read_page(page_number).await.unwrap());
            assert!(
                page == generate_page(page_number, version),
                "{branch_name}: page_number={page_number}"
            );
        }
    }
}

#[test]
fn recover_from_a_log_whose_last_entries_were_superseded() {
    for lost_commit_count in 0..6 {
        run_simulation(1, async |simulation| {
            let mut fixture = Fixture::start(&simulation).await;
            let common_disks = fixture.begin_superseded_entries().await;
            fixture.tenant.fork_branch("early").await.unwrap();
            // The last segment's last record is not the timeline's.
            fixture.tenant.page_count = 1 << 20;
            fixture.tenant.write_pages(1_000_000..1_000_001, 1).await.unwrap();
            fixture.tenant.write_pages(0..1, 1).await.unwrap();
            fixture.tenant.fork_branch("late").await.unwrap();
            fixture.tenant.write_pages(1..2, 2).await.unwrap();
            let staged_pages = 16..16 + STAGED_PAGE_COUNT;
            let commit = fixture.stage_page_range(staged_pages.clone(), 4).await;
            fixture.commit_on_isolated_leader(commit).await;
            fixture.tenant.set_versions(staged_pages, 4);
            time::sleep(Duration::from_secs(1)).await;
            let surviving_disks = fixture.copy_log_disks();

            fixture.restore_log_disks(&common_disks).await;
            fixture.nodes.storage_nodes.iter().for_each(|node| drop(node.start_process()));
            for index in 0..lost_commit_count {
                fixture.tenant.write_pages(1..3, 10 + index).await.unwrap();
            }
            // The second recovery starts from the same copy as the first.
            for _ in 0..2 {
                time::sleep(SETTLING_DURATION).await;
                fixture.force_recovery(&surviving_disks).await;
                fixture.check_versions("main", &[1, 2, 0, 0]).await;
                fixture.tenant.write_pages(3..4, 3).await.unwrap();
                time::sleep(SETTLING_DURATION).await;
                fixture.compact_replicas().await;
                fixture.check_versions("main", &[1, 2, 0, 3]).await;
                fixture.check_versions("early", &[0, 0, 0, 0]).await;
                fixture.check_versions("late", &[1, 0, 0, 0]).await;
                fixture.tenant.verify_pages().await;
                assert_eq!(fixture.count_segments().await.degraded_count, 0);
            }
        });
    }
}

#[test]
fn replay_a_superseded_commit_that_precedes_nested_forks() {
    for (job_ttl, step_ttl) in [(Some(3600), Some(3600)), (Some(3600), None), (None, None)] {
        run_simulation(1, async |simulation| {
            let mut fixture = Fixture::start(&simulation).await;
            let common_disks = fixture.begin_superseded_entries().await;
            fixture.tenant.write_pages(0..1, 1).await.unwrap();
            fixture.fork_branch("job", "main", job_ttl).await;
            fixture.fork_branch("step", "job", step_ttl).await;
            if job_ttl.is_none() {
                fixture.tenant.delete_branch("job").await.unwrap();
            }
            fixture.recover_superseded_entries(&common_disks).await;
            fixture.check_versions("main", &[1, 0, 0]).await;
            if step_ttl.is_none() {
                fixture.check_versions("step", &[1, 0, 0]).await;
            }
        });
    }
}

#[test]
fn replay_a_superseded_commit_that_is_older_than_the_retention() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation).await;
        let common_disks = fixture.begin_superseded_entries().await;
        fixture.tenant.write_pages(0..1, 1).await.unwrap();
        fixture.shorten_retention().await;
        fixture.recover_superseded_entries(&common_disks).await;
        fixture.check_versions("main", &[1, 0, 0]).await;
    });
}

#[test]
fn replay_a_superseded_commit_whose_chunks_are_confirmed() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation).await;
        // The chunks stay in the backlog.
        fixture.nodes.storage_nodes[1..].iter().for_each(|node| node.host.crash_process());
        let commit = fixture.stage_pages().await;
        let common_disks = fixture.begin_superseded_entries().await;
        fixture.commit_on_isolated_leader(commit).await;
        fixture.recover_superseded_entries(&common_disks).await;
        fixture.check_versions("main", &[1, 1, 1]).await;
    });
}

#[test]
fn keep_a_confirmed_commit_whose_base_was_collected_after_a_lost_entry() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation).await;
        fixture.tenant.write_pages(1..16, 1).await.unwrap();
        fixture.fork_branch("release", "main", None).await;
        time::sleep(Duration::from_secs(1)).await;
        let surviving_disks = fixture.copy_log_disks();
        fixture.shorten_retention().await;
        time::sleep(SETTLING_DURATION).await;
        fixture.compact_replicas().await;
        fixture.force_recovery(&surviving_disks).await;
        for branch_name in ["main", "release"] {
            fixture.check_versions(branch_name, &[0, 1, 1]).await;
        }
    });
}

#[test]
fn deliver_no_record_of_a_log_that_has_lost_entries() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation).await;
        let mut other_tenant = fixture.create_tenant_in_same_partition().await;
        other_tenant.write_pages(0..1, 1).await.unwrap();
        let old_disks = fixture.copy_log_disks();
        other_tenant.write_pages(0..1, 2).await.unwrap();
        time::sleep(SETTLING_DURATION).await;
        let current_disks = fixture.copy_log_disks();
        fixture.nodes.storage_nodes.iter().for_each(|node| node.host.crash_process());
        fixture.restore_log_disks(&old_disks).await;
        fixture.tenant.write_pages(0..1, 1).await.unwrap();
        for node in &fixture.nodes.storage_nodes {
            node.start_process();
            time::sleep(Duration::from_secs(3)).await;
        }
        time::sleep(SETTLING_DURATION).await;

        fixture.restore_log_disks(&current_disks).await;
        // The last leader receives its first reports while the replicas are still fenced.
        time::sleep(SETTLING_DURATION).await;
        fixture.nodes.storage_nodes.iter().for_each(|node| drop(node.start_process()));
        time::sleep(SETTLING_DURATION).await;
        assert_eq!(fixture.count_segments().await.diverged_count, 0);
        fixture.check_versions("main", &[0]).await;
        fixture.tenant.write_pages(0..1, 3).await.unwrap();
        fixture.tenant.verify_pages().await;
    });
}

#[test]
fn accept_commits_of_other_tenants_if_a_recovery_fences_a_segment() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation).await;
        let mut other_tenant = fixture.create_tenant_in_same_partition().await;
        fixture.recover_superseded_staged_commit().await;
        let snapshot = fixture.tenant.open_head().await.unwrap();
        let error = snapshot.read_page_uncached(0).await.unwrap_err();
        assert!(error.message.contains("diverged"), "{error}");
        other_tenant.write_pages(0..1, 1).await.unwrap();
        other_tenant.verify_pages().await;
    });
}

#[test]
fn accept_commits_of_other_tenants_if_a_second_recovery_fences_a_segment() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation).await;
        let mut other_tenant = fixture.create_tenant_in_same_partition().await;
        fixture.force_recovery(&fixture.copy_log_disks()).await;
        time::sleep(SETTLING_DURATION).await;
        fixture.recover_superseded_staged_commit().await;
        let snapshot = fixture.tenant.open_head().await.unwrap();
        let error = snapshot.read_page_uncached(0).await.unwrap_err();
        assert!(error.message.contains("diverged"), "{error}");
        other_tenant.write_pages(0..1, 1).await.unwrap();
    });
}

/// Only old copies of every log disk can supersede a confirmed commit. The recovery trusts it, so it is not replayed.
#[test]
fn fence_only_the_tenant_whose_confirmed_commit_was_superseded() {
    for ttl_seconds in [None, Some(3600)] {
        run_simulation(1, async |simulation| {
            let mut fixture = Fixture::start(&simulation).await;
            let mut other_tenant = fixture.create_tenant_in_same_partition().await;
            let common_disks = fixture.copy_log_disks();
            fixture.nodes.storage_nodes.iter().for_each(|node| node.host.crash_process());
            fixture.tenant.write_pages(0..1, 1).await.unwrap();
            fixture.fork_branch("job", "main", ttl_seconds).await;
            fixture.fork_branch("step", "job", ttl_seconds).await;
            if ttl_seconds.is_none() {
                fixture.tenant.delete_branch("job").await.unwrap();
            }
            fixture.recover_superseded_entries(&common_disks).await;
            let snapshot = fixture.tenant.open_head().await.unwrap();
            let error = snapshot.read_page_uncached(0).await.unwrap_err();
            assert!(error.message.contains("diverged"), "{error}");
            other_tenant.write_pages(0..1, 1).await.unwrap();
            other_tenant.verify_pages().await;
        });
    }
}

#[test]
fn drop_a_superseded_commit_whose_chunks_have_left_the_backlog() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation).await;
        let commit = fixture.stage_pages().await;
        time::sleep(Duration::from_secs(20)).await;
        let common_disks = fixture.begin_superseded_entries().await;
        fixture.commit_on_isolated_leader(commit).await;
        fixture.recover_superseded_entries(&common_disks).await;
        fixture.check_versions("main", &[0, 0, 0]).await;
        fixture.tenant.write_pages(0..1, 3).await.unwrap();
        time::sleep(SETTLING_DURATION).await;
        fixture.compact_replicas().await;
        fixture.check_versions("main", &[3, 0, 0]).await;
        assert_eq!(fixture.count_segments().await.degraded_count, 0);
    });
}

#[test]
fn keep_an_acknowledged_staged_commit_in_a_recovery() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation).await;
        let confirmation_interval = Duration::from_secs(3600);
        fixture
            .restart_log_nodes(LogConfig { confirmation_interval, ..LogConfig::default() })
            .await;
        let commit = fixture.stage_pages().await;
        time::sleep(Duration::from_secs(30)).await;
        let attributes =
            TimelineAttributes { page_count: fixture.tenant.page_count, engine_tag: 0 };
        commit.commit(attributes, None).await.unwrap();
        time::sleep(Duration::from_secs(1)).await;
        fixture.force_recovery(&fixture.copy_log_disks()).await;
        fixture.check_versions("main", &[1, 1, 1]).await;
    });
}

#[test]
fn purge_a_deleted_tenant_after_a_recovery_only_if_no_undelete_was_lost() {
    for is_restored in [true, false] {
        run_simulation(1, async |simulation| {
            let mut fixture = Fixture::start(&simulation).await;
            let mut request = create_request(2, "deleted");
            request.settings.retention_seconds = 10;
            let tenant_id = fixture.nodes.submit_request(&request).await.unwrap().id;
            let deletion =
                DeleteTenant { request_key: 3, name: request.name.clone(), purge: false };
            fixture.nodes.submit_request(&deletion).await.unwrap();
            time::sleep(Duration::from_secs(1)).await;
            let log_disks = fixture.copy_log_disks();
            if is_restored {
                let restore = RestoreTenant { request_key: 4, name: request.name, tenant_id: None };
                fixture.nodes.submit_request(&restore).await.unwrap();
            }
            time::sleep(SETTLING_DURATION).await;
            fixture.force_recovery(&log_disks).await;
            time::sleep(SETTLING_DURATION).await;
            assert_eq!(fixture.nodes.is_live_in_partition(tenant_id).await, is_restored);
            let partition_id = tenant_id.get_initial_partition_id();
            let request =
                GetRetention { partition_id, tenants: vec![(tenant_id, Default::default())] };
            let response = fixture.nodes.cluster.query_partition(partition_id, &request);
            assert_eq!(
                matches!(response.await.unwrap().0[0], Retention::TenantPurged),
                !is_restored
            );
        });
    }
}

#[test]
fn refuse_commits_of_other_tenants_on_a_log_that_has_lost_entries() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation).await;
        let mut other_tenant = fixture.create_tenant_in_same_partition().await;
        other_tenant.write_pages(0..1, 1).await.unwrap();
        let log_disks = fixture.copy_log_disks();
        fixture.tenant.write_pages(0..1, 1).await.unwrap();
        time::sleep(SETTLING_DURATION).await;
        fixture.restore_log_disks(&log_disks).await;
        time::sleep(SETTLING_DURATION).await;
        let error = other_tenant.write_pages(0..1, 2).await.unwrap_err();
        assert!(error.message.contains("diverged"), "{error}");
        other_tenant.verify_pages().await;

        let deletion = DeleteTenant { request_key: 99, name: "tenant-1".to_owned(), purge: false };
        fixture.nodes.submit_request(&deletion).await.unwrap();
        other_tenant.write_pages(0..1, 3).await.unwrap();
    });
}

/// The lost entry has no pages, so no segment diverges. It also leaves the number of timelines unchanged.
#[test]
fn keep_the_commits_of_a_branch_whose_purge_the_log_has_lost() {
    for commit_count in [1, 4] {
        run_simulation(1, async |simulation| {
            let mut fixture = Fixture::start(&simulation).await;
            fixture.fork_branch("parent", "main", None).await;
            fixture.fork_branch("child", "parent", None).await;
            time::sleep(Duration::from_secs(1)).await;
            let log_disks = fixture.copy_log_disks();
            fixture
                .append_record(Record::DeleteBranch { name: "parent".into(), purge: true })
                .await;
            fixture.fork_branch("lost", "main", None).await;
            fixture.append_record(Record::DeleteBranch { name: "lost".into(), purge: true }).await;
            time::sleep(SETTLING_DURATION).await;
            fixture.restore_log_disks(&log_disks).await;

            let mut address = fixture.tenant.get_main_address();
            address.name = "parent".to_owned();
            let attributes =
                TimelineAttributes { page_count: fixture.tenant.page_count, engine_tag: 0 };
            for version in 1..=commit_count {
                let base = fixture.tenant.client.open_snapshot(&address, Position::Head).await;
                let mut commit = CommitBuilder::new(base.unwrap(), Principal::Admin, Vec::new());
                commit.write_page(0, generate_page(0, version)).await.unwrap();
                commit.commit(attributes, None).await.unwrap();
            }
            time::sleep(SETTLING_DURATION).await;
            fixture.compact_replicas().await;
            fixture.check_versions("parent", &[commit_count, 0]).await;
        });
    }
}

#[test]
fn repair_a_full_disk_with_a_corrupt_manifest() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let (node, peers) = fixture.nodes.storage_nodes.split_first().unwrap();
        let disk = node.host.get_disk();
        disk.flip_bit("/data/layers/manifest".as_ref(), 100);
        disk.set_capacity(disk.get_used_bytes() + 16 * 1024);
        node.start_process();
        time::sleep(2 * SETTLING_DURATION).await;
        assert_eq!(fixture.count_segments().await.degraded_count, 0);
        peers.iter().for_each(|peer| peer.host.crash_process());
        fixture.tenant.verify_pages().await;
    });
}

#[test]
fn delete_quarantined_files_without_a_manifest_write() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let node = &fixture.nodes.storage_nodes[0];
        let (disk, layer_file) = (node.host.get_disk(), list_layer_files(node).remove(0));
        disk.flip_bit("/data/layers/manifest".as_ref(), 100);
        node.start_process().await.unwrap();
        disk.set_error_probability(DiskOperation::Sync, 1.0);
        let is_deleted = async || !list_layer_files(node).contains(&layer_file);
        assert!(!is_deleted().await, "the start deleted layer_file={layer_file:?}");
        wait_until("the quarantined file is deleted", is_deleted).await;
    });
}

#[test]
fn find_and_repair_damage_that_only_a_restart_would_read() {
    for suffix in ["manifest", ".log", ".count", ".layers"] {
        run_simulation(1, async |simulation| {
            let fixture = Fixture::start(&simulation).await;
            let (node, peers) = fixture.nodes.storage_nodes.split_first().unwrap();
            let (disk, node_id) = (node.host.get_disk(), fixture.find_node_id(node).await);
            let request = ScrubSegment { segment: fixture.segment };
            for is_removed in [false, true] {
                // A node reads its manifest at most once a second.
                time::sleep(Duration::from_secs(1)).await;
                let (path, _) = (disk.list_files().into_iter())
                    .find(|(path, _)| {
                        path.starts_with("/data/layers") && path.to_string_lossy().ends_with(suffix)
                    })
                    .unwrap();
                if is_removed {
                    disk.get_file_system().remove_file(&path).unwrap();
                } else {
                    disk.flip_bit(&path, 70);
                }
                let result = fixture.nodes.cluster.send_to_node(node_id, &request).await;
                assert!(result.is_err(), "path={path:?} is_removed={is_removed}");
                time::sleep(SETTLING_DURATION).await;
                fixture.nodes.cluster.send_to_node(node_id, &request).await.unwrap();
            }
            peers.iter().for_each(|peer| peer.host.crash_process());
            disk.lose_power();
            node.start_process().await.unwrap();
            fixture.tenant.verify_pages().await;
        });
    }
}

#[test]
fn find_a_segment_whose_move_the_log_has_lost() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation).await;
        let log_disks = fixture.copy_log_disks();
        for index in 3..6 {
            TestNode::new(&simulation, NodeRole::Storage, index).start_process().await.unwrap();
        }
        for node in &fixture.nodes.storage_nodes {
            fixture.set_draining(fixture.find_node_id(node).await, true).await;
            wait_until("the node deletes its copy", async || list_layer_files(node).is_empty())
                .await;
        }
        fixture.nodes.storage_nodes.iter().for_each(|node| node.host.crash_process());
        for node in &fixture.nodes.storage_nodes {
            let node_id = fixture.find_node_id(node).await;
            fixture.nodes.submit_request(&RemoveNode { node_id }).await.unwrap();
        }
        fixture.restore_log_disks(&log_disks).await;
        time::sleep(SETTLING_DURATION).await;
        fixture.tenant.verify_pages().await;
        let counts = fixture.count_segments().await;
        assert_eq!((counts.degraded_count, counts.moving_count), (0, 0));
    });
}

#[test]
fn report_a_log_that_reuses_lsns_and_keep_both_histories() {
    for new_commit_count in 0..4 {
        run_simulation(1, async |simulation| {
            let mut fixture = Fixture::start(&simulation).await;
            let log_disks = fixture.copy_log_disks();
            for version in 1..3 {
                fixture.tenant.write_pages(16..32, version).await.unwrap();
            }
            time::sleep(SETTLING_DURATION).await;
            let storage_nodes = fixture.nodes.storage_nodes.clone();
            let layer_files: Vec<_> = storage_nodes.iter().map(list_layer_files).collect();
            storage_nodes.iter().for_each(|node| node.host.crash_process());
            fixture.restore_log_disks(&log_disks).await;
            for page_number in 16..16 + new_commit_count {
                fixture.tenant.write_pages(page_number..page_number + 1, 9).await.unwrap();
            }
            storage_nodes.iter().for_each(|node| drop(node.start_process()));
            time::sleep(2 * SETTLING_DURATION).await;

            let counts = fixture.count_segments().await;
            assert_eq!((counts.degraded_count, counts.diverged_count), (1, 1));
            let snapshot = fixture.tenant.open_head().await.unwrap();
            let error = snapshot.read_page_uncached(0).await.unwrap_err();
            assert!(error.message.contains("diverged"), "{error}");
            let request = ComputeDigests {
                segment: fixture.segment,
                wait_lsn: Lsn::ZERO,
                ranges: Vec::new(),
            };
            let node_id = fixture.find_node_id(&storage_nodes[0]).await;
            let response = fixture.nodes.cluster.send_to_node(node_id, &request).await;
            assert_eq!(response, Ok(ReplicaDigests::Diverged));
            assert!(storage_nodes.iter().map(list_layer_files).eq(layer_files));
            let partition_id = fixture.segment.tenant_id.get_initial_partition_id();
            let request = GetPartitionStatistics { partition_id };
            let statistics = fixture.nodes.cluster.query_partition(partition_id, &request).await;
            assert!(statistics.unwrap().backlog_bytes >= 4096 * u64::from(new_commit_count));
        });
    }
}

#[test]
fn count_no_damaged_replica_as_complete() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let (node, peers) = fixture.nodes.storage_nodes.split_first().unwrap();
        peers.iter().for_each(|peer| simulation.block_link(&node.host, &peer.host));
        node.host.get_disk().flip_bit(&list_layer_files(node)[0], 800);
        let (node_id, segment) = (fixture.find_node_id(node).await, fixture.segment);
        fixture.nodes.cluster.send_to_node(node_id, &ScrubSegment { segment }).await.unwrap_err();
        let counts = fixture.count_segments().await;
        assert_eq!(counts.degraded_count, 1);
        assert_eq!(counts.nodes[&fixture.find_node_id(&peers[0]).await].required_count, 1);
        simulation.heal_network();
        let is_repaired = async || fixture.count_segments().await.degraded_count == 0;
        wait_until("the replica is repaired", is_repaired).await;
    });
}

#[test]
fn retain_the_backlog_while_only_one_intact_replica_holds_it() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation).await;
        let nodes = fixture.nodes.storage_nodes.clone();
        let [damaged_node, intact_node, stopped_node] = [0, 1, 2].map(|index| &nodes[index]);
        stopped_node.host.crash_process();
        simulation.block_link(&damaged_node.host, &intact_node.host);
        damaged_node.host.get_disk().flip_bit(&list_layer_files(damaged_node)[0], 800);
        let (node_id, segment) = (fixture.find_node_id(damaged_node).await, fixture.segment);
        fixture.nodes.cluster.send_to_node(node_id, &ScrubSegment { segment }).await.unwrap_err();
        fixture.tenant.write_pages(16..32, 1).await.unwrap();
        time::sleep(2 * SETTLING_DURATION).await;

        intact_node.erase_and_restart();
        stopped_node.start_process();
        simulation.heal_network();
        time::sleep(SETTLING_DURATION).await;
        assert_eq!(fixture.count_segments().await.degraded_count, 0);
        damaged_node.host.crash_process();
        fixture.tenant.verify_pages().await;
    });
}

#[test]
fn repair_a_layer_file_that_is_unreadable_at_startup() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let (node, peers) = fixture.nodes.storage_nodes.split_first().unwrap();
        node.host.get_disk().mark_file_unreadable(&list_layer_files(node)[0]);
        node.start_process().await.unwrap();
        time::sleep(SETTLING_DURATION).await;
        peers.iter().for_each(|peer| peer.host.crash_process());
        fixture.tenant.verify_pages().await;
    });
}

#[test]
fn retain_a_segment_that_is_temporarily_unreadable_on_every_node() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        for node in &fixture.nodes.storage_nodes {
            node.host.get_disk().mark_file_unreadable(&list_layer_files(node)[0]);
            node.start_process().await.unwrap();
        }
        time::sleep(SETTLING_DURATION).await;
        assert_eq!(fixture.count_segments().await.critical_count, 1);
        fixture.nodes.storage_nodes.iter().for_each(|node| node.host.get_disk().clear_faults());
        time::sleep(SETTLING_DURATION).await;
        assert_eq!(fixture.count_segments().await.degraded_count, 0);
        fixture.tenant.verify_pages().await;
    });
}

/// Writes twice the backlog's limit while one storage node restarts repeatedly, or else responds slowly.
fn check_commits_with_faulty_replica(is_restarting: bool) {
    /// In virtual time, and shorter than one response of the slow node.
    const MAX_COMMIT_DELAY: Duration = Duration::from_millis(450);
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation).await;
        let node = fixture.nodes.storage_nodes[0].clone();
        // The node never flushes, so the load ends only if the log trims without it.
        node.host.get_disk().set_capacity(node.host.get_disk().get_used_bytes() + (64 << 10));
        if !is_restarting {
            for log_node in &fixture.nodes.log_nodes {
                simulation.delay_responses(&log_node.host, &node.host, Duration::from_millis(500));
            }
        }
        let restart_repeatedly = async {
            loop {
                time::sleep(Duration::from_secs(1)).await;
                if is_restarting {
                    node.start_process();
                }
            }
        };
        let write_load = async {
            for version in 0..64 {
                let commit = fixture.tenant.write_pages(0..200, version);
                let result = time::timeout(MAX_COMMIT_DELAY, commit).await;
                assert_eq!(result, Ok(Ok(())), "is_restarting={is_restarting} version={version}");
                time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::select! { biased; () = write_load => {}, () = restart_repeatedly => {} }
        fixture.tenant.verify_pages().await;
    });
}

#[test]
fn commit_without_waiting_for_a_slow_replica() {
    check_commits_with_faulty_replica(false);
}

#[test]
fn commit_without_waiting_for_a_restarting_replica() {
    check_commits_with_faulty_replica(true);
}

/// A known issue: from three quarters of the backlog's limit, the log trims without the slowest replica.
#[test]
#[should_panic(expected = "commits of 200 pages leave a replica behind")]
fn expect_failure_bulk_load_outruns_the_slowest_replica() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation).await;
        let node = fixture.nodes.storage_nodes[0].clone();
        for log_node in &fixture.nodes.log_nodes {
            simulation.delay_responses(&log_node.host, &node.host, Duration::from_millis(100));
        }
        for page_count in [1, 200] {
            for version in 0..64 {
                fixture.tenant.write_pages(0..page_count, version).await.unwrap();
                let degraded_count = fixture.count_segments().await.degraded_count;
                assert_eq!(
                    degraded_count, 0,
                    "commits of {page_count} pages leave a replica behind"
                );
            }
        }
    });
}

#[test]
fn repair_from_a_healthy_source_before_an_unreachable_one() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let node = &fixture.nodes.storage_nodes[0];
        fixture.nodes.storage_nodes[1].host.pause_process();
        time::sleep(SETTLING_DURATION).await;
        for attempt_index in 0..8 {
            node.host.crash_process();
            let file_system = node.host.get_disk().get_file_system();
            list_layer_files(node).iter().for_each(|path| file_system.remove_file(path).unwrap());
            node.start_process().await.unwrap();
            // In virtual time, and shorter than the connect timeout.
            time::sleep(Duration::from_millis(2500)).await;
            assert!(!list_layer_files(node).is_empty(), "attempt_index={attempt_index}");
        }
    });
}

#[test]
fn keep_the_files_of_a_corrupt_manifest_until_the_repair_ends() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let (node, peers) = fixture.nodes.storage_nodes.split_first().unwrap();
        peers.iter().for_each(|peer| peer.host.crash_process());
        let layer_file = list_layer_files(node).remove(0);
        node.host.get_disk().flip_bit("/data/layers/manifest".as_ref(), 100);
        node.start_process();
        time::sleep(SETTLING_DURATION).await;
        assert!(list_layer_files(node).contains(&layer_file));
        peers.iter().for_each(|peer| drop(peer.start_process()));
        let is_deleted = async || !list_layer_files(node).contains(&layer_file);
        wait_until("the quarantined file is deleted", is_deleted).await;
        peers.iter().for_each(|peer| peer.host.crash_process());
        fixture.tenant.verify_pages().await;
    });
}

/// A storage node that stores only an LSN, and whose status responses a test can delay.
#[derive(Default)]
struct MockStorage {
    durable_lsn: Lsn,
    is_delaying: bool,
    delayed_response_count: usize,
}

async fn start_mock_storage(node: &TestNode) -> Arc<watch::Sender<MockStorage>> {
    let mock = Arc::new(watch::Sender::new(MockStorage::default()));
    let (environment, config, state) =
        (node.host.start_process(), node.config.clone(), mock.clone());
    let start_process = async move {
        let listener = environment.network.listen(&config.descriptor.address).await.unwrap();
        let started = start_node(environment, listener, config, async move |_, router| {
            router.add_route(state.clone(), async |state, RepairSegments { repairs, .. }| {
                state.send_modify(|state| state.durable_lsn = repairs[0].min_lsn);
                Ok(())
            });
            router.add_route((), async |(), IngestRecords { .. }| {
                Ok(IngestResponse {
                    incarnation: 1,
                    rejected: Vec::new(),
                    missing_chunks: Vec::new(),
                })
            });
            router.add_route(state, async |state, GetSegmentStatus { segments, .. }| {
                let durable_lsn = state.borrow().durable_lsn;
                let status =
                    SegmentStatus { applied_lsn: durable_lsn, durable_lsn, ..Default::default() };
                if state.borrow().is_delaying && !segments.is_empty() {
                    state.send_modify(|state| state.delayed_response_count += 1);
                    drop(state.subscribe().wait_for(|state| !state.is_delaying).await);
                } else if state.borrow().delayed_response_count > 0 {
                    std::future::pending::<()>().await;
                }
                let (statuses, disk_space) = (vec![status; segments.len()], Default::default());
                Ok(SegmentStatusResponse {
                    incarnation: 1,
                    statuses,
                    disk_space,
                    limits: Default::default(),
                })
            });
            Ok(())
        });
        started.await.unwrap();
    };
    node.host.run_task(start_process).await;
    mock
}

#[test]
fn ignore_a_report_from_before_a_replica_was_dropped_and_added_again() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation).await;
        let mock_node = TestNode::new(&simulation, NodeRole::Storage, 3);
        let mock = start_mock_storage(&mock_node).await;
        let mock_id = fixture.find_node_id(&mock_node).await;
        let real_id = fixture.find_node_id(&fixture.nodes.storage_nodes[0]).await;
        fixture.set_draining(real_id, true).await;
        wait_until("the real node is dropped", async || !fixture.is_replica(real_id).await).await;

        // The backlog makes the leader poll the segment.
        fixture.tenant.write_pages(0..1, 1).await.unwrap();
        mock.send_modify(|mock| mock.is_delaying = true);
        wait_until("a report is delayed", async || mock.borrow().delayed_response_count > 0).await;
        fixture.set_draining(real_id, false).await;
        fixture.set_draining(mock_id, true).await;
        wait_until("the mock is dropped", async || !fixture.is_replica(mock_id).await).await;
        fixture.set_draining(mock_id, false).await;
        fixture.set_draining(real_id, true).await;
        wait_until("the mock is added", async || fixture.is_replica(mock_id).await).await;
        assert_eq!(mock.borrow().delayed_response_count, 1, "the delayed request has timed out");
        mock.send_modify(|mock| mock.is_delaying = false);
        time::sleep(SETTLING_DURATION).await;
        assert!(fixture.is_replica(real_id).await);
    });
}

#[test]
fn approve_no_removal_for_a_node_that_knows_other_log_replicas() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let (cluster, partition_id) =
            (&fixture.nodes.cluster, fixture.segment.tenant_id.get_initial_partition_id());
        let mut request = ApproveRemovals {
            partition_id,
            node_id: NodeId(99),
            copies: vec![(fixture.segment, SegmentStatus::default())],
            partition_addresses: cluster.get_map().list_replica_addresses(partition_id),
        };
        assert_eq!(
            cluster.query_partition(partition_id, &request).await.unwrap(),
            [fixture.segment]
        );
        request.partition_addresses[2] = "Log3:1".to_owned();
        assert_eq!(cluster.query_partition(partition_id, &request).await.unwrap(), []);
    });
}

#[test]
fn read_an_export_after_the_purge_of_its_branch() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 1).await.unwrap();
        tenant.fork_branch("exported").await.unwrap();
        let mut address = tenant.get_main_address();
        address.name = "exported".to_owned();
        let base = tenant.client.open_snapshot(&address, Position::Head).await.unwrap();
        tenant.commit_pages(base, 0..1, 2).await.unwrap();
        let snapshot = tenant.client.open_export_snapshot(&address, Position::Head).await.unwrap();
        tenant.delete_branch("exported").await.unwrap();
        time::sleep(SETTLING_DURATION).await;
        assert!(snapshot.read_page_uncached(0).await.unwrap() == generate_page(0, 2));
    });
}
