use std::{cell::Cell, time::Duration};

use pagefork_layers::tenant_model::ROOT_TIMELINE_ID as ROOT_ID;
use pagefork_protocol::storage::{IngestRecords, ReadPages, SegmentChange};
use pagefork_simulated_platform::run_simulation;
use pagefork_types::{ErrorCode, Lsn, PageBatch};

use crate::cluster::TestCluster;

#[test]
fn wait_for_ancestors_or_fail_after_a_power_loss() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        let mut position = cluster.overwrite_pages(1, 0..40);
        cluster.deliver_records(0, 1).await;
        cluster.wait_until_durable(0, 1).await;
        for level in 0..30 {
            let mut model = cluster.get_tenant(1);
            let id = model.fork_timeline(position);
            position =
                if level % 3 == 0 { model.edit_pages(id, [level]) } else { model.get_head(id) };
        }
        cluster.deliver_records(0, 1).await;
        cluster.restart_node(0).await;

        // Node 0 is behind, and node 1 lacks the segment.
        for index in 0..2 {
            let error = cluster.read_position(index, 1, position).await.unwrap_err();
            assert_eq!(error.code, ErrorCode::Unavailable);
            let read = cluster.read_position(index, 1, position);
            let (result, ()) = tokio::join!(biased; read, cluster.deliver_records(index, 1));
            result.unwrap();
        }
    });
}

#[test]
fn read_exactly_during_continuous_compaction_and_restarts() {
    for seed in 0..4 {
        run_simulation(seed, async |simulation| {
            let cluster = TestCluster::start(&simulation, |config| {
                (config.cache_bytes, config.min_merge_layers) = (Some(1), 2);
                config.flush_age = Duration::from_millis(50);
                config.sweep_interval = Duration::from_millis(100);
                config.store.max_open_files = 2;
            })
            .await;
            cluster.hosts[0].set_job_delay(Duration::ZERO..=Duration::from_millis(10));
            let first_position = cluster.overwrite_pages(1, 200..300);
            let child_id = cluster.get_tenant(1).fork_timeline(first_position);
            let (delivered_position, mut collection_count) = (Cell::new(first_position), 0);
            for _ in 0..4 {
                cluster.deliver_records(0, 1).await;
                let is_writing = Cell::new(true);
                let write_pages = async {
                    for round in 0..40 {
                        cluster.get_tenant(1).edit_pages(child_id, [200 + round, 299]);
                        let position = cluster.overwrite_pages(1, 230 + round..260 + round);
                        cluster.deliver_records(0, 1).await;
                        let previous_lsn = delivered_position.replace(position).1;
                        cluster.get_tenant(1).set_retained_from(ROOT_ID, Some(previous_lsn));
                    }
                    is_writing.set(false);
                };
                let read_pages = async {
                    while is_writing.get() {
                        let child_head = cluster.get_tenant(1).get_head(child_id);
                        for position in [first_position, delivered_position.get(), child_head] {
                            if let Err(error) = cluster.read_position(0, 1, position).await {
                                assert!(!cluster.get_tenant(1).is_retained(position), "{error}");
                                assert_eq!(error.code, ErrorCode::PositionNotRetained);
                            }
                        }
                    }
                };
                tokio::join!(biased; write_pages, read_pages);
                let statistics = cluster.get_statistics(0).await;
                collection_count += statistics.compaction_count + statistics.collection_count;
                cluster.restart_node(0).await;
            }
            assert!(collection_count > 0, "no compaction raced the reads");
            cluster.deliver_records(0, 1).await;
            cluster.check_retained_positions(0, 1).await;
        });
    }
}

#[test]
fn refuse_gaps_and_malformed_requests() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, |_| ()).await;
        let positions = [(); 3].map(|()| cluster.overwrite_pages(1, 0..4));
        let records = cluster.get_tenant(1).records.values().next().unwrap().clone();
        let mut malformed_record = records[1].clone();
        if let SegmentChange::Commit { pages, .. } = &mut malformed_record.change {
            *pages = PageBatch::from_bytes(pages.as_bytes().slice(..100));
        }
        let key = records[0].segment;
        for (records, applied_lsn) in [
            (vec![records[1].clone()], Lsn::ZERO),
            (vec![records[0].clone(), records[0].clone(), records[2].clone()], positions[0].1),
            (vec![malformed_record], positions[0].1),
        ] {
            let response =
                cluster.call(0, &IngestRecords { records, leader_partition: None }).await.unwrap();
            assert_eq!(response.rejected, [(key, applied_lsn)]);
        }

        let request = cluster.get_tenant(1).create_read(positions[0], vec![0]).unwrap();
        let mut cyclic_request = request.clone();
        cyclic_request.timeline.parent_id = Some(ROOT_ID);
        for (request, expected_code) in [
            (ReadPages { page_numbers: vec![2, 1], ..request.clone() }, ErrorCode::InvalidArgument),
            (ReadPages { page_numbers: vec![256], ..request.clone() }, ErrorCode::InvalidArgument),
            (ReadPages { page_numbers: vec![0; 257], ..request.clone() }, ErrorCode::TooLarge),
            (ReadPages { wait_lsn: Lsn::ZERO, ..request }, ErrorCode::InvalidArgument),
            (cyclic_request, ErrorCode::InvalidArgument),
        ] {
            assert_eq!(cluster.call(0, &request).await.unwrap_err().code, expected_code);
        }
        cluster.deliver_records(0, 1).await;
        cluster.check_retained_positions(0, 1).await;
    });
}
