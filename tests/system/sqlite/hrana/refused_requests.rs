//! A request that the node refuses as a whole never lets its transaction commit without its `ROLLBACK TO`.

use pagefork_sdk::ApiClient;
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, wait_until};
use serde_json::json;
use tokio::{io::AsyncWriteExt, net::TcpStream};

use crate::hrana::{fixture::*, socket::Socket};

const INSERT_ITEM: &str = "INSERT INTO items DEFAULT VALUES";
const COUNT_ITEMS: &str = "SELECT count(*) FROM items";

/// Returns a transaction with one row before and one after the savepoint `s`.
async fn begin_transaction(client: &ApiClient, path: &str) -> HttpStream {
    let mut stream = HttpStream::new(path);
    for sql in ["BEGIN", INSERT_ITEM, "SAVEPOINT s", INSERT_ITEM] {
        stream.query_rows(client, sql).await;
    }
    stream
}

/// Returns the sockets of unfinished requests, which hold the tenant's request memory on the first node.
async fn fill_request_memory(fixture: &Fixture) -> Vec<TcpStream> {
    let (client, mut sockets) = (&fixture.clients[0], Vec::new());
    let add_requests = async || {
        for body_bytes in
            [1 << 24; 8].into_iter().chain((13..24).rev().map(|shift| 1 << shift)).chain([1])
        {
            let head = format!(
                "POST {MAIN_PATH}v3/pipeline HTTP/1.1\r\nAuthorization: Bearer {}\r\nContent-Length: {body_bytes}\r\n\r\n",
                fixture.token
            );
            let mut socket =
                TcpStream::connect(&client.get_url()["http://".len()..]).await.unwrap();
            socket.write_all(head.as_bytes()).await.unwrap();
            sockets.push(socket);
        }
        HttpStream::new(MAIN_PATH).post_pipeline(client, &[]).await.status == 429
    };
    wait_until(add_requests, TEST_TIMEOUT).await;
    sockets
}

#[tokio::test]
async fn run_a_savepoint_rollback_or_abort_while_request_memory_is_full() {
    let fixture = Fixture::start().await;
    let mut cases = Vec::new();
    for (node_index, padding_bytes) in [(0, 0), (1, 0), (0, 1 << 20), (1, 1 << 20)] {
        let path = fixture.create_branch(&format!("branch-{}", cases.len())).await;
        let stream = begin_transaction(&fixture.clients[0], &path).await;
        cases.push((stream, &fixture.clients[node_index], padding_bytes));
    }
    let sockets = fill_request_memory(&fixture).await;
    for (stream, client, padding_bytes) in &mut cases {
        if *padding_bytes == 0 {
            stream.query_rows(client, "ROLLBACK TO s").await;
            assert_eq!(stream.query_rows(client, COUNT_ITEMS).await, json!([["1"]]));
        } else {
            let sql = format!("ROLLBACK TO s{}", " ".repeat(*padding_bytes));
            assert_eq!(stream.post_pipeline(client, &[create_execute(&sql)]).await.status, 429);
            let response = stream.execute_sql(client, "COMMIT").await;
            assert_eq!(response["error"]["code"], "TRANSACTION_ABORTED", "{response}");
        }
    }
    drop(sockets);
}

#[tokio::test]
async fn run_a_savepoint_rollback_while_the_log_is_down() {
    let fixture = Fixture::start_with_config(|config| config.log.node_count = Some(1)).await;
    let admin_client =
        fixture.cluster.create_client(0, &fixture.cluster.get_description().admin_token);
    let path = fixture.create_branch("other").await;
    let mut admin_stream = begin_transaction(&admin_client, &path).await;
    let tenant_stream = begin_transaction(&fixture.clients[0], MAIN_PATH).await;
    fixture.cluster.kill_node(fixture.cluster.list_node_ids(NodeRole::Log)[0]).await;

    // With Hrana 2, a node that has not served the branch looks up whether its name is ambiguous.
    let body = json!({"baton": tenant_stream.baton, "requests": [create_execute("ROLLBACK TO s")]});
    let response = post_json(&fixture.clients[1], &format!("{MAIN_PATH}v2/pipeline"), body).await;
    assert_eq!(response["results"][0]["type"], "ok", "{response}");
    admin_stream.query_rows(&admin_client, "ROLLBACK TO s").await;
}

#[tokio::test]
async fn store_a_savepoint_rollback_or_abort_while_request_memory_is_full() {
    let fixture = Fixture::start().await;
    let client = &fixture.clients[0];
    let mut stream = begin_transaction(client, MAIN_PATH).await;
    let mut socket = Socket::open(client, &fixture.token).await;
    let sockets = fill_request_memory(&fixture).await;
    let create_store =
        |sql_id, sql: &str| json!({"type": "store_sql", "sql_id": sql_id, "sql": sql});
    let long_sql = " ".repeat(3000);
    let mut store_long_sql = async |sql_id| {
        socket.call_stream(1, create_store(sql_id, &long_sql)).await["type"] == "response_ok"
    };
    // These take the memory that the requests have left.
    for sql_id in 0..5 {
        assert!(store_long_sql(sql_id).await);
    }
    let mut requests = Vec::from_iter((0..200).map(|sql_id| create_store(sql_id, "ROLLBACK TO s")));
    requests.insert(100, json!({"type": "execute", "stmt": {"sql_id": 99}}));
    requests.push(create_execute("COMMIT"));
    let results = stream.run_pipeline(client, &requests).await;
    assert_eq!(results[100]["type"], "ok", "{}", results[100]);
    assert_eq!(results[201]["error"]["code"], "TRANSACTION_ABORTED");

    for sql_id in 5.. {
        if !store_long_sql(sql_id).await {
            break;
        }
    }
    assert_eq!(socket.receive_close().await.0, 1013);
    drop(sockets);
}
