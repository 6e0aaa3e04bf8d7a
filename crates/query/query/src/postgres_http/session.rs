//! A PostgreSQL client that keeps parameters and results in the text format, which `tokio-postgres` cannot.

use std::io;

use bytes::BytesMut;
use fallible_iterator::FallibleIterator;
use pagefork_sqlite::Permit;
use postgres_protocol::{
    IsNull,
    authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256},
    message::{
        backend::{ErrorResponseBody, Header, Message},
        frontend,
    },
};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

use super::password_hashing::{LoginSource, PasswordHasher};

/// Bounds the time for which a client without a valid password occupies a thread.
const MAX_PASSWORD_BYTES: usize = 1024;
const READ_BYTES: usize = 16 * 1024;
/// Each field of an `ErrorResponse`, with its name in JSON.
const ERROR_FIELDS: [(u8, &str); 14] = [
    (b'S', "severity"),
    (b'C', "code"),
    (b'M', "message"),
    (b'D', "detail"),
    (b'H', "hint"),
    (b'P', "position"),
    (b'p', "internalPosition"),
    (b'q', "internalQuery"),
    (b'W', "where"),
    (b's', "schema"),
    (b't', "table"),
    (b'c', "column"),
    (b'd', "dataType"),
    (b'n', "constraint"),
];
/// JSON escapes a control character in this many bytes.
const MAX_ESCAPE_BYTES: usize = 6;

/// A statement that begins with one of these keywords cannot end its transaction.
const ATOMIC_COMMANDS: [&str; 9] =
    ["select", "insert", "update", "delete", "merge", "with", "values", "table", "copy"];

pub(super) struct QueryError {
    pub body: Value,
    /// Covers the JSON of an error of PostgreSQL, which can quote a long value.
    pub permit: Option<Permit>,
}

impl QueryError {
    /// Only the server's own errors have a code, and only they show that a statement or commit has failed.
    fn mark_unknown_outcome(mut self) -> Self {
        if self.body.get("code").is_none() {
            self.body = json!({
                "code": "08007", "message": "the transaction may have committed", "detail": self.body["message"],
            });
        }
        self
    }
}

impl<E: std::error::Error> From<E> for QueryError {
    fn from(error: E) -> Self {
        Self { body: json!({"message": error.to_string()}), permit: None }
    }
}

fn parse_error(body: ErrorResponseBody) -> io::Result<Value> {
    let (mut error, mut fields) = (json!({}), body.fields());
    while let Some(field) = fields.next()? {
        if let Some((_, name)) = ERROR_FIELDS.iter().find(|(code, _)| *code == field.type_()) {
            error[name] = String::from_utf8_lossy(field.value_bytes()).into();
        }
    }
    Ok(error)
}

/// The binary lengths of a message's values cover the JSON around each of them.
fn count_max_json_bytes(message: &[u8]) -> usize {
    let get_length = |byte: &u8| match byte {
        b'"' | b'\\' | b'\n' | b'\t' | b'\r' => 2,
        // 0xff is in the length of a NULL, and in no UTF-8 text.
        ..0x20 | 0xff => MAX_ESCAPE_BYTES,
        _ => 1,
    };
    message.iter().map(get_length).sum()
}

#[derive(Deserialize)]
pub(super) struct Statement {
    pub query: String,
    #[serde(default)]
    pub params: Vec<Option<String>>,
}

pub(super) struct Session {
    stream: DuplexStream,
    input: BytesMut,
    output: BytesMut,
    /// The JSON of the results so far.
    pub response: Vec<u8>,
    /// Covers `response` and the message that is being received. `None` during the login.
    pub permit: Option<Permit>,
}

impl Session {
    pub async fn log_in(
        stream: DuplexStream,
        parameters: &[(&str, &str)],
        password: &[u8],
        hasher: &PasswordHasher,
        source: &LoginSource,
    ) -> Result<Self, QueryError> {
        let mut session = Self {
            stream,
            input: BytesMut::new(),
            output: BytesMut::new(),
            response: Vec::new(),
            permit: None,
        };
        let mut scram = None;
        frontend::startup_message(parameters.iter().copied(), &mut session.output)?;
        loop {
            match session.receive_message().await? {
                Message::AuthenticationCleartextPassword => {
                    frontend::password_message(password, &mut session.output)?
                }
                Message::AuthenticationSasl(_) if password.len() > MAX_PASSWORD_BYTES => {
                    let message = format!(
                        "a role's password can have at most {MAX_PASSWORD_BYTES} bytes over HTTP"
                    );
                    return Err(io::Error::other(message).into());
                }
                Message::AuthenticationSasl(_) => {
                    let password = password.to_vec();
                    // Normalizes the password, which takes long for some characters.
                    let begin = move || ScramSha256::new(&password, ChannelBinding::unsupported());
                    let message = scram.insert(hasher.run_task(source, begin).await).message();
                    frontend::sasl_initial_response(SCRAM_SHA_256, message, &mut session.output)?
                }
                Message::AuthenticationSaslContinue(body) => {
                    let mut scram = scram.take().expect("the node's server begins the exchange");
                    let update = move || scram.update(body.data()).map(|()| scram);
                    let scram = hasher.run_task(source, update).await?;
                    frontend::sasl_response(scram.message(), &mut session.output)?;
                }
                Message::ReadyForQuery(_) => return Ok(session),
                _ => {}
            }
        }
    }

    /// Sends `output` meanwhile. Fails on an `ErrorResponse`.
    async fn receive_message(&mut self) -> Result<Message, QueryError> {
        loop {
            if let (Some(permit), Some(header)) = (&mut self.permit, Header::parse(&self.input)?) {
                // The message's JSON is charged once the message has arrived.
                let length = header.len() as usize;
                let json_bytes = self.input.get(..=length).map_or(0, count_max_json_bytes);
                let message_bytes = length + json_bytes;
                permit.grow_to(
                    (self.response.capacity() + message_bytes).next_multiple_of(READ_BYTES),
                )?;
            }
            match Message::parse(&mut self.input)? {
                Some(Message::ErrorResponse(body)) => {
                    return Err(QueryError {
                        body: parse_error(body)?,
                        permit: self.permit.take(),
                    });
                }
                Some(message) => return Ok(message),
                None => self.input.reserve(READ_BYTES),
            }
            let (mut reader, mut writer) = tokio::io::split(&mut self.stream);
            let byte_count = tokio::select! {
                biased;
                result = reader.read_buf(&mut self.input) => result?,
                result = writer.write_buf(&mut self.output), if !self.output.is_empty() => result?,
            };
            if byte_count == 0 {
                return Err(io::Error::other(
                    "the session has ended; its transaction may have committed",
                )
                .into());
            }
        }
    }

    /// Appends the result to `response`. Statements such as `CALL` and `COMMIT` commit before their result arrives.
    pub async fn execute_statement(&mut self, statement: Statement) -> Result<(), QueryError> {
        let query = statement.query.trim_ascii_start();
        let is_atomic = ATOMIC_COMMANDS.iter().any(|keyword| {
            query.get(..keyword.len()).is_some_and(|prefix| prefix.eq_ignore_ascii_case(keyword))
        });
        let result = self.fetch_result(statement).await;
        if is_atomic { result } else { result.map_err(QueryError::mark_unknown_outcome) }
    }

    async fn fetch_result(
        &mut self,
        Statement { query, params }: Statement,
    ) -> Result<(), QueryError> {
        let write_value = |value: Option<String>, buffer: &mut BytesMut| {
            buffer.extend_from_slice(value.as_deref().unwrap_or_default().as_bytes());
            Ok(if value.is_some() { IsNull::No } else { IsNull::Yes })
        };
        frontend::parse("", &query, [], &mut self.output)?;
        frontend::bind("", "", [], params, write_value, [], &mut self.output)
            .map_err(|_| io::Error::other("the statement has too many parameters"))?;
        frontend::describe(b'P', "", &mut self.output)?;
        frontend::execute("", 0, &mut self.output)?;
        frontend::flush(&mut self.output);
        let (mut fields, mut row_count) = (Vec::new(), 0u64);
        self.response.extend(b"{\"rows\":[");
        let tag = loop {
            match self.receive_message().await? {
                Message::RowDescription(body) => {
                    let descriptions = body.fields().map(|field| {
                        Ok(json!({
                            "name": field.name(), "tableID": field.table_oid(), "columnID": field.column_id(),
                            "dataTypeID": field.type_oid(), "dataTypeSize": field.type_size(),
                            "dataTypeModifier": field.type_modifier(), "format": "text",
                        }))
                    });
                    fields = descriptions.collect()?;
                }
                Message::DataRow(body) => {
                    let read_text =
                        |range| str::from_utf8(&body.buffer()[range]).map_err(io::Error::other);
                    let values: Vec<_> =
                        body.ranges().map(|range| range.map(read_text).transpose()).collect()?;
                    self.response.extend((row_count > 0).then_some(b','));
                    serde_json::to_writer(&mut self.response, &values)?;
                    row_count += 1;
                }
                Message::CommandComplete(body) => break body.tag()?.to_owned(),
                Message::EmptyQueryResponse => break String::new(),
                Message::CopyInResponse(_) | Message::CopyOutResponse(_) => {
                    return Err(io::Error::other("COPY needs a TCP or WebSocket connection").into());
                }
                _ => {}
            }
        };
        let command = json!(tag.split(' ').next());
        let count = json!(tag.rsplit_once(' ').and_then(|(_, count)| count.parse::<u64>().ok()));
        let fields = Value::Array(fields);
        self.response.extend(
            format!("],\"fields\":{fields},\"command\":{command},\"rowCount\":{count}}}").bytes(),
        );
        Ok(())
    }

    /// Runs `sql` without a result in `response`.
    pub async fn execute_command(&mut self, sql: &str) -> Result<(), QueryError> {
        frontend::query(sql, &mut self.output)?;
        self.wait_until_ready().await
    }

    /// Commits an implicit transaction.
    pub async fn synchronize_session(&mut self) -> Result<(), QueryError> {
        frontend::sync(&mut self.output);
        self.wait_until_ready().await
    }

    async fn wait_until_ready(&mut self) -> Result<(), QueryError> {
        while !matches!(
            self.receive_message().await.map_err(QueryError::mark_unknown_outcome)?,
            Message::ReadyForQuery(_)
        ) {}
        Ok(())
    }
}
