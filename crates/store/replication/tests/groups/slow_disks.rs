//! Elections while vote syncs are slow, and afterwards.

use std::time::Duration;

use tokio::time::{self, Instant};

use crate::cluster::{Cluster, run_seeds};

const SLOW_JOB_DELAY: Duration = Duration::from_secs(1);
const DEFAULT_MAX_JOB_DELAY: Duration = Duration::from_millis(2);
const MAX_FAILOVER_DURATION: Duration = Duration::from_secs(1);

async fn assert_timely_failover(cluster: &mut Cluster) {
    let start_time = Instant::now();
    cluster.commit_numbers(1).await;
    let duration = start_time.elapsed();
    assert!(duration < MAX_FAILOVER_DURATION, "the failover took {duration:?} of virtual time");
}

/// Transfers leadership from node 0 to node 1. The disk jobs that node 2 starts before the end of the
/// transfer, or within `slow_duration` after it, are slow.
async fn elect_leader_with_slow_follower(cluster: &mut Cluster, slow_duration: Duration) {
    cluster.start_with_commits(3).await;
    cluster.nodes[2].host.set_job_delay(SLOW_JOB_DELAY..=SLOW_JOB_DELAY);
    cluster.set_members(&[1, 0, 2]);
    cluster.wait_until("leadership transfer", |cluster| cluster.nodes[1].is_leader()).await;
    time::sleep(slow_duration).await;
    cluster.nodes[2].host.set_job_delay(Duration::ZERO..=DEFAULT_MAX_JOB_DELAY);
}

#[test]
fn delay_no_failover_after_a_completed_election_with_slow_syncs() {
    run_seeds(12, (3, 3), async |cluster, seed| {
        elect_leader_with_slow_follower(cluster, Duration::from_millis(seed % 4 * 700)).await;
        time::sleep(SLOW_JOB_DELAY + Duration::from_millis(200)).await;
        cluster.nodes[1].host.crash_process();
        assert_timely_failover(cluster).await;
    });
}

#[test]
fn delay_no_failover_after_one_slow_sync_during_which_the_leader_crashed() {
    run_seeds(12, (3, 3), async |cluster, seed| {
        cluster.start_with_commits(3).await;
        let mut leadership = cluster.nodes[0].get_group().subscribe_to_leadership();
        cluster.set_members(&[1, 0, 2]);
        leadership.wait_for(Option::is_none).await.unwrap();
        // The offset selects which sync of the election is slow.
        time::sleep(Duration::from_millis(seed)).await;
        cluster.nodes[2].host.set_job_delay(SLOW_JOB_DELAY..=SLOW_JOB_DELAY);
        let mut leadership = cluster.nodes[1].get_group().subscribe_to_leadership();
        leadership.wait_for(Option::is_some).await.unwrap();
        cluster.nodes[1].host.crash_process();
        cluster.nodes[2].host.set_job_delay(Duration::ZERO..=DEFAULT_MAX_JOB_DELAY);
        time::sleep(SLOW_JOB_DELAY).await;
        assert_timely_failover(cluster).await;
    });
}

#[test]
fn delay_no_failover_of_a_healthy_quorum_for_one_slow_disk() {
    run_seeds(20, (5, 5), async |cluster, seed| {
        cluster.start_with_commits(3).await;
        let job_delay = Duration::from_millis([100, 300, 1000, 100_000][seed as usize % 4]);
        cluster.nodes[seed as usize % 5].host.set_job_delay(job_delay..=job_delay);
        cluster.nodes[0].host.crash_process();
        assert_timely_failover(cluster).await;
    });
}

#[test]
fn elect_a_leader_whose_quorum_needs_slow_disks() {
    run_seeds(12, (3, 3), async |cluster, seed| {
        cluster.start_with_commits(3).await;
        let min_job_delay = Duration::from_millis([125, 250, 500][seed as usize % 3]);
        for node in &cluster.nodes[1 + seed as usize % 2..] {
            node.host.set_job_delay(min_job_delay..=2 * min_job_delay);
        }
        cluster.nodes[0].host.crash_process();
        cluster.commit_numbers(1).await;
    });
}

#[test]
fn elect_a_leader_while_every_sync_takes_seconds() {
    run_seeds(12, (3, 3), async |cluster, seed| {
        cluster.start_with_commits(3).await;
        let job_delay = Duration::from_millis([2200, 3500, 4800][seed as usize % 3]);
        for node in &cluster.nodes[1..] {
            node.host.set_job_delay(job_delay..=job_delay);
        }
        cluster.nodes[0].host.crash_process();
        time::sleep(job_delay * 20).await;
        assert!(cluster.nodes[1..].iter().any(|node| node.is_leader()), "job_delay={job_delay:?}");
    });
}

#[test]
fn keep_a_leader_while_every_sync_exceeds_the_stall_timeout() {
    run_seeds(12, (3, 3), async |cluster, seed| {
        cluster.start_with_commits(3).await;
        let job_delay = Duration::from_millis([5500, 6000, 8000][seed as usize % 3]);
        for node in &cluster.nodes[1..] {
            node.host.set_job_delay(job_delay..=job_delay);
        }
        cluster.nodes[0].host.crash_process();
        time::sleep(job_delay * 20).await;
        assert!(cluster.nodes[1..].iter().any(|node| node.is_leader()), "job_delay={job_delay:?}");
    });
}
