//! Runs generated SQL through each transport and on stock SQLite, and compares every outcome.

use rusqlite::types::ValueRef;
use serde_json::{Value, json};

use crate::{
    hrana::{cursors::CursorReader, fixture::*, socket::Socket},
    sql_generator::{Step, generate_script, list_seeds},
};

/// The rows in Hrana's encoding, or the error message.
type Outcome = Result<Vec<Value>, String>;

#[derive(Clone, Copy, Debug)]
enum Route {
    Pipeline,
    HttpCursor,
    SocketExecute,
    SocketCursor,
}

/// Runs to the end even if the result is abandoned, because that must not change its effect.
fn run_on_stock(connection: &rusqlite::Connection, sql: &str) -> Outcome {
    let encode_row = |row: &rusqlite::Row<'_>| {
        let encode_value = |index| match row.get_ref_unwrap(index) {
            ValueRef::Null => json!({"type": "null"}),
            ValueRef::Integer(integer) => json!({"type": "integer", "value": integer.to_string()}),
            ValueRef::Real(real) => json!({"type": "float", "value": real}),
            value => json!({"type": "text", "value": value.as_str().unwrap()}),
        };
        Ok((0..row.as_ref().column_count()).map(encode_value).collect())
    };
    let query =
        || connection.prepare(sql)?.query_map([], encode_row)?.collect::<rusqlite::Result<_>>();
    query().map_err(|error| match error {
        rusqlite::Error::SqlInputError { msg, .. } => msg,
        error => error.to_string(),
    })
}

fn convert_result(result: &Value) -> Outcome {
    match result["error"]["message"].as_str() {
        Some(message) => Err(message.to_owned()),
        None => Ok(result["response"]["result"]["rows"].as_array().unwrap().clone()),
    }
}

async fn read_cursor(step: &Step, mut read_entry: impl AsyncFnMut() -> Value) -> Outcome {
    let mut rows = Vec::new();
    while rows.is_empty() || !step.is_abandoned {
        let mut entry = read_entry().await;
        match entry["type"].as_str().unwrap() {
            "step_begin" => {}
            "row" => rows.push(entry["row"].take()),
            "step_end" => break,
            _ => return convert_result(&entry),
        }
    }
    Ok(rows)
}

async fn run_socket_cursor(socket: &mut Socket, step: &Step) -> Outcome {
    let open = json!({"type": "open_cursor", "cursor_id": 1, "batch": create_batch(&[&step.sql])});
    assert_eq!(socket.call_stream(1, open).await["type"], "response_ok");
    let mut entries = Vec::new().into_iter();
    let read_entry = async || {
        if entries.len() == 0 {
            let fetch = json!({"type": "fetch_cursor", "cursor_id": 1, "max_count": 50});
            let response = socket.call_stream(1, fetch).await;
            entries = response["response"]["entries"].as_array().unwrap().clone().into_iter();
        }
        entries.next().unwrap()
    };
    let outcome = read_cursor(step, read_entry).await;
    socket.call_stream(1, json!({"type": "close_cursor", "cursor_id": 1})).await;
    outcome
}

async fn compare_route(fixture: &Fixture, route: Route, seed: u64) {
    let path = fixture.create_branch(&format!("{route:?}-{seed}")).await;
    let mut stream = HttpStream::new(&path);
    let mut socket = Socket::open_at(&fixture.clients[0], &path, &fixture.token).await;
    let stock = rusqlite::Connection::open_in_memory().unwrap();
    for (index, step) in generate_script(seed).iter().enumerate() {
        let (client, sql) = (&fixture.clients[index % 2], step.sql.as_str());
        let actual = match route {
            Route::Pipeline => convert_result(&stream.execute_sql(client, sql).await),
            Route::HttpCursor => {
                let mut reader = CursorReader::open(fixture, client, &mut stream, &[sql]).await;
                read_cursor(step, async || reader.read_entry().await.unwrap()).await
            }
            Route::SocketExecute => {
                convert_result(&socket.call_stream(1, create_execute(sql)).await)
            }
            Route::SocketCursor => run_socket_cursor(&mut socket, step).await,
        };
        let mut outcomes = [actual, run_on_stock(&stock, sql)];
        if step.is_abandoned {
            outcomes.iter_mut().flatten().for_each(|rows| rows.truncate(1));
        }
        assert_eq!(outcomes[0], outcomes[1], "{route:?}, seed={seed}, index={index}: {sql}");
    }
}

#[tokio::test]
async fn match_stock_sqlite_on_generated_statements() {
    use Route::*;
    let fixture = Fixture::start().await;
    fixture.query_rows("DROP TABLE items").await;
    for seed in list_seeds() {
        let routes = [Pipeline, HttpCursor, SocketExecute, SocketCursor];
        futures_util::future::join_all(routes.map(|route| compare_route(&fixture, route, seed)))
            .await;
    }
}
