//! A Hrana cursor: the results of a batch, one JSON object per line.

use bytes::BytesMut;
use serde::{Deserialize, de::DeserializeOwned};

use crate::{ApiClient, ApiError, Column, Result, SqlError, Value, connection::ResponseBody};

#[derive(Clone, Debug, PartialEq)]
pub enum CursorEntry {
    StepBegin { step: usize, columns: Vec<Column> },
    Row(Vec<Value>),
    StepEnd { affected_row_count: u64 },
    StepError { step: usize, error: SqlError },
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct EncodedEntry {
    #[serde(rename = "type")]
    entry_type: EntryType,
    step: usize,
    cols: Vec<Column>,
    row: Vec<Value>,
    affected_row_count: u64,
    error: Option<SqlError>,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "snake_case")]
enum EntryType {
    StepBegin,
    Row,
    StepEnd,
    StepError,
    Error,
    #[default]
    #[serde(other)]
    Unknown,
}

/// Holds one line and one network chunk in memory at a time.
pub struct Cursor {
    client: ApiClient,
    body: ResponseBody,
    buffer: BytesMut,
}

impl Cursor {
    pub(crate) fn new(client: ApiClient, body: ResponseBody) -> Self {
        Self { client, body, buffer: BytesMut::new() }
    }

    pub(crate) async fn read_baton(&mut self) -> Result<Option<String>> {
        #[derive(Deserialize)]
        struct FirstLine {
            baton: Option<String>,
        }
        let line: Option<FirstLine> = self.read_line().await?;
        Ok(line.ok_or_else(|| ApiError::InvalidResponse("the cursor is empty".into()))?.baton)
    }

    /// Returns `None` after the last entry, and an error if the whole batch failed.
    pub async fn read_entry(&mut self) -> Result<Option<CursorEntry>> {
        while let Some(entry) = self.read_line().await? {
            let EncodedEntry { entry_type, step, cols, row, affected_row_count, error } = entry;
            return Ok(Some(match (entry_type, error) {
                (EntryType::StepBegin, _) => CursorEntry::StepBegin { step, columns: cols },
                (EntryType::Row, _) => CursorEntry::Row(row),
                (EntryType::StepEnd, _) => CursorEntry::StepEnd { affected_row_count },
                (EntryType::StepError, Some(error)) => CursorEntry::StepError { step, error },
                (EntryType::Error, Some(error)) => return Err(error.into()),
                (EntryType::StepError | EntryType::Error, None) => {
                    let message = "a cursor's error entry has no field `error`";
                    return Err(ApiError::InvalidResponse(message.into()));
                }
                (EntryType::Unknown, _) => continue,
            }));
        }
        Ok(None)
    }

    async fn read_line<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        let mut searched_length = 0;
        let line_length = loop {
            let unsearched_bytes = &self.buffer[searched_length..];
            if let Some(offset) = unsearched_bytes.iter().position(|&byte| byte == b'\n') {
                break searched_length + offset + 1;
            }
            searched_length = self.buffer.len();
            match self.client.read_chunk(&mut self.body).await? {
                Some(chunk) => self.buffer.extend_from_slice(&chunk),
                None if self.buffer.is_empty() => return Ok(None),
                None => break searched_length,
            }
        };
        serde_json::from_slice(&self.buffer.split_to(line_length))
            .map(Some)
            .map_err(|cause| ApiError::InvalidResponse(format!("malformed cursor entry: {cause}")))
    }
}
