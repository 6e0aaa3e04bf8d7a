//! Evaluates the alert rules and the dashboard's queries with Prometheus.

use std::{fs, net::TcpListener, process::Stdio};

use pagefork_test_support::{NodeRole, TEST_TIMEOUT, assert_contains, capture_output, wait_until};
use serde_json::{Value, json};
use tokio::process::Command;

use crate::operations::{alerts::get_cluster_metrics, fixture::*};

const RULES_PATH: &str = "examples/prometheus/alerts.yml";

fn read_file(path: &str) -> String {
    fs::read_to_string(format!("{REPOSITORY_PATH}/{path}")).unwrap()
}

#[test]
fn document_every_alert_in_the_runbook() {
    let runbook = read_file("docs/operations/runbook.md");
    for name in read_file(RULES_PATH).lines().filter_map(|it| it.trim().strip_prefix("- alert: ")) {
        assert_contains(&runbook, &format!("`{name}`"));
    }
}

#[tokio::test]
#[ignore = "needs Prometheus"]
async fn fire_an_alert_for_as_long_as_each_problem_lasts() {
    let metrics = get_cluster_metrics(&Fixture::start().await.admin).await;
    let create_test = |line: &str| {
        let expression = r#"count(ALERTS{alertstate="firing"}) or vector(0)"#;
        let checks = [("9m", 0), ("45m", 1), ("120m", 1), ("140m", 0)].map(|(time, count)| {
            json!({"expr": expression, "eval_time": time, "exp_samples": [{"labels": "{}", "value": count}]})
        });
        let series = json!({"series": line.split(' ').next(), "values": "0x10 1x120 0x20"});
        json!({"interval": "1m", "input_series": [series], "promql_expr_test": checks})
    };
    let tests = Vec::from_iter(
        metrics.lines().filter(|it| it.starts_with("pagefork_problems{")).map(create_test),
    );
    assert!(!tests.is_empty(), "{metrics}");
    run_rule_tests(&tests).await;
}

#[tokio::test]
#[ignore = "needs Prometheus"]
async fn fire_an_alert_only_for_a_follower_that_has_stopped() {
    // The backup times of a running follower, of one that stops after 500 minutes, and of a daily job.
    let tests = [("0+60x600", 0), ("0+60x500 30000x100", 1), ("1x300 18000x300", 0)].map(|(values, count)| {
        let expression = r#"count(ALERTS{alertname="PageforkArchiveLagging",alertstate="firing"}) or vector(0)"#;
        let check = json!({"expr": expression, "eval_time": "510m", "exp_samples": [{"labels": "{}", "value": count}]});
        let series = json!({"series": "pagefork_last_backup_timestamp_seconds", "values": values});
        json!({"interval": "1m", "input_series": [series], "promql_expr_test": [check]})
    });
    run_rule_tests(&tests).await;
}

async fn run_rule_tests(tests: &[Value]) {
    let file = tempfile::NamedTempFile::new().unwrap();
    let config = json!({"rule_files": [format!("{REPOSITORY_PATH}/{RULES_PATH}")], "tests": tests});
    fs::write(&file, config.to_string()).unwrap();
    let output =
        Command::new("promtool").args(["test", "rules"]).arg(file.path()).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
#[ignore = "needs Prometheus"]
async fn scrape_a_cluster_whose_nodes_fail() {
    let (fixture, directory) = (Fixture::start().await, tempfile::tempdir().unwrap());
    let jobs = [("pagefork", "/metrics"), ("pagefork-cluster", "/v1/cluster/metrics")].map(
        |(name, path)| {
            json!({
                "job_name": name,
                "metrics_path": path,
                "authorization": {"credentials": fixture.cluster.get_description().admin_token},
                "static_configs": [{"targets": [fixture.admin.get_url().strip_prefix("http://")]}],
            })
        },
    );
    let config = json!({
        "global": {"scrape_interval": "8s", "evaluation_interval": "1s"},
        "rule_files": [format!("{REPOSITORY_PATH}/{RULES_PATH}")],
        "scrape_configs": jobs,
    });
    fs::write(directory.path().join("config.yml"), config.to_string()).unwrap();
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let _server = Command::new("prometheus")
        .args(["--config.file=config.yml", "--storage.tsdb.path=data"])
        .arg(format!("--web.listen-address={address}"))
        .current_dir(&directory)
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let wait_for_series = async |expression: &str| {
        println!("waiting for {expression}");
        let mut command = Command::new("promtool");
        command.args(["query", "instant", &format!("http://{address}"), expression]);
        wait_until(
            async || capture_output(&mut command).await.is_ok_and(|it| it.contains("=>")),
            TEST_TIMEOUT,
        )
        .await;
    };

    wait_for_series(r#"ALERTS{alertname="PageforkBackupStale"}"#).await;
    fixture.run_script("pagefork backup create backups").await.unwrap();
    // The alerts about disks and latency depend on the machine.
    wait_for_series(
        r#"absent(ALERTS{alertname!~"PageforkDisk(Low|Filling|Full)|PageforkSlow.*"})"#,
    )
    .await;
    let dashboard: Value =
        serde_json::from_str(&read_file("examples/prometheus/grafana-dashboard.json")).unwrap();
    for panel in dashboard["panels"].as_array().unwrap() {
        for target in panel["targets"].as_array().unwrap() {
            wait_for_series(target["expr"].as_str().unwrap()).await;
        }
    }
    wait_for_series("count(count by (role) (pagefork_node_free_bytes > 0)) == 4").await;
    for (role, names) in [
        (NodeRole::Storage, ["NodeUnreachable", "SegmentsCritical"]),
        (NodeRole::Log, ["PartitionUnavailable", "LeaderUnreachable"]),
        (NodeRole::Controller, ["ControllerUnavailable", "StatementErrors"]),
    ] {
        fixture.cluster.kill_nodes(&fixture.cluster.list_node_ids(role)).await;
        if role == NodeRole::Log {
            let client = fixture.admin.with_token(&fixture.tenant_token).unwrap();
            client.execute_sql("acme", "main", "SELECT * FROM users").await.unwrap_err();
        }
        for name in names {
            wait_for_series(&format!(r#"ALERTS{{alertname="Pagefork{name}"}}"#)).await;
        }
    }
}
