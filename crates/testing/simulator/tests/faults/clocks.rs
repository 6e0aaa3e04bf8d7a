//! Reads at a timestamp while the log nodes' clocks disagree.

use std::time::Duration;

use pagefork_platform::Clock;
use pagefork_protocol::tenant::Position;
use pagefork_simulated_platform::run_simulation;
use pagefork_types::ErrorCode;
use tokio::time;

use crate::{cluster::TestCluster, tenant::TestTenant};

#[test]
fn wait_for_the_clocks_to_reach_a_current_timestamp() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 1).await.unwrap();
        let head_lsn = tenant.open_head().await.unwrap().get_info().lsn;
        cluster.log_nodes.iter().for_each(|node| node.host.crash_process());
        cluster.log_nodes[0].host.set_clock_offset(-3_000_000);
        time::sleep(Duration::from_secs(10)).await;
        for node in &cluster.log_nodes[..2] {
            node.start_process().await.unwrap();
        }
        let open_snapshot = async |offset| {
            let position = Position::Timestamp(cluster.query_host.get_time() + offset);
            let result = tenant.client.open_snapshot(&tenant.get_main_address(), position).await;
            result.map(|snapshot| snapshot.get_info().lsn).map_err(|error| error.code)
        };
        assert_eq!(open_snapshot(Duration::ZERO).await, Ok(head_lsn));

        cluster.log_nodes[2].start_process();
        assert_eq!(open_snapshot(Duration::from_secs(60)).await, Err(ErrorCode::InvalidArgument));
    });
}

#[test]
fn open_an_export_while_no_majority_of_clocks_agrees() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 1).await.unwrap();
        cluster.log_nodes[0].host.set_clock_offset(5_000_000);
        cluster.log_nodes[1].host.set_clock_offset(-5_000_000);
        time::sleep(Duration::from_secs(5)).await;
        tenant.fork_branch("refused").await.unwrap_err();
        let address = tenant.get_main_address();
        let snapshot = tenant.client.open_export_snapshot(&address, Position::Head).await.unwrap();
        snapshot.read_page_uncached(0).await.unwrap();
    });
}

#[test]
fn confirm_no_wrong_clock_by_the_old_report_of_a_stopped_replica() {
    for wrong_index in 0..2 {
        run_simulation(0, async move |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let mut tenant = TestTenant::create(&cluster, 1).await;
            tenant.write_pages(0..1, 1).await.unwrap();
            let expected_lsn = tenant.open_head().await.unwrap().get_info().lsn;
            time::sleep(Duration::from_secs(5)).await;
            cluster.log_nodes[2].host.crash_process();
            time::sleep(Duration::from_secs(400)).await;
            cluster.log_nodes[wrong_index].host.set_clock_offset(-80_000);
            time::sleep(Duration::from_secs(4)).await;

            let position = Position::Timestamp(cluster.query_host.get_time());
            time::sleep(Duration::from_millis(40)).await;
            tenant.write_pages(0..1, 2).await.unwrap();
            let snapshot = tenant.client.open_snapshot(&tenant.get_main_address(), position).await;
            assert_eq!(snapshot.unwrap().get_info().lsn, expected_lsn);
        });
    }
}

#[test]
#[should_panic(expected = "no majority of the clocks")]
fn expect_failure_long_outage_and_a_wrong_clock_stop_writes() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let tenant = TestTenant::create(&cluster, 1).await;
        cluster.log_nodes[2].host.crash_process();
        cluster.log_nodes[1].host.set_clock_offset(3600 * 1_000_000);
        // Only the log takes part, and the other nodes would slow the simulation.
        (cluster.controllers.iter().chain(&cluster.storage_nodes))
            .for_each(|node| node.host.pause_process());
        time::sleep(Duration::from_secs(45 * 60)).await;
        tenant.fork_branch("job").await.unwrap();
    });
}
