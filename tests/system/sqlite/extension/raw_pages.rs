//! A client that speaks the extension's protocol itself, and so can write any bytes.

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use pagefork_sdk::{
    CreateBranchRequest, CreateTenantRequest, CreateTokenRequest, TokenAccess, Value,
};
use pagefork_sqlite_format::file_protocol::{FileOperation::*, *};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, assert_contains, wait_until};
use pagefork_types::codec;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::net::TcpStream;
use tokio_tungstenite::{
    MaybeTlsStream, WebSocketStream,
    tungstenite::{ClientRequestBuilder, Error, Message},
};

use crate::extension::fixture::*;

const PAGE_BYTES: usize = 4096;

struct RawClient(WebSocketStream<MaybeTlsStream<TcpStream>>);

impl RawClient {
    /// The error is the body of the HTTP response.
    async fn connect(url: &str, token: &str) -> Result<Self, String> {
        let request = ClientRequestBuilder::new(url.replace("http", "ws").parse().unwrap())
            .with_sub_protocol(SUBPROTOCOL)
            .with_header("Authorization", format!("Bearer {token}"));
        match tokio_tungstenite::connect_async(request).await {
            Ok((socket, _)) => Ok(Self(socket)),
            Err(Error::Http(response)) => {
                Err(String::from_utf8(response.into_body().unwrap()).unwrap())
            }
            Err(error) => panic!("{error}"),
        }
    }

    /// Returns the next response as text.
    async fn send_bytes(&mut self, bytes: Vec<u8>) -> String {
        self.0.send(Message::binary(bytes)).await.unwrap();
        let message = self.0.next().await.unwrap().unwrap();
        format!("{:?}", codec::decode::<FileResponse>(&message.into_data()).unwrap())
    }

    async fn send_request(&mut self, writes: &[(u64, &[u8])], operation: FileOperation) -> String {
        let writes = writes.iter().map(|&(offset, bytes)| (offset, Bytes::copy_from_slice(bytes)));
        self.send_bytes(codec::encode(&FileRequest { writes: writes.collect(), operation })).await
    }

    async fn commit_writes(&mut self, writes: &[(u64, &[u8])]) -> String {
        assert_contains(&self.send_request(&[], Begin).await, "Begun");
        wait_until(async || self.send_request(&[], Lock).await == "Locked", TEST_TIMEOUT).await;
        self.send_request(writes, Commit).await
    }
}

async fn start_fixture() -> Fixture {
    let fixture = Fixture::start().await;
    let script = "CREATE TABLE t(a); INSERT INTO t VALUES ('confidential')";
    fixture.cluster.client.execute_script("acme", "main", script).await.unwrap();
    fixture
}

#[tokio::test]
async fn refuse_tokens_without_access() {
    let fixture = start_fixture().await;
    let admin = &fixture.cluster.client;
    let other_token = admin.create_tenant(&CreateTenantRequest::new("beta")).await.unwrap().token;
    for (token, expected_code) in
        [("forged", "unauthenticated"), (&other_token, "tenant_not_found")]
    {
        assert_contains(
            &RawClient::connect(&fixture.url, token).await.err().unwrap(),
            expected_code,
        );
    }
    admin.create_branch("acme", &CreateBranchRequest::new("other", "main")).await.unwrap();
    let connect = async |access, branch: &str| {
        let request = CreateTokenRequest { access, branch: Some(branch.into()), ttl_seconds: None };
        let token = admin.create_token("acme", &request).await.unwrap();
        (RawClient::connect(&fixture.url, &token.token).await.unwrap(), token.id)
    };
    let read = Read { offset: 0, length: 8192 };
    let (mut stranger, _) = connect(TokenAccess::Write, "other").await;
    for operation in [Begin, read, Lock, Commit] {
        assert!(stranger.send_request(&[], operation).await.starts_with("Error"), "{operation:?}");
    }

    let (mut reader, token_id) = connect(TokenAccess::Read, "main").await;
    assert_contains(&reader.send_request(&[], Begin).await, "is_writable: false");
    assert_contains(&reader.send_request(&[], Lock).await, "SQLITE_READONLY");
    assert_contains(&reader.send_request(&[(5000, b"x")], Commit).await, "SQLITE_READONLY");
    reader.send_request(&[], Begin).await;
    assert_contains(&reader.send_request(&[], read).await, "confidential");
    admin.revoke_token("acme", &token_id).await.unwrap();
    let message = reader.0.next().await.unwrap().unwrap().into_data();
    assert_contains(&String::from_utf8_lossy(&message), "revoked");
}

#[tokio::test]
async fn refuse_malformed_requests_and_commit_nothing() {
    let fixture = start_fixture().await;
    let head_lsn =
        async || fixture.cluster.client.get_branch("acme", "main").await.unwrap().head_lsn;
    let initial_lsn = head_lsn().await;
    let mut client = RawClient::connect(&fixture.url, &fixture.token).await.unwrap();
    for (offset, bytes, expected_message) in [
        (1 << 30, &b"x"[..], "past the end"),
        (u64::MAX, b"x", "past the end"),
        (0, b"x", "not a SQLite database"),
        (18, b"\x02\x02", "WAL mode"),
    ] {
        let response = client.commit_writes(&[(5000, b"first"), (offset, bytes)]).await;
        assert_contains(&response, expected_message);
        assert!(client.send_request(&[], Commit).await.starts_with("Error"));
    }
    client.send_request(&[], Begin).await;
    let response = client.send_request(&[], Read { offset: 0, length: u32::MAX }).await;
    assert_contains(&response, "too_large");
    let response = client.send_request(&[], Read { offset: u64::MAX, length: 2 }).await;
    assert_eq!(response, r#"Data(b"\0\0")"#);
    for (bytes, expected_code) in
        [(vec![0xff; 9], "invalid_argument"), (vec![0; 600_000], "too_large")]
    {
        let mut client = RawClient::connect(&fixture.url, &fixture.token).await.unwrap();
        assert_contains(&client.send_bytes(bytes).await, expected_code);
    }
    assert_eq!(head_lsn().await, initial_lsn);
}

/// An extension of an earlier release sends no validation, and a failed read would end its transaction.
#[tokio::test]
async fn fail_only_validations_and_writes_after_a_reset() {
    let fixture = start_fixture().await;
    let admin = &fixture.cluster.client;
    let branch = admin.create_branch("acme", &CreateBranchRequest::new("work", "main")).await;
    let mut client = RawClient::connect(&branch.unwrap().url, &fixture.token).await.unwrap();
    assert_contains(&client.send_request(&[], Begin).await, "Begun");
    admin.reset_branch("acme", "work", &Default::default()).await.unwrap();
    tokio::time::sleep(VALIDATION_INTERVAL).await;
    let is_refused = async || {
        client.send_request(&[], FileOperation::VALIDATE_BRANCH).await.contains("timeline_replaced")
    };
    wait_until(is_refused, TEST_TIMEOUT).await;
    let response = client.send_request(&[], Read { offset: 0, length: 8192 }).await;
    assert_contains(&response, "confidential");
    assert_contains(&client.send_request(&[], Lock).await, "timeline_replaced");
}

/// Returns an interior page of a table whose 401 children are all `child_number`.
fn create_interior_page(child_number: u32) -> Vec<u8> {
    const CELL_COUNT: u16 = 400;
    let cell = [&child_number.to_be_bytes()[..], &[1]].concat();
    let content_offset = PAGE_BYTES as u16 - CELL_COUNT * cell.len() as u16;
    let mut page = vec![5, 0, 0];
    page.extend([CELL_COUNT.to_be_bytes(), content_offset.to_be_bytes()].concat());
    page.extend([&[0], &cell[..4]].concat());
    page.extend((0..CELL_COUNT).flat_map(|index| (content_offset + 5 * index).to_be_bytes()));
    page.resize(content_offset.into(), 0);
    [page, cell.repeat(CELL_COUNT.into())].concat()
}

#[tokio::test]
async fn stop_an_endless_count_of_a_tree_with_shared_pages() {
    let fixture = start_fixture().await;
    let admin = &fixture.cluster.client;
    let leaf = admin.read_page("acme", "main", 1, None).await.unwrap();
    let pages: Vec<_> = (3..=12).flat_map(create_interior_page).chain(leaf).collect();
    let mut client = RawClient::connect(&fixture.url, &fixture.token).await.unwrap();
    let writes = [(28, &12_u32.to_be_bytes()[..]), (PAGE_BYTES as u64, &pages)];
    assert_contains(&client.commit_writes(&writes).await, "Committed");
    drop(client);

    let get_usage = async || admin.get_usage("acme").await.unwrap();
    let initial_millis = get_usage().await.sql_cpu_millis;
    tokio::select! {
        result = admin.execute_sql("acme", "main", "SELECT count(*) FROM t") => panic!("{result:?}"),
        // A statement is charged only when it yields.
        () = wait_until(async || get_usage().await.sql_cpu_millis > initial_millis + 300, TEST_TIMEOUT) => {}
    }
    wait_until(async || get_usage().await.connection_count == 0, TEST_TIMEOUT).await;
}

#[tokio::test]
async fn confine_random_corruption_to_its_branch() {
    let fixture = start_fixture().await;
    let admin = &fixture.cluster.client;
    let script = "CREATE INDEX i ON t(a); CREATE VIRTUAL TABLE f USING fts5(a);
        WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 150)
        INSERT INTO t SELECT format('%.*c', i * 40, 'a') FROM n; INSERT INTO f SELECT rowid FROM t";
    admin.execute_script("acme", "main", script).await.unwrap();
    let page_count = fixture.query_value("PRAGMA page_count").await.as_integer().unwrap() as u64;
    let (mut random, mut corrupt_count) = (StdRng::seed_from_u64(1), 0);
    for round in 0..60 {
        let request = CreateBranchRequest::new(format!("round-{round}"), "main");
        let branch = admin.create_branch("acme", &request).await.unwrap();
        let bytes: [u8; 64] = random.random();
        let writes = bytes.chunks(2).map(|bytes| {
            let page_offset = random.random_range(0..page_count) * PAGE_BYTES as u64;
            ((page_offset + random.random_range(0..200)).max(24), bytes)
        });
        let mut client = RawClient::connect(&branch.url, &fixture.token).await.unwrap();
        assert_contains(&client.commit_writes(&Vec::from_iter(writes)).await, "Committed");
        for sql in [
            "SELECT max(a) FROM t NOT INDEXED",
            "SELECT * FROM f('7')",
            "PRAGMA integrity_check",
            "DELETE FROM t WHERE rowid % 2",
            "VACUUM",
        ] {
            if let Err(error) = admin.execute_sql("acme", &branch.name, sql).await {
                assert!(
                    error.get_code().is_some_and(|code| code.starts_with("SQLITE_")),
                    "{error:?}"
                );
                corrupt_count += 1;
            }
        }
    }
    assert!(corrupt_count > 60, "corrupt_count={corrupt_count}");
    assert_eq!(fixture.query_value("PRAGMA integrity_check").await, Value::from("ok"));
}

#[tokio::test]
async fn finish_an_open_transaction_before_stopping() {
    let fixture = Fixture::start().await;
    let mut client = RawClient::connect(&fixture.url, &fixture.token).await.unwrap();
    assert_contains(&client.send_request(&[], Begin).await, "Begun");
    let node_id = fixture.cluster.list_node_ids(NodeRole::Query)[1];
    let finish_transaction = async move {
        // A node without work exits sooner.
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        assert_eq!(client.send_request(&[], Lock).await, "Locked");
        assert_contains(&client.send_request(&[], Commit).await, "Committed");
    };
    tokio::join!(fixture.cluster.stop_node(node_id), finish_transaction).0.unwrap();
}

#[tokio::test]
async fn release_the_memory_of_each_response() {
    let fixture = start_fixture().await;
    let mut idle_clients = Vec::new();
    for _ in 0..100 {
        let mut client = RawClient::connect(&fixture.url, &fixture.token).await.unwrap();
        client.send_request(&[], Begin).await;
        let response = client.send_request(&[], Read { offset: 0, length: MAX_READ_BYTES }).await;
        assert!(response.len() > MAX_READ_BYTES as usize, "{response}");
        idle_clients.push(client);
    }
}
