//! A client's message, reduced to what the dispatcher needs. It borrows nothing, so that a large one
//! can be parsed on another thread.

use bytes::Bytes;
use pagefork_types::{Result, error};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::{
    control_statements::is_prerequisite,
    request::{Operation, Request, Text, parse_json},
    sql_store::SqlSource,
};

pub enum ClientMessage {
    Hello {
        token: Option<String>,
    },
    Request {
        request_id: i32,
        json: Bytes,
        route: Result<Route>,
    },
    /// A request without `request_id` or `request`.
    Incomplete,
}

pub struct Route {
    pub stream_id: Option<i32>,
    pub command: Command,
    /// Stored SQL counts as one, because its text is not known here.
    pub may_have_prerequisite: bool,
}

pub enum Command {
    RunSql,
    StoreSql { sql_id: i32, sql: Box<str> },
    CloseSql { sql_id: i32 },
    OpenStream,
    CloseStream,
    OpenCursor { cursor_id: i32 },
    FetchCursor { cursor_id: i32, max_count: u32 },
    CloseCursor { cursor_id: i32 },
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum MessageType {
    Hello,
    Request,
}

#[derive(Deserialize)]
#[serde(bound(deserialize = "'de: 'a"))]
struct MessageFields<'a> {
    r#type: MessageType,
    jwt: Option<Text<'a>>,
    request_id: Option<i32>,
    request: Option<&'a RawValue>,
}

pub fn parse_message(bytes: &Bytes) -> Result<ClientMessage> {
    Ok(match parse_json(bytes)? {
        MessageFields { r#type: MessageType::Hello, jwt, .. } => {
            ClientMessage::Hello { token: jwt.map(|Text(token)| token.into_owned()) }
        }
        MessageFields { request_id: Some(request_id), request: Some(request), .. } => {
            let json = bytes.slice_ref(request.get().as_bytes());
            ClientMessage::Request { request_id, route: parse_route(&json), json }
        }
        _ => ClientMessage::Incomplete,
    })
}

fn parse_route(json: &[u8]) -> Result<Route> {
    let request: Request<'_> = parse_json(json)?;
    let may_have_prerequisite =
        request.operation.list_sources().iter().any(|source| match source {
            SqlSource::Text(sql) => is_prerequisite(sql),
            SqlSource::Stored(_) => true,
        });
    let command = match request.operation {
        Operation::Sql(_) => Command::RunSql,
        Operation::StoreSql { sql_id, sql } => Command::StoreSql { sql_id, sql: sql.into() },
        Operation::CloseSql { sql_id } => Command::CloseSql { sql_id },
        Operation::OpenStream => Command::OpenStream,
        Operation::CloseStream => Command::CloseStream,
        Operation::OpenCursor { cursor_id, .. } => Command::OpenCursor { cursor_id },
        Operation::FetchCursor { cursor_id, max_count } => {
            Command::FetchCursor { cursor_id, max_count }
        }
        Operation::CloseCursor { cursor_id } => Command::CloseCursor { cursor_id },
        Operation::Close => return Err(error!(InvalidArgument, "use close_stream over WebSocket")),
    };
    Ok(Route { stream_id: request.stream_id, command, may_have_prerequisite })
}
