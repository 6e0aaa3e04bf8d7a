//! Runs the demo and each benchmark at a tiny scale, and asserts on correctness fields only.

use std::process::{Output, Stdio};

use pagefork_launcher::NodeRole;
use pagefork_test_support::capture_output;
use pagefork_test_support::{TEST_TIMEOUT, TestCluster, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
};

const BINARY_PATH: &str = env!("CARGO_BIN_EXE_pagefork");
/// The TTL is 6 s, which leaves a loaded machine time to finish a job.
const TINY_BRANCH_JOBS: &str = "bench branch-jobs --tenants 3 --data-megabytes 4 --warm-up 0.5 \
    --duration 3 --lifetime-scale 0.1 --request-timeout 60";

/// Returns a command whose temporary files go to the returned directory.
fn create_command(arguments: &str) -> (Command, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(BINARY_PATH);
    command.args(arguments.split_whitespace()).env("TMPDIR", directory.path()).kill_on_drop(true);
    (command, directory)
}

fn count_entries(directory: &TempDir) -> usize {
    std::fs::read_dir(directory).unwrap().count()
}

async fn run_command(arguments: &str) -> String {
    let (mut command, directory) = create_command(arguments);
    let Output { status, stdout, stderr } = command.output().await.unwrap();
    assert!(status.success(), "{status}: {}", String::from_utf8_lossy(&stderr));
    assert_eq!(count_entries(&directory), 0, "temporary files remain");
    String::from_utf8(stdout).unwrap()
}

async fn run_benchmark(arguments: &str) -> Value {
    serde_json::from_str(&run_command(arguments).await).unwrap()
}

fn assert_jobs_are_verified(report: &Value) {
    assert_eq!(report["wrong_answers"], 0, "{report}");
    assert!(report["verified_jobs"].as_u64() > Some(0), "{report}");
}

async fn run_page_benchmark(arguments: &str) -> Value {
    let report = run_benchmark(arguments).await;
    assert!(report["verified_pages"].as_u64() > Some(0), "{report}");
    report
}

#[tokio::test]
async fn run_hot_branch() {
    let report = run_benchmark("bench hot-branch --clients 16 --duration 0.5").await;
    assert!(report["verified_commits"].as_u64() > Some(0), "{report}");
}

#[tokio::test]
async fn run_demo() {
    let output = run_command("demo").await;
    let line = output.lines().find(|line| line.starts_with("Wrong answers"));
    assert_eq!(line.and_then(|line| line.split_whitespace().last()), Some("0"), "{output}");
}

#[tokio::test]
async fn run_backup() {
    let arguments = "bench backup --data-megabytes 4 --changed-pages 8 --idle-tenants 3";
    let report = run_page_benchmark(arguments).await;
    let read_pages = report["second_backup"]["output"]["read_pages"].as_u64();
    assert!(matches!(read_pages, Some(8 | 9)), "{report}");
}

#[tokio::test]
async fn run_branch_jobs_at_url_and_remove_tenants() {
    let cluster = TestCluster::start(BINARY_PATH).await;
    let description = cluster.get_description();
    let arguments = format!("{TINY_BRANCH_JOBS} --rate 20 --url {}", description.url);
    let (mut command, _directory) = create_command(&arguments);
    let output = capture_output(command.env("PAGEFORK_TOKEN", description.admin_token)).await;
    let report = serde_json::from_str(&output.unwrap()).unwrap();
    assert_jobs_are_verified(&report);
    assert_eq!(report["jobs_per_core_second"], Value::Null);
    assert_eq!(cluster.client.list_all_tenants(false).await.unwrap(), []);
}

#[tokio::test]
async fn merge_shards_into_the_jobs_of_one_generator() {
    let (cluster, directory) =
        (TestCluster::start(BINARY_PATH).await, tempfile::tempdir().unwrap());
    let description = cluster.get_description();
    let run_generator = async |flags: &str| {
        let (mut command, _directory) = create_command(&format!(
            "{TINY_BRANCH_JOBS} --depth 2 --trial-rates 10 --trial-duration 1.5 --rate 20 --url {} {flags}",
            description.url
        ));
        capture_output(command.env("PAGEFORK_TOKEN", &description.admin_token)).await.unwrap()
    };
    let run_shard = async |index| {
        let path = directory.path().join(format!("{index}.json"));
        std::fs::write(&path, run_generator(&format!("--shard {index}/2")).await).unwrap();
        path.display().to_string()
    };
    let (first_path, second_path) = tokio::join!(run_shard(0), run_shard(1));
    assert_eq!(cluster.client.list_all_tenants(false).await.unwrap(), []);
    let merged = run_benchmark(&format!("bench merge {second_path} {first_path}")).await;
    assert_jobs_are_verified(&merged);
    for (kind, stage) in [("fork", "append"), ("sqlite_read", "lookup"), ("sqlite_write", "append")]
    {
        assert!(merged["stages"][kind]["all"]["stage_ms"][stage].as_f64() > Some(0.0), "{merged}");
    }
    let expected: Value = serde_json::from_str(&run_generator("").await).unwrap();
    for pointer in ["/arrived_jobs", "/latencies/dispatch/count", "/data_bytes", "/trials/0/rate"] {
        assert_eq!(
            merged.pointer(pointer).unwrap(),
            expected.pointer(pointer).unwrap(),
            "{pointer}"
        );
    }
    for paths in [first_path.clone(), format!("{first_path} {first_path}")] {
        let output = create_command(&format!("bench merge {paths}")).0.output().await.unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("each of 2 shards"), "{output:?}");
    }
}

#[tokio::test]
async fn continue_branch_jobs_after_query_node_exits() {
    let cluster =
        TestCluster::start_with_config(BINARY_PATH, |config| config.query.node_count = Some(2))
            .await;
    let description = cluster.get_description();
    let urls = description.query_urls.join(",");
    let (mut command, _directory) =
        create_command(&format!("{TINY_BRANCH_JOBS} --rate 20 --url {urls} --follow-urls"));
    command.env("PAGEFORK_TOKEN", description.admin_token);
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    while !lines.next_line().await.unwrap().unwrap().contains("jobs/s") {}
    cluster.kill_node(cluster.list_node_ids(NodeRole::Query)[0]).await;
    while lines.next_line().await.unwrap().is_some() {}

    let report: Value =
        serde_json::from_slice(&child.wait_with_output().await.unwrap().stdout).unwrap();
    assert_eq!(report["wrong_answers"], 0, "{report}");
    assert!(report["failed_jobs"].as_u64() > Some(0), "{report}");
    assert!(report["unmet_conditions"].to_string().contains("unreachable"), "{report}");
    let client = cluster.create_client(1, &cluster.get_description().admin_token);
    assert_eq!(client.list_all_tenants(false).await.unwrap(), []);
}

#[tokio::test]
async fn run_every_noisy_neighbor_phase_at_url_and_remove_tenants() {
    let cluster = TestCluster::start(BINARY_PATH).await;
    let description = cluster.get_description();
    let (mut command, directory) = create_command(&format!(
        "bench noisy-neighbor --quiet-tenants 4 --quiet-rows 4 --quiet-read-rate 100 \
         --quiet-sql-rate 20 --load-megabytes 8 --scan-megabytes 1 --connections 1 \
         --calibration-seconds 0.5 --phase-seconds 0.5 --url {}",
        description.url
    ));
    let output = capture_output(command.env("PAGEFORK_TOKEN", description.admin_token)).await;
    let report: Value = serde_json::from_str(&output.unwrap()).unwrap();
    assert_eq!(count_entries(&directory), 0, "temporary files remain");
    assert!(report["verified_pages"].as_u64() > Some(0), "{report}");
    assert_eq!(report["phases"].as_array().unwrap().len(), 9, "{report}");
    assert_eq!(cluster.client.list_all_tenants(false).await.unwrap(), []);
}

#[tokio::test]
async fn run_peak_profile() {
    let report = run_benchmark(&format!(
        "{TINY_BRANCH_JOBS} --rate 20 --profile peak --query-nodes 4 --follow-urls"
    ))
    .await;
    assert_jobs_are_verified(&report);
    let scaled_data_set = Value::from("the data set is smaller than the standard one");
    assert!(report["unmet_conditions"].as_array().unwrap().contains(&scaled_data_set));
    for role in ["log", "storage", "query"] {
        let per_job = &report["roles"][role]["per_job"];
        for name in ["messages", "context_switches", "allocations"] {
            assert!(per_job[name].as_f64() > Some(1.0), "{role}: {per_job}");
        }
        assert!(per_job["system_calls"].as_f64().is_none_or(|count| count > 1.0), "{per_job}");
    }
}

#[tokio::test]
async fn refuse_copies_past_disk_limit() {
    let arguments = format!("{TINY_BRANCH_JOBS} --rate 20 --backend copy --max-copied-megabytes 4");
    let report = run_benchmark(&arguments).await;
    assert_eq!(report["wrong_answers"], 0);
    assert!(report["failed_jobs"].as_u64() > Some(0), "{report}");
    assert_eq!(report["limits_met"], false);
}

#[tokio::test]
async fn remove_cluster_after_interrupt() {
    let (mut command, directory) =
        create_command("bench branch-jobs --tenants 2 --data-megabytes 2 --rate 5");
    let child = command.stderr(Stdio::piped()).spawn().unwrap();
    let is_serving = async || {
        let mut entries = std::fs::read_dir(&directory).unwrap().flatten();
        entries.any(|entry| entry.path().join("cluster.json").exists())
    };
    wait_until(is_serving, TEST_TIMEOUT).await;
    kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), Signal::INT).unwrap();
    let output = child.wait_with_output().await.unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("interrupted"));
    assert_eq!(count_entries(&directory), 0);
}

#[tokio::test]
async fn run_fork_benchmark() {
    run_page_benchmark(
        "bench fork --tenants 3 --large-parent-megabytes 4 --latency-forks 20 \
         --throughput-forks 200 --idle-branches 500 --concurrency 16",
    )
    .await;
}

#[tokio::test]
async fn run_deleted_branches_benchmark() {
    run_page_benchmark("bench deleted-branches --branches 300").await;
}

#[tokio::test]
async fn run_depth_benchmark() {
    let report = run_page_benchmark(
        "bench depth --depth 5 --max-depth 20 --root-megabytes 2 --siblings 50 --commits 1000 \
         --deleting-chain-length 40 --rounds 1",
    )
    .await;
    let cold_reads = &report["cases"]["root_pages_depth_20"]["cold"];
    assert!(cold_reads["disk_reads_per_page"].as_f64() > Some(0.0), "{cold_reads}");
}

#[tokio::test]
async fn run_sql_benchmark() {
    run_page_benchmark("bench sql --data-megabytes 2 --requests 20").await;
}

#[tokio::test]
async fn run_branch_jobs_on_one_parent_with_many_tables_and_blobs() {
    let flags =
        "--rate 10 --tables 100 --blob-bytes 9000 --busiest-tenant-share 1 --only-deepest-parent";
    assert_jobs_are_verified(&run_benchmark(&format!("{TINY_BRANCH_JOBS} {flags}")).await);
}

#[tokio::test]
async fn run_page_reads_benchmark() {
    run_page_benchmark("bench page-reads --data-megabytes 8 --cached-reads 2000 --concurrency 16")
        .await;
}

#[tokio::test]
async fn keep_exactly_needed_versions_after_churn() {
    let arguments = "bench churn --tenants 2 --tenant-megabytes 1 --days 2 --day-seconds 0.5";
    let report = run_page_benchmark(arguments).await;
    assert_eq!(report["stored_versions"].as_f64(), report["needed_versions"].as_f64());
}

#[tokio::test]
async fn run_failover_benchmark() {
    let report = run_benchmark(
        "bench failover --tenants 3 --data-megabytes 4 --depth 3 --rate 10 --fault-seconds 1 \
         --lifetime-scale 0.2 --faults kill-home,pause-storage,kill-log-leader,kill-controller,lose-storage",
    )
    .await;
    assert!(report["verified_jobs"].as_u64() > Some(0), "{report}");
    assert!(report["faults"][0]["last_placement_ms"].is_f64(), "{report}");
    assert!(report["faults"][4]["seconds_to_restore_replicas"].is_f64(), "{report}");
}

/// With the next release in `PAGEFORK_NEXT_BINARY`, it also rolls back and finalizes. The lifetimes are not scaled,
/// because a slow job would then outlive its TTL.
#[tokio::test]
async fn fail_no_request_in_a_rolling_upgrade() {
    let next_binary = std::env::var("PAGEFORK_NEXT_BINARY").ok();
    let report = run_benchmark(&format!(
        "bench failover --tenants 3 --data-megabytes 4 --depth 3 --rate 4 --fault-seconds 1 \
         --faults rolling-upgrade {}",
        next_binary.as_ref().map_or(String::new(), |path| format!("--next-binary {path}"))
    ))
    .await;
    assert!(report["verified_jobs"].as_u64() > Some(0), "{report}");
    let upgrade = &report["faults"][0];
    assert_eq!(upgrade["errors"], upgrade["refused_jobs"], "{report}");
    let is_raised = upgrade["final_cluster_version"] != upgrade["initial_cluster_version"];
    assert_eq!(is_raised, next_binary.is_some(), "{report}");
}

#[tokio::test]
async fn run_restart_benchmark() {
    let report = run_benchmark("bench restart --tenants 20 --branches 210 --restarts 2").await;
    assert_eq!(report["verified_pages"], 230);
}

#[tokio::test]
async fn verify_import_and_export() {
    let report = run_benchmark("bench transfer --data-megabytes 3").await;
    assert!(report["verified_pages"].as_u64().unwrap() > 600, "{report}");
}

#[tokio::test]
async fn run_overload_benchmark() {
    let report = run_benchmark(
        "bench overload --tenants 3 --data-megabytes 4 --depth 3 --factors 2 --warm-up 1 --duration 16 \
         --lifetime-scale 0.2",
    )
    .await;
    assert!(report["capacity"].as_f64() > Some(0.0), "{report}");
    assert!(report["phases"][0]["verified_jobs"].as_u64() > Some(0), "{report}");
}
