//! The messages of a Hrana 3 pipeline, as a client sends and receives them.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use crate::{ApiError, Result, SqlError, Value};

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Statement {
    pub sql: Cow<'static, str>,
    /// The values of the positional parameters.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub args: Vec<Value>,
}

impl Statement {
    pub fn new(sql: impl Into<Cow<'static, str>>, args: impl Into<Vec<Value>>) -> Self {
        Self { sql: sql.into(), args: args.into() }
    }
}

impl From<&str> for Statement {
    fn from(sql: &str) -> Self {
        sql.to_owned().into()
    }
}

impl From<&String> for Statement {
    fn from(sql: &String) -> Self {
        sql.clone().into()
    }
}

impl From<String> for Statement {
    fn from(sql: String) -> Self {
        Self::new(sql, [])
    }
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Batch {
    pub steps: Vec<BatchStep>,
}

impl Batch {
    /// Returns a batch in which each statement runs only if the previous one succeeded.
    pub fn from_statements(statements: impl IntoIterator<Item = impl Into<Statement>>) -> Self {
        let steps = statements.into_iter().enumerate().map(|(index, statement)| BatchStep {
            condition: index.checked_sub(1).map(|step| BatchCondition::Ok { step }),
            statement: statement.into(),
        });
        Self { steps: steps.collect() }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct BatchStep {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub condition: Option<BatchCondition>,
    #[serde(rename = "stmt")]
    pub statement: Statement,
}

#[derive(Clone, Debug, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum BatchCondition {
    Ok { step: usize },
    Error { step: usize },
}

#[derive(Clone, Debug, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum StreamRequest {
    Execute {
        #[serde(rename = "stmt")]
        statement: Statement,
    },
    Batch {
        batch: Batch,
    },
    /// Runs statements that are separated by semicolons, and discards their rows.
    Sequence {
        sql: String,
    },
    GetAutocommit,
    Close,
}

#[derive(Clone, Debug, PartialEq)]
pub enum StreamResponse {
    Execute(StatementResult),
    /// `None` for a step whose condition was false.
    Batch(Vec<Option<Result<StatementResult, SqlError>>>),
    Sequence,
    GetAutocommit(bool),
    Close,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Column {
    pub name: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct StatementResult {
    pub columns: Vec<Column>,
    pub rows: Vec<Vec<Value>>,
    pub affected_row_count: u64,
    /// The `Pagefork-Lsn` of the pipeline: the position of its last commit, else of its snapshot.
    pub lsn: Option<u64>,
}

// The types below are flat structures, because serde buffers every field of an internally tagged
// enum, which would allocate once more for each value of each row.

#[derive(Deserialize)]
pub struct EncodedPipelineResponse {
    pub baton: Option<String>,
    pub(crate) results: Vec<EncodedStreamResult>,
}

#[derive(Deserialize)]
pub(crate) struct EncodedStreamResult {
    response: Option<EncodedStreamResponse>,
    error: Option<SqlError>,
}

#[derive(Deserialize)]
struct EncodedStreamResponse {
    result: Option<EncodedResult>,
    is_autocommit: Option<bool>,
}

/// The fields of a statement's result and of a batch's result.
#[derive(Default, Deserialize)]
#[serde(default)]
struct EncodedResult {
    cols: Vec<Column>,
    rows: Vec<Vec<Value>>,
    affected_row_count: u64,
    step_results: Vec<Option<EncodedResult>>,
    step_errors: Vec<Option<SqlError>>,
}

impl EncodedResult {
    fn decode_statement(self, lsn: Option<u64>) -> StatementResult {
        let Self { cols: columns, rows, affected_row_count, .. } = self;
        StatementResult { columns, rows, affected_row_count, lsn }
    }

    fn decode_batch(self, lsn: Option<u64>) -> StreamResponse {
        let steps = self.step_results.into_iter().zip(self.step_errors).map(|(result, error)| {
            error.map(Err).or_else(|| Some(Ok(result?.decode_statement(lsn))))
        });
        StreamResponse::Batch(steps.collect())
    }
}

impl EncodedStreamResult {
    pub fn decode_for_request(
        self,
        request: &StreamRequest,
        lsn: Option<u64>,
    ) -> Result<Result<StreamResponse, SqlError>> {
        if let Some(error) = self.error {
            return Ok(Err(error));
        }
        let response = self.response.and_then(|response| match request {
            StreamRequest::Execute { .. } => {
                Some(StreamResponse::Execute(response.result?.decode_statement(lsn)))
            }
            StreamRequest::Batch { .. } => Some(response.result?.decode_batch(lsn)),
            StreamRequest::Sequence { .. } => Some(StreamResponse::Sequence),
            StreamRequest::GetAutocommit => {
                response.is_autocommit.map(StreamResponse::GetAutocommit)
            }
            StreamRequest::Close => Some(StreamResponse::Close),
        });
        response.map(Ok).ok_or_else(|| {
            ApiError::InvalidResponse("a pipeline result does not match its request".into())
        })
    }
}
