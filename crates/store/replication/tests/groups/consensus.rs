//! Commits, reads and time while nodes crash, pause and are cut off.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join_all, try_join_all};
use pagefork_replication::{MAX_COMMAND_BYTES, StateMachine};
use pagefork_types::ErrorCode;
use tokio::time::{self, Instant};

use crate::cluster::{Cluster, run_seeds};

#[test]
fn apply_commands_in_call_order_in_groups_of_1_3_and_5() {
    for size in [1, 3, 5] {
        run_seeds(2, (size, size), async |cluster, _| {
            cluster.start_with_commits(0).await;
            let group = cluster.nodes[0].get_group();
            let proposals = (0..2000).map(|number| group.propose((number, vec![1; 500].into())));
            assert_eq!(try_join_all(proposals).await.unwrap(), Vec::from_iter(0..2000));
            cluster.wait_for_convergence().await;
            cluster.nodes[0].confirm_leadership().await.unwrap();
            let last_list = cluster.nodes[size - 1].get_list();
            assert_eq!(last_list.capture_snapshot(), Vec::from_iter(0..2000));
        });
    }
}

#[test]
fn name_the_leader_on_a_follower() {
    run_seeds(1, (3, 3), async |cluster, _| {
        cluster.start_with_commits(1).await;
        let expected_code = ErrorCode::NotLeader { leader_address: Some("host0:1".to_owned()) };
        assert_eq!(cluster.propose_at(1).await.unwrap_err().code, expected_code);
        assert_eq!(cluster.nodes[2].confirm_leadership().await.unwrap_err().code, expected_code);
    });
}

#[test]
fn refuse_oversized_commands_and_bound_the_queue() {
    run_seeds(1, (1, 1), async |cluster, _| {
        cluster.nodes[0].config.max_queued_proposal_bytes = 10_000;
        cluster.start_with_commits(0).await;
        let group = cluster.nodes[0].get_group();
        let oversized_command = (0, Bytes::from(vec![0; MAX_COMMAND_BYTES]));
        assert_eq!(group.propose(oversized_command).await.unwrap_err().code, ErrorCode::TooLarge);

        let proposals = (0..20).map(|number| group.propose((number, vec![1; 1000].into())));
        let results = join_all(proposals).await;
        assert_eq!(results[19].as_ref().unwrap_err().code, ErrorCode::Unavailable);
        assert_eq!(cluster.nodes[0].get_list().capture_snapshot(), Vec::from_iter(0..10));
    });
}

#[test]
fn resume_commits_within_a_second_of_a_killed_or_paused_leader() {
    run_seeds(20, (3, 3), async |cluster, seed| {
        cluster.start_with_commits(3).await;
        cluster.commit_numbers(1).await;
        let (host, start) = (cluster.nodes[0].host.clone(), Instant::now());
        if seed % 2 == 0 {
            host.crash_process()
        } else {
            host.pause_process()
        }
        cluster.commit_numbers(1).await;
        assert!(start.elapsed() < Duration::from_secs(1), "virtual time: {:?}", start.elapsed());
        host.resume_process();
        cluster.start_with_commits(3).await;
    });
}

#[test]
fn keep_the_leader_while_a_follower_is_cut_off_and_returns() {
    run_seeds(3, (3, 3), async |cluster, _| {
        cluster.start_with_commits(1).await;
        let leadership = cluster.nodes[0].get_group().subscribe_to_leadership();
        cluster.isolate_node(2);
        cluster.assert_no_leader(&[1, 2]).await;
        cluster.simulation.heal_network();
        cluster.start_with_commits(3).await;
        assert!(!leadership.has_changed().unwrap());
    });
}

#[test]
fn fail_proposals_and_reads_promptly_without_a_quorum() {
    run_seeds(3, (3, 3), async |cluster, _| {
        cluster.start_with_commits(1).await;
        cluster.isolate_node(0);
        let start = Instant::now();
        let proposal = cluster.nodes[0].get_group().propose((0, Bytes::new()));
        assert!(cluster.nodes[0].confirm_leadership().await.is_err());
        assert_eq!(proposal.await.unwrap_err().code, ErrorCode::OutcomeUnknown);
        assert!(
            start.elapsed() < Duration::from_millis(1100),
            "virtual time: {:?}",
            start.elapsed()
        );
        let error = cluster.propose_at(0).await.unwrap_err();
        assert!(matches!(error.code, ErrorCode::NotLeader { .. }), "{error:?}");
    });
}

#[test]
fn keep_acknowledged_commits_when_the_live_nodes_swap() {
    run_seeds(5, (3, 3), async |cluster, _| {
        cluster.start_with_commits(3).await;
        cluster.nodes[2].host.crash_process();
        cluster.commit_numbers(3).await;
        cluster.nodes[1].host.crash_process();
        assert!(cluster.propose_at(0).await.is_err());
        cluster.nodes[0].host.crash_process();
        cluster.start_node(2).await;
        cluster.assert_no_leader(&[2]).await;
        cluster.start_node(1).await;
        cluster.commit_numbers(3).await;
        cluster.start_with_commits(3).await;
    });
}

#[test]
fn refuse_reads_on_a_leader_that_was_paused_and_replaced() {
    run_seeds(10, (3, 3), async |cluster, seed| {
        cluster.start_with_commits(1).await;
        let (host, group) = (cluster.nodes[0].host.clone(), cluster.nodes[0].get_group().clone());
        // The pause catches a round at a different stage for each seed. Its responses arrive late.
        host.spawn_task(async move { while group.confirm_leadership().await.is_ok() {} });
        time::sleep(Duration::from_millis(10 + seed)).await;
        host.pause_process();
        cluster.set_members(&[1, 2, 0]);
        cluster.commit_numbers(3).await;
        host.resume_process();
        assert!(cluster.nodes[0].confirm_leadership().await.is_err());
        cluster.wait_for_convergence().await;
    });
}

#[test]
fn ignore_one_clock_that_is_a_year_ahead() {
    const YEAR_MICROS: i64 = 365 * 86_400 * 1_000_000;
    run_seeds(3, (3, 3), async |cluster, seed| {
        cluster.nodes[seed as usize].host.set_clock_offset(YEAR_MICROS);
        cluster.start_with_commits(3).await;
        cluster.nodes[2].host.crash_process();
        time::sleep(Duration::from_secs(5)).await;
        cluster.commit_numbers(1).await;
        let applied_time = *cluster.nodes[0].get_list().latest_time.lock();
        let true_time = cluster.simulation.get_time();
        assert!(applied_time <= true_time + Duration::from_millis(50), "{applied_time:?}");
        assert!(applied_time >= true_time - Duration::from_millis(500), "{applied_time:?}");
    });
}

#[test]
fn advance_the_time_while_one_clock_is_behind_and_another_member_is_down() {
    run_seeds(6, (3, 3), async |cluster, seed| {
        cluster.start_with_commits(3).await;
        time::sleep(Duration::from_secs(1)).await;
        let (slow_index, stopped_index) = (seed as usize % 3, (seed + 1 + seed / 3) as usize % 3);
        cluster.nodes[slow_index].host.set_clock_offset(-365 * 24 * 3600 * 1_000_000);
        cluster.nodes[stopped_index].host.crash_process();
        for _ in 0..10 {
            time::sleep(Duration::from_secs(2)).await;
            cluster.commit_numbers(1).await;
            let leader = cluster.nodes.iter().find(|node| node.is_leader()).unwrap();
            let (applied_time, true_time) =
                (*leader.get_list().latest_time.lock(), cluster.simulation.get_time());
            let expected_range = true_time - Duration::from_millis(500)..=true_time;
            assert!(expected_range.contains(&applied_time), "{applied_time:?}, {true_time:?}");
        }
    });
}

/// Commits one number, and asserts that its entry is dated between the proposal and the response.
async fn check_entry_time(cluster: &mut Cluster) {
    cluster.commit_numbers(1).await;
    let index = cluster.nodes.iter().position(|node| node.is_leader()).unwrap();
    let start_time = cluster.simulation.get_time();
    cluster.propose_at(index).await.unwrap();
    let entry_time = *cluster.nodes[index].get_list().latest_time.lock();
    let expected_range = start_time..=cluster.simulation.get_time();
    assert!(expected_range.contains(&entry_time), "{entry_time:?}, expected {expected_range:?}");
}

#[test]
fn date_no_entry_before_its_proposal_when_the_clock_of_the_leader_is_wrong() {
    run_seeds(4, (3, 3), async |cluster, seed| {
        cluster.simulation.set_network_delay(Duration::from_millis(20)..=Duration::from_millis(30));
        cluster.nodes[0].host.set_clock_offset([-2_000_000, 2_000_000][seed as usize % 2]);
        cluster.start_with_commits(3).await;
        check_entry_time(cluster).await;
    });
}

#[test]
fn refuse_commands_while_no_majority_of_the_clocks_agrees() {
    run_seeds(4, (3, 3), async |cluster, seed| {
        cluster.start_with_commits(3).await;
        cluster.nodes.iter().for_each(|node| node.host.crash_process());
        time::sleep(Duration::from_secs(60)).await;
        let offset_micros = [-30_000_000, 30_000_000][seed as usize / 2];
        cluster.nodes[seed as usize % 2].host.set_clock_offset(offset_micros);
        cluster.start_node(0).await;
        cluster.start_node(1).await;
        cluster.wait_until("node 0 leads", |cluster| cluster.nodes[0].is_leader()).await;
        let error = cluster.propose_at(0).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::Unavailable);
        assert!(error.message.contains("clocks"), "{error}");
        cluster.start_node(2).await;
        check_entry_time(cluster).await;
    });
}

const DAY_MICROS: i64 = 86_400 * 1_000_000;

/// A suspension stops the monotonic clocks, so every wall clock appears to step forward.
#[test]
fn date_no_entry_before_its_proposal_after_a_suspension() {
    for size in [1, 3, 5] {
        run_seeds(2, (size, size), async |cluster, _| {
            cluster.start_with_commits(3).await;
            cluster.nodes.iter().for_each(|node| node.host.set_clock_offset(DAY_MICROS));
            let offset = Duration::from_micros(DAY_MICROS as u64);
            let start_time = cluster.simulation.get_time() + offset;
            cluster.propose_at(0).await.unwrap();
            let entry_time = *cluster.nodes[0].get_list().latest_time.lock();
            let expected_range = start_time..=cluster.simulation.get_time() + offset;
            assert!(expected_range.contains(&entry_time), "{entry_time:?}, {expected_range:?}");
        });
    }
}

#[test]
fn refuse_commands_while_all_clocks_differ() {
    run_seeds(6, (3, 3), async |cluster, seed| {
        let step_micros = [DAY_MICROS, -DAY_MICROS][seed as usize / 3];
        for (index, node) in (seed..).zip(&cluster.nodes) {
            node.host.set_clock_offset(step_micros * (index % 3) as i64);
        }
        cluster.start_with_commits(0).await;
        time::sleep(Duration::from_secs(2)).await;
        let error = cluster.propose_at(0).await.unwrap_err();
        assert!(error.message.contains("clocks"), "{error}");
        assert!(cluster.nodes[0].get_group().get_quorum_time() <= cluster.simulation.get_time());
    });
}

#[test]
fn forget_the_wrong_clock_of_a_stopped_member() {
    run_seeds(2, (3, 3), async |cluster, seed| {
        cluster.nodes[2].host.set_clock_offset(DAY_MICROS);
        cluster.start_with_commits(3).await;
        cluster.nodes[2].host.crash_process();
        time::sleep(Duration::from_secs(3)).await;
        cluster.nodes[seed as usize].host.set_clock_offset(DAY_MICROS);
        time::sleep(Duration::from_secs(1)).await;
        let error = cluster.propose_at(0).await.unwrap_err();
        assert!(error.message.contains("clocks"), "{error}");
    });
}
