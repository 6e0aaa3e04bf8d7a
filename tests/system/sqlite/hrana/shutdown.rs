//! A stopping query node ends every transaction that it lets begin, so it leaves no write lock behind.

use futures_util::future::join_all;
use pagefork_sdk::{CreateBranchRequest, Value};
use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use serde_json::json;

use super::{fixture::*, socket::Socket};

#[tokio::test]
async fn commit_every_transaction_that_begins_during_a_shutdown() {
    let fixture = Fixture::start().await;
    let client = &fixture.clients[0];
    client
        .execute_sql("acme", "main", "CREATE TABLE events (id INTEGER PRIMARY KEY)")
        .await
        .unwrap();
    let run_writer = async |_| {
        let mut commit_count = 0;
        loop {
            let mut stream = client.open_stream("acme", "main");
            if stream.execute("BEGIN IMMEDIATE").await.is_err() {
                return commit_count;
            }
            stream.execute("INSERT INTO events DEFAULT VALUES").await.unwrap();
            stream.execute_and_close("COMMIT").await.unwrap();
            commit_count += 1;
        }
    };
    let count_events = async || {
        let result = fixture.clients[1].execute_sql("acme", "main", "SELECT count(*) FROM events");
        result.await.unwrap().rows.remove(0).remove(0)
    };
    let stop_node = async {
        wait_until(async || count_events().await != Value::Integer(0), TEST_TIMEOUT).await;
        fixture.cluster.stop_node(fixture.get_query_node_id(0)).await.unwrap();
    };
    let (commit_counts, ()) = tokio::join!(join_all((0..3).map(run_writer)), stop_node);
    assert_eq!(count_events().await, Value::Integer(commit_counts.into_iter().sum()));
}

#[tokio::test]
async fn refuse_new_transactions_until_the_open_ones_have_ended() {
    let fixture = Fixture::start().await;
    let client = &fixture.clients[0];
    let mut stream = client.open_stream("acme", "main");
    stream.execute("BEGIN").await.unwrap();
    stream.execute("CREATE TABLE events (id)").await.unwrap();
    let mut socket = Socket::open(client, &fixture.token).await;
    socket.query_rows(1, "BEGIN").await;
    socket.call_stream(2, json!({"type": "open_stream"})).await;

    let finish_transactions = async {
        let is_http_refused = async || {
            let mut new_stream = client.open_stream("acme", "main");
            match new_stream.execute("SELECT 1").await {
                Ok(_) => false,
                Err(error) => error.get_status().is_some_and(|status| status == 503),
            }
        };
        wait_until(is_http_refused, TEST_TIMEOUT).await;
        // A request that closes its stream cannot leave a transaction open.
        client.execute_sql("acme", "main", "SELECT 1").await.unwrap();
        stream.execute_and_close("COMMIT").await.unwrap();

        let is_socket_refused = async || {
            socket.call_stream(2, create_execute("SELECT 1")).await["error"]["code"]
                == "unavailable"
        };
        wait_until(is_socket_refused, TEST_TIMEOUT).await;
        socket.query_rows(1, "INSERT INTO events VALUES (1)").await;
        socket.query_rows(1, "COMMIT").await;
    };
    let stop_node = fixture.cluster.stop_node(fixture.get_query_node_id(0));
    tokio::join!(stop_node, finish_transactions).0.unwrap();
    let result = fixture.clients[1].execute_sql("acme", "main", "SELECT id FROM events").await;
    assert_eq!(result.unwrap().rows, [[Value::Integer(1)]]);
}

#[tokio::test]
async fn begin_a_transaction_on_a_pinned_branch_while_its_owner_is_stopping() {
    let fixture = Fixture::start().await;
    let [owner, other] = [&fixture.clients[0], &fixture.clients[1]];
    let request = CreateBranchRequest {
        pinned: true,
        ttl_seconds: Some(3600),
        ..CreateBranchRequest::new("job", "main")
    };
    owner.create_branch("acme", &request).await.unwrap();
    owner.execute_sql("acme", "job", "CREATE TABLE events (id)").await.unwrap();
    // The first request finds the owner, and the second is forwarded to it.
    for _ in 0..2 {
        other.execute_sql("acme", "job", "SELECT * FROM events").await.unwrap();
    }
    let mut open_stream = owner.open_stream("acme", "main");
    open_stream.execute("BEGIN").await.unwrap();

    let write_through_other_node = async {
        let is_refused =
            async || owner.open_stream("acme", "main").execute("SELECT 1").await.is_err();
        wait_until(is_refused, TEST_TIMEOUT).await;
        let mut stream = other.open_stream("acme", "job");
        stream.execute("BEGIN IMMEDIATE").await.unwrap();
        stream.execute("INSERT INTO events VALUES (1)").await.unwrap();
        stream.execute_and_close("COMMIT").await.unwrap();
        open_stream.execute_and_close("COMMIT").await.unwrap();
    };
    let stop_node = fixture.cluster.stop_node(fixture.get_query_node_id(0));
    tokio::join!(stop_node, write_through_other_node).0.unwrap();
    let result = other.execute_sql("acme", "job", "SELECT id FROM events").await;
    assert_eq!(result.unwrap().rows, [[Value::Integer(1)]]);
}
