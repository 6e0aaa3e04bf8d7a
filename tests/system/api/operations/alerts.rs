//! Checks examples/prometheus/alerts.yml against the metrics of a cluster.

use std::fs;

use pagefork_sdk::{ApiClient, Method};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, assert_contains, wait_until};

use crate::operations::fixture::*;

pub async fn get_cluster_metrics(admin: &ApiClient) -> String {
    let response = admin.send_raw(Method::GET, "/v1/cluster/metrics", &[], "").await.unwrap();
    String::from_utf8(response.check_status().unwrap().body.into()).unwrap()
}

/// Returns each metric of `expression` with the label matchers that follow it.
fn list_selectors(expression: &str) -> impl Iterator<Item = (&str, &str)> {
    expression.match_indices("pagefork_").map(|(start, _)| {
        let text = &expression[start..];
        let suffix = text.trim_start_matches(|it: char| it.is_ascii_lowercase() || it == '_');
        let matchers = suffix.strip_prefix('{').map_or("", |it| it.split_once('}').unwrap().0);
        (&text[..text.len() - suffix.len()], matchers)
    })
}

#[tokio::test]
async fn export_every_metric_and_label_that_alerts_use() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admin;
    // A labelled counter has no series before its first event.
    admin.with_token("forged").unwrap().get_metrics().await.unwrap_err();
    let metrics = admin.get_metrics().await.unwrap() + &get_cluster_metrics(admin).await;

    let rules =
        fs::read_to_string(format!("{REPOSITORY_PATH}/examples/prometheus/alerts.yml")).unwrap();
    let expressions: Vec<_> =
        rules.lines().filter_map(|line| line.trim().strip_prefix("expr: ")).collect();
    assert_eq!(expressions.len(), rules.matches("- alert:").count());
    for expression in expressions {
        let groups = expression.split("by (").skip(1).map(|it| it.split_once(')').unwrap().0);
        let group_labels =
            groups.flat_map(|group| group.split(", ")).filter(|&label| label != "job");
        for (name, matchers) in list_selectors(expression) {
            // An exact matcher must find its value, and a regular expression its label.
            let required_texts: Vec<_> = (group_labels.clone().map(|label| format!("{label}=")))
                .chain(
                    matchers.split(',').map(|it| it.trim().split('~').next().unwrap().to_owned()),
                )
                .collect();
            let is_match = |line: &str| {
                line.split(['{', ' ']).next() == Some(name)
                    && required_texts.iter().all(|it| line.contains(it))
            };
            assert!(
                metrics.lines().any(is_match),
                "no series {name} {required_texts:?} in:\n{metrics}"
            );
        }
    }
}

#[tokio::test]
async fn report_failures_while_nothing_else_answers() {
    let fixture = Fixture::start().await;
    let metrics = get_cluster_metrics(&fixture.admin).await;
    for line in ["controller_available 1\n", "unavailable_partitions 0\n", "degraded_segments 0\n"]
    {
        assert_contains(&metrics, line);
    }
    for (role, expected_line) in [
        (NodeRole::Storage, "pagefork_nodes{role=\"storage\",state=\"unreachable\"} 1\n"),
        (NodeRole::Storage, "pagefork_degraded_segments 1\n"),
        (NodeRole::Log, "pagefork_unavailable_partitions 1\n"),
        (NodeRole::Controller, "pagefork_controller_available 0\n"),
    ] {
        fixture.cluster.kill_nodes(&fixture.cluster.list_node_ids(role)).await;
        let is_reported =
            async || get_cluster_metrics(&fixture.admin).await.contains(expected_line);
        wait_until(is_reported, TEST_TIMEOUT).await;
    }
}
