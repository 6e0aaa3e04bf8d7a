//! Transactions whose branch is reset or deleted.

use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use serde_json::json;

use crate::hrana::fixture::*;

const INSERT_ITEM: &str = "INSERT INTO items DEFAULT VALUES";

#[tokio::test]
async fn refuse_open_transactions_after_an_undelete() {
    let fixture = Fixture::start().await;
    let client = &fixture.clients[0];
    for (name, is_reset, new_name) in [("a", true, "rescue"), ("b", false, "c"), ("d", false, "d")]
    {
        let mut writer = HttpStream::new(&fixture.create_branch(name).await);
        let mut reader = writer.clone();
        writer.run_pipeline(client, &["BEGIN", INSERT_ITEM].map(create_execute)).await;
        reader.run_pipeline(client, &["BEGIN", "SELECT * FROM items"].map(create_execute)).await;
        let path = format!("/v1/tenants/acme/branches/{name}");
        if is_reset {
            post_json(client, &format!("{path}/reset"), json!({"source": "main"})).await;
        } else {
            client.delete_branch("acme", name, false).await.unwrap();
        }
        post_json(client, &format!("{path}/undelete"), json!({"new_name": new_name})).await;
        for (mut stream, sql) in [(writer, "COMMIT"), (reader, INSERT_ITEM)] {
            let result = stream.execute_sql(client, sql).await;
            assert_eq!(result["error"]["code"], "timeline_replaced", "{name}, {sql}: {result}");
        }
        let mut stream = HttpStream::new(&format!("/db/acme/{new_name}/"));
        assert_eq!(
            stream.query_rows(client, &format!("{INSERT_ITEM} RETURNING id")).await,
            json!([["1"]])
        );
    }
}

#[tokio::test]
async fn report_a_deletion_to_open_transactions() {
    let fixture = Fixture::start().await;
    let client = &fixture.clients[0];
    for (purge, expected_code) in [(false, "timeline_replaced"), (true, "position_not_retained")] {
        for sql in ["SELECT * FROM items", INSERT_ITEM] {
            let mut stream = HttpStream::new(&fixture.create_branch("a").await);
            stream
                .run_pipeline(client, &["BEGIN", "SELECT * FROM items"].map(create_execute))
                .await;
            client.delete_branch("acme", "a", purge).await.unwrap();
            let mut result = json!(null);
            let has_failed = async || {
                result = stream.execute_sql(client, sql).await;
                result["type"] == "error"
            };
            wait_until(has_failed, TEST_TIMEOUT).await;
            assert_eq!(result["error"]["code"], expected_code, "{sql}: {result}");
        }
    }
}
