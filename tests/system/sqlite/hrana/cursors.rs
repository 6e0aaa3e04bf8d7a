//! Cursors over HTTP.

use pagefork_sdk::ApiClient;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, Lines},
    net::TcpStream,
};

use crate::hrana::fixture::*;

/// Reads a cursor from its socket line by line, so that the test controls the backpressure.
pub struct CursorReader(Lines<BufReader<TcpStream>>);

impl CursorReader {
    /// Updates the baton of `stream`.
    pub async fn open(
        fixture: &Fixture,
        client: &ApiClient,
        stream: &mut HttpStream,
        statements: &[&str],
    ) -> Self {
        let body = json!({"baton": stream.baton, "batch": create_batch(statements)}).to_string();
        // The response to HTTP/1.0 is not chunked.
        let request = format!(
            "POST {}v3/cursor HTTP/1.0\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n\r\n{body}",
            stream.path,
            fixture.token,
            body.len()
        );
        let address = client.get_url().trim_start_matches("http://");
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket.write_all(request.as_bytes()).await.unwrap();
        let mut lines = BufReader::new(socket).lines();
        assert_eq!(lines.next_line().await.unwrap().unwrap(), "HTTP/1.0 200 OK");
        while !lines.next_line().await.unwrap().unwrap().is_empty() {}
        let mut reader = Self(lines);
        stream.baton = reader.read_entry().await.unwrap()["baton"].take();
        reader
    }

    pub async fn read_entry(&mut self) -> Option<Value> {
        self.0.next_line().await.unwrap().map(|line| serde_json::from_str(&line).unwrap())
    }

    /// Reads a step that runs a query of [`create_series_query`].
    async fn check_series(&mut self, row_count: u64) {
        assert_eq!(self.read_entry().await.unwrap()["type"], "step_begin");
        for number in 1..=row_count {
            assert_eq!(self.read_entry().await.unwrap()["row"][0]["value"], number.to_string());
        }
        assert_eq!(self.read_entry().await.unwrap()["type"], "step_end");
    }
}

#[tokio::test]
async fn encode_entries_of_a_batch() {
    let fixture = Fixture::start().await;
    let mut stream = HttpStream::new(MAIN_PATH);
    let statements = ["BEGIN", "INSERT INTO items (id) VALUES (3) RETURNING id", "SELECT missing"];
    let mut reader =
        CursorReader::open(&fixture, &fixture.clients[0], &mut stream, &statements).await;
    let expected_entries = [
        json!({"type": "step_begin", "step": 0, "cols": []}),
        json!({"type": "step_end", "affected_row_count": 0, "last_insert_rowid": null}),
        json!({"type": "step_begin", "step": 1, "cols": [{"name": "id", "decltype": "INTEGER"}]}),
        json!({"type": "row", "row": [{"type": "integer", "value": "3"}]}),
        json!({"type": "step_end", "affected_row_count": 1, "last_insert_rowid": "3"}),
    ];
    for expected_entry in expected_entries {
        assert_eq!(reader.read_entry().await, Some(expected_entry));
    }
    let entry = reader.read_entry().await.unwrap();
    assert_eq!((&entry["type"], &entry["step"]), (&json!("step_error"), &json!(2)));
    assert_eq!(reader.read_entry().await, None);
    stream.query_rows(&fixture.clients[1], "COMMIT").await;
    assert_eq!(fixture.query_rows("SELECT id FROM items").await, json!([["3"]]));

    let body = json!({"batch": create_batch(&["SELECT 1"])});
    let response = post_body(&fixture.clients[0], "/db/acme/missing/v3/cursor", body).await;
    assert_error(&response, 404, "branch_not_found", "missing");
}

#[tokio::test]
async fn stream_result_that_is_too_large_for_a_pipeline() {
    const ROW_COUNT: u64 = 40_000;
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.clients;
    let query = create_series_query(ROW_COUNT);
    let mut stream = HttpStream::new(MAIN_PATH);
    stream.query_rows(first, "BEGIN").await;
    let error = &stream.execute_sql(first, &query).await["error"];
    assert_eq!(error["code"], "too_large");
    assert!(error["message"].as_str().unwrap().contains("cursor"), "{error}");
    for client in [first, second] {
        let mut reader = CursorReader::open(&fixture, client, &mut stream, &[&query]).await;
        reader.check_series(ROW_COUNT).await;
    }
    stream.query_rows(second, "COMMIT").await;

    let insert = format!("INSERT INTO items {query} RETURNING name");
    assert_eq!(stream.execute_sql(first, &insert).await["error"]["code"], "too_large");
    assert_eq!(fixture.query_rows("SELECT count(*) FROM items").await, json!([["0"]]));
}

#[tokio::test]
async fn suspend_query_while_its_cursor_is_not_read() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.clients;
    let query = create_series_query(u32::MAX.into());
    let mut stream = HttpStream::new(MAIN_PATH);
    let mut reader = CursorReader::open(&fixture, first, &mut stream, &[&query]).await;
    fixture.wait_for_cpu_use(0, false).await;
    assert_eq!(reader.read_entry().await.unwrap()["type"], "step_begin");
    for _ in 0..50_000 {
        assert_eq!(reader.read_entry().await.unwrap()["type"], "row");
    }
    // The baton of a read outside a transaction does not depend on the cursor's node.
    fixture.cluster.kill_node(fixture.get_query_node_id(0)).await;
    assert_eq!(stream.query_rows(second, "SELECT 1").await, json!([["1"]]));
}

#[tokio::test]
async fn continue_transaction_beside_an_unread_or_abandoned_cursor() {
    const ROW_COUNT: u64 = 25_000;
    let fixture = Fixture::start().await;
    let mut stream = HttpStream::new(MAIN_PATH);
    stream.query_rows(&fixture.clients[0], "BEGIN").await;
    for client in &fixture.clients {
        let query = create_series_query(ROW_COUNT);
        let mut reader = CursorReader::open(&fixture, client, &mut stream, &[&query]).await;
        stream.query_rows(client, "INSERT INTO items DEFAULT VALUES").await;
        reader.check_series(ROW_COUNT).await;

        let query = create_series_query(u32::MAX.into());
        drop(CursorReader::open(&fixture, client, &mut stream, &[&query]).await);
        stream.query_rows(client, "INSERT INTO items DEFAULT VALUES").await;
    }
    stream.query_rows(&fixture.clients[1], "COMMIT").await;
    assert_eq!(fixture.query_rows("SELECT count(*) FROM items").await, json!([["4"]]));
}

#[tokio::test]
async fn let_writers_pass_a_transaction_whose_cursor_is_not_read() {
    const ROW_COUNT: u64 = 25_000;
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.clients;
    let (mut stream, mut writer) = (HttpStream::new(MAIN_PATH), HttpStream::new(MAIN_PATH));
    let statements =
        ["BEGIN", "INSERT INTO items (id) VALUES (1)", &create_series_query(ROW_COUNT)];
    let mut reader = CursorReader::open(&fixture, first, &mut stream, &statements).await;
    writer.query_rows(second, "PRAGMA busy_timeout = 60000").await;
    writer.query_rows(second, "INSERT INTO items (id) VALUES (2)").await;

    for entry_type in ["step_begin", "step_end", "step_begin", "step_end"] {
        assert_eq!(reader.read_entry().await.unwrap()["type"], entry_type);
    }
    reader.check_series(ROW_COUNT).await;
    assert_eq!(stream.execute_sql(first, "COMMIT").await["error"]["code"], "TRANSACTION_ABORTED");
    assert_eq!(fixture.query_rows("SELECT id FROM items").await, json!([["2"]]));
}

#[tokio::test]
async fn send_the_rows_of_a_write_only_after_it_has_succeeded() {
    const ROW_COUNT: u64 = 40_000;
    let fixture = Fixture::start().await;
    let client = &fixture.clients[0];
    fixture.query_rows("CREATE TABLE lines (id INTEGER PRIMARY KEY, text)").await;
    let insert = format!("INSERT INTO lines {} RETURNING *", create_series_query(ROW_COUNT));
    let mut stream = HttpStream::new(MAIN_PATH);
    let mut reader = CursorReader::open(&fixture, client, &mut stream, &[&insert]).await;
    assert_eq!(fixture.query_rows("SELECT count(*) FROM lines").await, json!([["40000"]]));
    reader.check_series(ROW_COUNT).await;

    stream.query_rows(client, "BEGIN").await;
    let delete = "DELETE FROM lines WHERE id > 7 RETURNING *";
    drop(CursorReader::open(&fixture, client, &mut stream, &[delete]).await);
    stream.query_rows(client, "COMMIT").await;
    assert_eq!(fixture.query_rows("SELECT count(*) FROM lines").await, json!([["7"]]));

    // A deferred constraint fails at the commit, after SQLite has returned every row.
    fixture
        .query_rows("CREATE TABLE notes (id REFERENCES items DEFERRABLE INITIALLY DEFERRED, text)")
        .await;
    for row_count in [1, 200] {
        let insert = format!("INSERT INTO notes {} RETURNING *", create_series_query(row_count));
        let mut reader = CursorReader::open(&fixture, client, &mut stream, &[&insert]).await;
        assert_eq!(reader.read_entry().await.unwrap()["error"]["code"], "SQLITE_CONSTRAINT");
    }
}

#[tokio::test]
async fn commit_an_rtree_write_after_an_abandoned_query() {
    let fixture = Fixture::start().await;
    let client = &fixture.clients[0];
    let mut stream = HttpStream::new(MAIN_PATH);
    for sql in [
        "CREATE VIRTUAL TABLE boxes USING rtree(id, a, b)",
        "BEGIN",
        "INSERT INTO boxes VALUES (1, 2, 3)",
    ] {
        stream.query_rows(client, sql).await;
    }
    let query = create_series_query(u32::MAX.into());
    drop(CursorReader::open(&fixture, client, &mut stream, &[&query]).await);
    stream.query_rows(client, "COMMIT").await;
    assert_eq!(fixture.query_rows("SELECT id FROM boxes").await, json!([["1"]]));
}

#[tokio::test]
async fn report_no_lsn_of_an_earlier_cursor() {
    let fixture = Fixture::start().await;
    let client = &fixture.clients[0];
    let mut stream = HttpStream::new(MAIN_PATH);
    let statements = ["INSERT INTO items DEFAULT VALUES", "BEGIN"];
    let mut reader = CursorReader::open(&fixture, client, &mut stream, &statements).await;
    while reader.read_entry().await.is_some() {}
    let requests = [create_execute(statements[0])];
    let commit = HttpStream::new(MAIN_PATH).post_pipeline(client, &requests).await;
    let read = stream.post_pipeline(client, &[create_execute("SELECT * FROM items")]).await;
    assert_eq!(read.get_lsn().unwrap(), commit.get_lsn().unwrap());
}

#[tokio::test]
async fn signal_a_cut_cursor_over_http_1_0() {
    let fixture = Fixture::start().await;
    let mut stream = HttpStream::new(MAIN_PATH);
    let statements = [&create_series_query(70), ENDLESS_QUERY];
    let reader = CursorReader::open(&fixture, &fixture.clients[0], &mut stream, &statements).await;
    let (mut socket, mut body) = (reader.0.into_inner(), Vec::new());
    let kill_node = async {
        fixture.wait_for_cpu_use(0, true).await;
        fixture.cluster.kill_node(fixture.get_query_node_id(0)).await;
    };
    let (result, ()) = tokio::join!(socket.read_to_end(&mut body), kill_node);
    assert_eq!(result.map_err(|error| error.kind()), Err(std::io::ErrorKind::ConnectionReset));
    let last_line = body.rsplit(|&byte| byte == b'\n').next().unwrap();
    assert!(!last_line.is_empty() && serde_json::from_slice::<Value>(last_line).is_err());
}
