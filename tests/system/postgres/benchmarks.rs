//! The demo, the fault test and each benchmark at a tiny scale. Asserts on correctness fields only.

use std::{fs, os::unix::fs::PermissionsExt};

use pagefork_test_support::capture_output;
use serde_json::Value;
use tokio::process::Command;

use crate::fixture::{BINARY_PATH, Fixture, TestResult};

/// Returns the JSON that `pagefork ARGUMENTS` prints.
async fn run_for_report(major_version: u8, arguments: &str) -> TestResult<Value> {
    // Reports the missing requirement on a machine that cannot run PostgreSQL tenants.
    drop(Fixture::start(major_version).await?);
    let directory = tempfile::tempdir().unwrap();
    // The local server runs as another user if the test runs as root.
    fs::set_permissions(&directory, fs::Permissions::from_mode(0o755)).unwrap();
    let mut command = Command::new(BINARY_PATH);
    command.args(arguments.split_whitespace()).env("TMPDIR", directory.path()).kill_on_drop(true);
    let output = capture_output(&mut command).await.unwrap();
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0, "temporary files remain");
    Ok(serde_json::from_str(&output).unwrap())
}

fn assert_jobs_are_verified(report: &Value, role: &str) {
    assert_eq!(report["wrong_answers"], 0, "{report}");
    assert!(report["verified_jobs"].as_u64() > Some(0), "{report}");
    assert!(report["roles"][role]["cores"].as_f64() > Some(0.0), "{report}");
}

pub async fn run_demo(major_version: u8) -> TestResult {
    let report = run_for_report(major_version, "demo --engine postgres --json").await?;
    assert_jobs_are_verified(&report, "postgres");
    assert!(report["instance_memory_bytes"].as_u64() > Some(0), "{report}");
    Ok(())
}

pub async fn run_jobs_on_templates(major_version: u8) -> TestResult {
    let arguments = format!(
        "bench branch-jobs --engine postgres --backend template --postgres-version {major_version} \
         --tenants 1 --data-megabytes 1 --tables 2 --blob-bytes 100 --depth 1 --rate 3 --warm-up 0.1 \
         --duration 3 --lifetime-scale 0.2 --request-timeout 60"
    );
    assert_jobs_are_verified(&run_for_report(major_version, &arguments).await?, "local_postgres");
    Ok(())
}

pub async fn run_pgbench(major_version: u8) -> TestResult {
    let arguments = format!(
        "bench sql --engine postgres --postgres-version {major_version} --scale 1 --clients 2 \
         --run-seconds 1 --rounds 1"
    );
    let report = run_for_report(major_version, &arguments).await?;
    for system in ["pagefork", "local"] {
        assert!(report["systems"][system]["verified_writes"].as_u64() > Some(0), "{report}");
    }
    Ok(())
}

pub async fn run_production(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let description = fixture.cluster.get_description();
    let arguments = format!(
        "bench production --url {} --scale 0.001 --large-megabytes 12 --load-megabytes 12 --load-delay 0.5 \
         --rate 50 -- --depth 2 --tables 4 --warm-up 0.5 --duration 2 --request-timeout 60",
        description.query_urls.join(",")
    );
    let mut command = Command::new(BINARY_PATH);
    command.args(arguments.split_whitespace()).env("PAGEFORK_TOKEN", description.admin_token);
    let report: Value = serde_json::from_str(&capture_output(&mut command).await.unwrap()).unwrap();
    assert_eq!(report["wrong_answers"], 0, "{report}");
    for group in ["sqlite", "postgres", "large"] {
        assert!(report["groups"][group]["verified_jobs"].as_u64() > Some(0), "{group}: {report}");
    }
    assert!(report["bulk_load"]["data_bytes"].as_u64() > Some(10_000_000), "{report}");
    Ok(())
}

pub async fn keep_guarantees_under_faults(major_version: u8) -> TestResult {
    let arguments = "fault-test --engine postgres --duration 15 --clients 4 --tenants 2";
    let statistics = &run_for_report(major_version, arguments).await?["statistics"];
    assert!(statistics["acknowledged_counts"]["small_commit"].as_u64() > Some(0), "{statistics}");
    assert!(statistics["fault_count"].as_u64() > Some(0), "{statistics}");
    Ok(())
}

pub async fn run_churn(major_version: u8) -> TestResult {
    let arguments = "bench churn --tenants 1 --postgres-tenants 1 --tenant-megabytes 1 --days 1 \
        --day-seconds 1";
    let report = run_for_report(major_version, arguments).await?;
    assert_eq!(report["stored_versions"].as_f64(), report["needed_versions"].as_f64(), "{report}");
    Ok(())
}

pub async fn run_noisy_neighbors(major_version: u8) -> TestResult {
    let arguments = "bench noisy-neighbor --noisy-engine postgres --phases all --storage-cores 0 \
        --quiet-tenants 4 --quiet-rows 4 --quiet-read-rate 100 --quiet-sql-rate 20 --load-megabytes 8 \
        --scan-megabytes 1 --connections 1 --calibration-seconds 1 --phase-seconds 1";
    let report = run_for_report(major_version, arguments).await?;
    assert!(report["verified_pages"].as_u64() > Some(0), "{report}");
    assert!(report["phases"][0]["nodes"]["cores"]["postgres"].as_f64() > Some(0.0), "{report}");
    Ok(())
}
