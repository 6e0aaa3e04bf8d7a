//! Pinned forks, through both query nodes.

use pagefork_sdk::Method;
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, wait_until};
use serde_json::{Value, json};

use super::fixture::*;

const BRANCHES_PATH: &str = "/v1/tenants/acme/branches";
const PINNED_PATH: &str = "/db/acme/job/";
const COUNT_SQL: &str = "SELECT count(*) FROM items";
const INSERT_SQL: &str = "INSERT INTO items DEFAULT VALUES";

async fn create_pinned_branch(fixture: &Fixture) {
    let request = json!({"name": "job", "pinned": true, "ttl_seconds": 600});
    assert_eq!(post_json(&fixture.clients[0], BRANCHES_PATH, request).await["pinned"], true);
}

async fn execute_sql(fixture: &Fixture, node_index: usize, sql: &str) -> Value {
    HttpStream::new(PINNED_PATH).execute_sql(&fixture.clients[node_index], sql).await
}

#[tokio::test]
async fn refuse_what_would_give_the_branch_another_history() {
    let fixture = Fixture::start().await;
    create_pinned_branch(&fixture).await;
    for (method, path, body, message_part) in [
        (Method::POST, "", json!({"pinned": true}), "requires a TTL"),
        (Method::POST, "", json!({"pinned": true, "orphan": true}), "pinned excludes"),
        (Method::POST, "", json!({"name": "job", "replace": true}), "cannot be replaced"),
        (Method::POST, "/job/reset", json!({}), "cannot be reset"),
        (Method::PATCH, "/job", json!({"ttl_seconds": null}), "cannot lose its TTL"),
        (Method::PATCH, "/job", json!({"protected": true}), "cannot lose its TTL"),
    ] {
        let path = format!("{BRANCHES_PATH}{path}");
        let response = fixture.clients[0].send_raw(method, &path, &[], body.to_string()).await;
        assert_error(&response.unwrap(), 400, "invalid_argument", message_part);
    }
    let child = post_json(&fixture.clients[0], BRANCHES_PATH, json!({"parent": "job"})).await;
    assert_eq!(child["pinned"], false);
}

#[tokio::test]
async fn serve_every_node_and_reuse_the_name_at_once() {
    let fixture = Fixture::start().await;
    for _ in 0..3 {
        create_pinned_branch(&fixture).await;
        for row_count in 0..6 {
            for node_index in [0, 1] {
                let rows = extract_rows(&execute_sql(&fixture, node_index, COUNT_SQL).await);
                assert_eq!(rows, json!([[row_count.to_string()]]));
            }
            let mut stream = HttpStream::new(PINNED_PATH);
            for (index, sql) in ["BEGIN", COUNT_SQL, INSERT_SQL, "COMMIT"].into_iter().enumerate() {
                stream.query_rows(&fixture.clients[(row_count + index) % 2], sql).await;
            }
        }
        fixture.clients[1].delete_branch("acme", "job", false).await.unwrap();
    }
}

#[tokio::test]
async fn explain_an_unreachable_owner_and_keep_its_commits() {
    let fixture = Fixture::start().await;
    create_pinned_branch(&fixture).await;
    extract_rows(&execute_sql(&fixture, 0, INSERT_SQL).await);
    fixture.cluster.pause_node(fixture.get_query_node_id(0)).unwrap();
    let response = HttpStream::new(PINNED_PATH)
        .post_pipeline(&fixture.clients[1], &[create_execute(INSERT_SQL)])
        .await;
    assert_error(&response, 503, "unavailable", "pinned to a query node that is unreachable");
    post_json(&fixture.clients[1], BRANCHES_PATH, json!({"name": "copy", "parent": "job"})).await;
    let rows = HttpStream::new("/db/acme/copy/").query_rows(&fixture.clients[1], COUNT_SQL).await;
    assert_eq!(rows, json!([["1"]]));

    fixture.cluster.resume_node(fixture.get_query_node_id(0)).unwrap();
    extract_rows(&execute_sql(&fixture, 1, INSERT_SQL).await);
    assert_eq!(extract_rows(&execute_sql(&fixture, 0, COUNT_SQL).await), json!([["2"]]));
}

#[tokio::test]
async fn roll_back_while_the_log_is_paused_and_notice_a_revocation() {
    let fixture = Fixture::start().await;
    create_pinned_branch(&fixture).await;
    let (token, token_id) = fixture.create_token(json!({"access": "write"})).await;
    let (client, mut stream) =
        (fixture.cluster.create_client(0, &token), HttpStream::new(PINNED_PATH));
    stream.query_rows(&client, INSERT_SQL).await;
    let log_node_ids = fixture.cluster.list_node_ids(NodeRole::Log);
    log_node_ids.iter().for_each(|&id| fixture.cluster.pause_node(id).unwrap());
    let requests = ["BEGIN", INSERT_SQL, "ROLLBACK", COUNT_SQL].map(create_execute);
    assert_eq!(extract_rows(&stream.run_pipeline(&client, &requests).await[3]), json!([["1"]]));
    log_node_ids.iter().for_each(|&id| fixture.cluster.resume_node(id).unwrap());

    fixture.clients[1].revoke_token("acme", &token_id).await.unwrap();
    let is_refused = async || stream.post_pipeline(&client, &requests).await.status.as_u16() == 401;
    wait_until(is_refused, TEST_TIMEOUT).await;
}
