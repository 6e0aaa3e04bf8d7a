//! Large commits whose chunks go directly to storage nodes, which fail at each step.

use std::{ops::Range, sync::Arc, time::Duration};

use pagefork_controller::PartitionCount;
use pagefork_log::GetPartitionStatistics;
use pagefork_protocol::{
    cluster::{DrainNode, NodeRole},
    quota::Quota,
    record::{Commit, Record},
    retention::ListReplicas,
    tenant::{Principal, TenantSettingsUpdate, TimelineAttributes},
    verification::CountSegments,
};
use pagefork_simulated_platform::{DiskOperation, Simulation, run_simulation};
use pagefork_store_client::{ChunkRoute, StageWriter};
use pagefork_types::{
    ErrorCode, PageBatchBuilder, PageNumber, PartitionId, Result, SegmentIndex, SegmentKey,
    TenantId,
};
use tokio::time::{self, Instant};

use crate::{
    cluster::{POLL_INTERVAL, RECOVERY_TIMEOUT, TestCluster, TestNode},
    tenant::{TestTenant, create_client, generate_page},
};

const PAGES_PER_CHUNK: u32 = 64;
const CHUNK_COUNT: u32 = 8;
const STAGED_PAGES: Range<PageNumber> = 16..16 + CHUNK_COUNT * PAGES_PER_CHUNK;
/// Lets every reference reach the replicas, and is far below the flush age.
const DELIVERY_DURATION: Duration = Duration::from_millis(500);

struct Fixture {
    nodes: TestCluster,
    tenant: TestTenant,
    tenant_id: TenantId,
    partition_id: PartitionId,
}

impl Fixture {
    /// The tenant has no segment yet.
    async fn start(simulation: &Simulation) -> Self {
        let nodes = TestCluster::start_with_configuration(simulation, |node| {
            node.config.memory_budget_bytes = 1 << 30;
            node.controller_config.partition_count = PartitionCount::Fixed(1);
        })
        .await;
        let tenant = TestTenant::create(&nodes, 1).await;
        let tenant_id = tenant.get_main_address().tenant_id;
        Self { nodes, tenant, tenant_id, partition_id: tenant_id.get_initial_partition_id() }
    }

    /// Stages version 1 of `STAGED_PAGES`, which the replicas then hold only in memory.
    async fn upload_chunks(&self) -> Result<StageWriter> {
        let base = self.tenant.open_head().await?;
        let mut stage = StageWriter::begin_stage(&base, Principal::Admin, false).await?;
        for start in STAGED_PAGES.step_by(PAGES_PER_CHUNK as usize) {
            let mut pages = PageBatchBuilder::default();
            for number in start..start + PAGES_PER_CHUNK {
                pages.add_page(self.tenant_id, number, &generate_page(number, 1), None);
            }
            stage.add_chunk(pages.take_batch(), ChunkRoute::Direct).await?;
        }
        time::sleep(DELIVERY_DURATION).await;
        Ok(stage)
    }

    async fn commit_stage(&mut self, stage: &StageWriter) -> Result<()> {
        let base = self.tenant.open_head().await?;
        let record = Record::Commit(Commit {
            timeline_id: base.get_info().timeline.id,
            base_lsn: base.get_info().lsn,
            attributes: TimelineAttributes { page_count: self.tenant.page_count, engine_tag: 0 },
            discards: Vec::new(),
            stage_id: Some(stage.get_stage_id()),
            pages: Default::default(),
            may_use_storage_reserve: false,
        });
        self.tenant.client.append_write_record(&base, Principal::Admin, record).await?;
        self.tenant.set_versions(STAGED_PAGES, 1);
        Ok(())
    }

    async fn sync_and_commit(&mut self, mut stage: StageWriter) {
        assert_eq!(stage.sync_chunks().await.unwrap(), u64::from(CHUNK_COUNT));
        self.commit_stage(&stage).await.unwrap();
    }

    fn restart_storage_node(&self, index: usize) {
        let node = &self.nodes.storage_nodes[index];
        node.host.get_disk().lose_power();
        node.start_process();
    }

    async fn wait_until_repaired(&self) {
        let (partition_id, deadline) = (self.partition_id, Instant::now() + RECOVERY_TIMEOUT);
        let cluster = &self.nodes.cluster;
        loop {
            time::sleep(POLL_INTERVAL * 10).await;
            let counts =
                cluster.query_partition(partition_id, &CountSegments { partition_id }).await;
            if counts.as_ref().is_ok_and(|counts| counts.degraded_count == 0) {
                return;
            }
            assert!(Instant::now() < deadline, "counts={counts:?}");
        }
    }

    /// Reads the pages from each storage node while the others are down.
    async fn verify_each_replica(&self, nodes: &[TestNode]) {
        for (index, _) in nodes.iter().enumerate() {
            let others = || nodes.iter().enumerate().filter(|&(other, _)| other != index);
            others().for_each(|(_, node)| node.host.crash_process());
            self.tenant.verify_pages().await;
            others().for_each(|(_, node)| drop(node.start_process()));
            time::sleep(Duration::from_secs(2)).await;
        }
    }

    async fn verify_repaired_replicas(&self) {
        self.wait_until_repaired().await;
        self.verify_each_replica(&self.nodes.storage_nodes).await;
    }

    async fn check_staged_pages_are_absent(&self) {
        let snapshot = self.tenant.open_head().await.unwrap();
        let page = snapshot.read_page_uncached(STAGED_PAGES.start).await.unwrap();
        assert!(page.iter().all(|&byte| byte == 0));
    }

    fn measure_storage_bytes(&self) -> u64 {
        self.nodes.storage_nodes.iter().map(|node| node.host.get_disk().get_used_bytes()).sum()
    }
}

#[test]
fn keep_a_commit_that_bypassed_the_log_through_a_power_loss_and_a_lost_disk() {
    for lost_index in 0..3 {
        run_simulation(1, async |simulation| {
            let mut fixture = Fixture::start(&simulation).await;
            fixture.tenant.write_pages(0..4096, 1).await.unwrap();
            let request = GetPartitionStatistics { partition_id: fixture.partition_id };
            let statistics = fixture.nodes.cluster.query_partition(request.partition_id, &request);
            assert!(statistics.await.unwrap().snapshot_bytes < 2 << 20);

            fixture.nodes.storage_nodes[lost_index].host.get_disk().wipe_content();
            (0..3).for_each(|index| fixture.restart_storage_node(index));
            fixture.verify_repaired_replicas().await;
        });
    }
}

#[test]
fn refuse_a_commit_whose_chunks_are_only_in_memory() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation).await;
        let stage = fixture.upload_chunks().await.unwrap();
        let error = fixture.commit_stage(&stage).await.unwrap_err();
        assert!(error.message.contains("not durable yet"), "{error}");
        fixture.sync_and_commit(stage).await;
        fixture.tenant.verify_pages().await;
    });
}

#[test]
fn commit_although_one_replica_loses_the_chunks_in_its_memory() {
    for (failed_index, is_restarted) in [(0, true), (1, true), (2, true), (0, false)] {
        run_simulation(1, async |simulation| {
            let mut fixture = Fixture::start(&simulation).await;
            let stage = fixture.upload_chunks().await.unwrap();
            fixture.nodes.storage_nodes[failed_index].host.crash_process();
            if is_restarted {
                fixture.restart_storage_node(failed_index);
                time::sleep(Duration::from_secs(5)).await;
            }
            fixture.sync_and_commit(stage).await;
            fixture.restart_storage_node(failed_index);
            fixture.verify_repaired_replicas().await;
        });
    }
}

#[test]
fn repair_each_disk_that_is_lost_between_the_sync_and_the_commit() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation).await;
        let mut stage = fixture.upload_chunks().await.unwrap();
        // Only the other two replicas sync the chunks.
        fixture.nodes.storage_nodes[0].host.crash_process();
        assert_eq!(stage.sync_chunks().await.unwrap(), u64::from(CHUNK_COUNT));
        fixture.restart_storage_node(0);
        for index in 1..3 {
            fixture.nodes.storage_nodes[index].erase_and_restart();
            fixture.wait_until_repaired().await;
        }
        fixture.commit_stage(&stage).await.unwrap();
        fixture.verify_repaired_replicas().await;
    });
}

/// No request of the stage's writer takes part, so the same holds if its query node has failed.
#[test]
fn abort_a_stage_whose_chunks_too_few_replicas_hold() {
    for (restarted_count, crashed_count) in [(2, 0), (3, 0), (1, 2)] {
        run_simulation(1, async |simulation| {
            let mut fixture = Fixture::start(&simulation).await;
            let mut stage = fixture.upload_chunks().await.unwrap();
            // This commit follows the chunks in the segment.
            fixture.tenant.write_pages(0..16, 2).await.unwrap();
            let crashed_nodes = fixture.nodes.storage_nodes[3 - crashed_count..].to_vec();
            crashed_nodes.iter().for_each(|node| node.host.crash_process());
            (0..restarted_count).for_each(|index| fixture.restart_storage_node(index));
            time::sleep(Duration::from_secs(3)).await;
            fixture.tenant.verify_pages().await;

            assert_eq!(stage.sync_chunks().await.unwrap_err().code, ErrorCode::Unavailable);
            fixture.commit_stage(&stage).await.unwrap_err();
            fixture.check_staged_pages_are_absent().await;
            crashed_nodes.iter().for_each(|node| drop(node.start_process()));
            fixture.tenant.write_pages(1000..4000, 3).await.unwrap();
            fixture.verify_repaired_replicas().await;
        });
    }
}

#[test]
fn wait_for_two_disks_but_not_for_the_third() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation).await;
        let mut stage = fixture.upload_chunks().await.unwrap();
        let disks = [0, 1].map(|index| fixture.nodes.storage_nodes[index].host.get_disk().clone());
        disks.iter().for_each(|disk| disk.set_error_probability(DiskOperation::Sync, 1.0));
        assert_eq!(stage.sync_chunks().await.unwrap_err().code, ErrorCode::Unavailable);
        fixture.commit_stage(&stage).await.unwrap_err();

        disks[0].clear_faults();
        fixture.sync_and_commit(stage).await;
        disks[1].clear_faults();
        fixture.verify_repaired_replicas().await;
    });
}

#[test]
fn wait_for_a_slow_delivery_while_it_advances() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation).await;
        // Opens the connections that are delayed.
        fixture.tenant.write_pages(0..1, 0).await.unwrap();
        time::sleep(DELIVERY_DURATION).await;
        for log_node in &fixture.nodes.log_nodes {
            for node in &fixture.nodes.storage_nodes {
                simulation.delay_responses(&log_node.host, &node.host, Duration::from_secs(1));
            }
        }
        // Each of these precedes the chunks in the segment, and takes a batch of its own.
        for version in 0..40 {
            fixture.tenant.write_pages(1000..1200, version).await.unwrap();
        }
        let (stage, start_time) = (fixture.upload_chunks().await.unwrap(), Instant::now());
        fixture.sync_and_commit(stage).await;
        // This exceeds the timeout of a stalled sync, and the lifetime of an upload without a renewal.
        assert!(start_time.elapsed() > Duration::from_secs(120), "{:?}", start_time.elapsed());
        fixture.tenant.verify_pages().await;
    });
}

#[test]
fn send_chunks_through_the_log_unless_every_replica_accepts_them() {
    let faults: [fn(&Simulation, &TestCluster); 4] = [
        |_, nodes| nodes.storage_nodes[0].host.pause_process(),
        |_, nodes| nodes.storage_nodes.iter().for_each(|node| node.host.crash_process()),
        |simulation, nodes| simulation.block_link(&nodes.query_host, &nodes.storage_nodes[1].host),
        |_, nodes| {
            let disk = nodes.storage_nodes[2].host.get_disk();
            disk.set_capacity(disk.get_used_bytes());
        },
    ];
    for inject_fault in faults {
        run_simulation(1, async |simulation| {
            let mut fixture = Fixture::start(&simulation).await;
            inject_fault(&simulation, &fixture.nodes);
            time::sleep(Duration::from_secs(1)).await;
            let mut stage = fixture.upload_chunks().await.unwrap();
            assert_eq!(stage.sync_chunks().await.unwrap(), 0);
            fixture.commit_stage(&stage).await.unwrap();

            simulation.heal_network();
            for node in &fixture.nodes.storage_nodes {
                node.host.get_disk().set_capacity(u64::MAX);
                node.start_process();
            }
            time::sleep(Duration::from_secs(5)).await;
            fixture.verify_repaired_replicas().await;
        });
    }
}

#[test]
fn commit_a_stage_whose_segment_has_moved() {
    for is_synced in [false, true] {
        run_simulation(1, async |simulation| {
            let mut fixture = Fixture::start(&simulation).await;
            let mut stage = fixture.upload_chunks().await.unwrap();
            if is_synced {
                stage.sync_chunks().await.unwrap();
            }
            let mut nodes = fixture.nodes.storage_nodes.clone();
            let address = &nodes[0].config.descriptor.address;
            let node_id = fixture.nodes.cluster.get_map().find_node(address).unwrap().id;
            let new_node = TestNode::new(&simulation, NodeRole::Storage, 3);
            new_node.start_process().await.unwrap();
            fixture.nodes.submit_request(&DrainNode { node_id, is_draining: true }).await.unwrap();
            let segment = SegmentKey { tenant_id: fixture.tenant_id, index: SegmentIndex(0) };
            let (request, deadline) = (ListReplicas { segment }, Instant::now() + RECOVERY_TIMEOUT);
            while fixture.nodes.cluster.query_tenant(&request).await.unwrap().contains(&node_id) {
                assert!(Instant::now() < deadline, "the segment has not left node_id={node_id}");
                time::sleep(POLL_INTERVAL).await;
            }
            std::mem::replace(&mut nodes[0], new_node).host.crash_process();
            fixture.sync_and_commit(stage).await;
            fixture.wait_until_repaired().await;
            fixture.verify_each_replica(&nodes).await;
        });
    }
}

#[test]
fn free_the_disk_space_of_an_abandoned_stage() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation).await;
        let mut stage = fixture.upload_chunks().await.unwrap();
        stage.sync_chunks().await.unwrap();
        assert!(fixture.measure_storage_bytes() > 6 << 20);
        // As after a crash of the query node, no record aborts the stage.
        stage.mark_committed();
        time::sleep(Duration::from_secs(120)).await;
        assert!(fixture.measure_storage_bytes() < 1 << 20, "{}", fixture.measure_storage_bytes());
    });
}

#[test]
fn charge_uploaded_chunks_to_the_storage_quota() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation).await;
        let quota = Quota::NAMES.map(|name| (name == "max_storage_bytes").then_some(20 << 20));
        let update = TenantSettingsUpdate { quota: quota.into(), ..Default::default() };
        let (client, record) = (&fixture.tenant.client, Record::UpdateTenant(update));
        client.append_record(fixture.tenant_id, Principal::Admin, record, None).await.unwrap();
        fixture.tenant.page_count = 3000;
        fixture.tenant.write_pages(0..3000, 1).await.unwrap();
        let error = fixture.tenant.write_pages(0..3000, 2).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::StorageQuotaExceeded, "{error}");
        fixture.tenant.verify_pages().await;
    });
}

#[test]
fn force_a_recovery_whose_backlog_refers_to_lost_chunks() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation).await;
        let stage = fixture.upload_chunks().await.unwrap();
        fixture.tenant.write_pages(0..16, 2).await.unwrap();
        time::sleep(DELIVERY_DURATION).await;
        fixture.nodes.log_nodes.iter().for_each(|node| node.host.crash_process());
        (0..3).for_each(|index| fixture.restart_storage_node(index));
        for (index, node) in fixture.nodes.log_nodes.iter_mut().enumerate() {
            if index > 0 {
                node.host.get_disk().wipe_content();
            }
            node.log_config.adjust_replication =
                Arc::new(|config| config.force_recovery = Some(Vec::new()));
            node.start_process();
        }
        fixture.nodes.wait_until_serving().await;
        fixture.tenant.client =
            create_client(&fixture.nodes.query_host, fixture.nodes.cluster.clone());
        fixture.commit_stage(&stage).await.unwrap_err();
        fixture.check_staged_pages_are_absent().await;
        fixture.verify_repaired_replicas().await;
    });
}
