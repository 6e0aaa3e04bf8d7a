//! The JSON that clients send. Strings without escapes are borrowed from the input.
//!
//! Each tagged object is read as a flat struct and then converted, because serde's internally
//! tagged enums buffer their content. Unknown fields are ignored, as the protocol requires.

use std::{borrow::Cow, cell::Cell};

pub use pagefork_api::BorrowedText as Text;
use pagefork_api::{SqlValue, parse_request_json};
use pagefork_sqlite::Value;
use pagefork_types::{Result, ensure, error};
use serde::{Deserialize, Deserializer, de::Error as _};

use crate::{
    control_statements::is_prerequisite,
    limits::MAX_OPERATION_COUNT,
    sql_store::{SqlSource, SqlStore},
};

thread_local! {
    /// The operations and batch steps that the running [`parse_json`] has read. serde passes no state to a type.
    static OPERATION_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Stops after [`MAX_OPERATION_COUNT`] operations and batch steps, which take more memory than their JSON.
pub fn parse_json<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    let text = str::from_utf8(bytes)
        .map_err(|cause| error!(InvalidArgument, "the request is not UTF-8 JSON: {cause}"))?;
    OPERATION_COUNT.set(0);
    let result = parse_request_json(text);
    ensure!(
        OPERATION_COUNT.get() <= MAX_OPERATION_COUNT,
        TooLarge,
        "the request has more than {MAX_OPERATION_COUNT} operations and batch steps"
    );
    result.map_err(|cause| error!(InvalidArgument, "the request is not valid Hrana JSON: {cause}"))
}

/// Deserializes the field of which each operation or batch step has one.
fn count_operation<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    OPERATION_COUNT.set(OPERATION_COUNT.get() + 1);
    match OPERATION_COUNT.get() <= MAX_OPERATION_COUNT {
        true => T::deserialize(deserializer),
        false => Err(D::Error::custom("too many operations")),
    }
}

#[derive(Deserialize)]
#[serde(try_from = "RequestFields<'a>", bound(deserialize = "'de: 'a"))]
pub struct Request<'a> {
    pub operation: Operation<'a>,
    /// Only over WebSocket.
    pub stream_id: Option<i32>,
}

pub enum Operation<'a> {
    Sql(SqlOperation<'a>),
    StoreSql { sql_id: i32, sql: Cow<'a, str> },
    CloseSql { sql_id: i32 },
    Close,
    OpenStream,
    CloseStream,
    OpenCursor { cursor_id: i32, batch: Batch<'a> },
    FetchCursor { cursor_id: i32, max_count: u32 },
    CloseCursor { cursor_id: i32 },
}

/// An operation that is the same over HTTP and WebSocket.
pub enum SqlOperation<'a> {
    Execute(Statement<'a>),
    Batch(Batch<'a>),
    Sequence(SqlSource<'a>),
    Describe(SqlSource<'a>),
    GetAutocommit,
}

impl<'a> Operation<'a> {
    /// Returns the SQL that the operation executes.
    pub fn list_sources(&self) -> Vec<&SqlSource<'a>> {
        match self {
            Self::Sql(operation) => operation.list_sources(),
            Self::OpenCursor { batch, .. } => batch.list_sources(),
            _ => Vec::new(),
        }
    }
}

impl<'a> SqlOperation<'a> {
    pub fn list_sources(&self) -> Vec<&SqlSource<'a>> {
        match self {
            Self::Execute(Statement { source, .. }) | Self::Sequence(source) => vec![source],
            Self::Batch(batch) => batch.list_sources(),
            Self::Describe(_) | Self::GetAutocommit => Vec::new(),
        }
    }
}

impl<'a> Batch<'a> {
    /// Returns whether every later step is skipped or `is_ignored` if the step after `outcomes` succeeds.
    /// Restores `outcomes`.
    pub fn ends_after_success(
        &self,
        outcomes: &mut Vec<StepOutcome>,
        is_autocommit: bool,
        is_ignored: impl Fn(&SqlSource<'a>) -> bool,
    ) -> bool {
        let step_index = outcomes.len();
        outcomes.push(StepOutcome::Succeeded);
        let is_last_step = self.steps[step_index + 1..].iter().all(|step| {
            !step.is_enabled(outcomes, is_autocommit) || is_ignored(&step.statement.source)
        });
        outcomes.pop();
        is_last_step
    }

    fn list_sources(&self) -> Vec<&SqlSource<'a>> {
        self.steps.iter().map(|step| &step.statement.source).collect()
    }

    pub fn may_commit(&self, store: &SqlStore) -> bool {
        self.steps.iter().any(|step| store.may_commit(&step.statement.source))
    }
}

impl Request<'_> {
    pub fn may_commit(&self, store: &SqlStore) -> bool {
        match &self.operation {
            Operation::Sql(SqlOperation::Execute(Statement { source, .. }))
            | Operation::Sql(SqlOperation::Sequence(source)) => store.may_commit(source),
            Operation::Sql(SqlOperation::Batch(batch)) => batch.may_commit(store),
            Operation::StoreSql { sql, .. } => pagefork_sqlite::may_commit(sql),
            _ => false,
        }
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum RequestType {
    Execute,
    Batch,
    Sequence,
    Describe,
    GetAutocommit,
    StoreSql,
    CloseSql,
    Close,
    OpenStream,
    CloseStream,
    OpenCursor,
    FetchCursor,
    CloseCursor,
}

#[derive(Deserialize)]
#[serde(bound(deserialize = "'de: 'a"))]
struct RequestFields<'a> {
    #[serde(deserialize_with = "count_operation")]
    r#type: RequestType,
    stream_id: Option<i32>,
    stmt: Option<Statement<'a>>,
    batch: Option<Batch<'a>>,
    sql: Option<Text<'a>>,
    sql_id: Option<i32>,
    cursor_id: Option<i32>,
    max_count: Option<u32>,
}

fn require_field<T>(field: Option<T>, name: &str) -> Result<T, String> {
    field.ok_or_else(|| format!("missing field `{name}`"))
}

impl<'a> TryFrom<RequestFields<'a>> for Request<'a> {
    type Error = String;

    fn try_from(fields: RequestFields<'a>) -> Result<Self, String> {
        let RequestFields { r#type, stream_id, stmt, batch, sql, sql_id, cursor_id, max_count } =
            fields;
        let operation = match r#type {
            RequestType::Execute => {
                Operation::Sql(SqlOperation::Execute(require_field(stmt, "stmt")?))
            }
            RequestType::Batch => {
                Operation::Sql(SqlOperation::Batch(require_field(batch, "batch")?))
            }
            RequestType::Sequence => {
                Operation::Sql(SqlOperation::Sequence(SqlSource::new(sql, sql_id)?))
            }
            RequestType::Describe => {
                Operation::Sql(SqlOperation::Describe(SqlSource::new(sql, sql_id)?))
            }
            RequestType::GetAutocommit => Operation::Sql(SqlOperation::GetAutocommit),
            RequestType::StoreSql => Operation::StoreSql {
                sql_id: require_field(sql_id, "sql_id")?,
                sql: require_field(sql, "sql")?.0,
            },
            RequestType::CloseSql => {
                Operation::CloseSql { sql_id: require_field(sql_id, "sql_id")? }
            }
            RequestType::Close => Operation::Close,
            RequestType::OpenStream => Operation::OpenStream,
            RequestType::CloseStream => Operation::CloseStream,
            RequestType::OpenCursor => Operation::OpenCursor {
                cursor_id: require_field(cursor_id, "cursor_id")?,
                batch: require_field(batch, "batch")?,
            },
            RequestType::FetchCursor => Operation::FetchCursor {
                cursor_id: require_field(cursor_id, "cursor_id")?,
                max_count: require_field(max_count, "max_count")?,
            },
            RequestType::CloseCursor => {
                Operation::CloseCursor { cursor_id: require_field(cursor_id, "cursor_id")? }
            }
        };
        Ok(Self { operation, stream_id })
    }
}

impl<'a> SqlSource<'a> {
    pub fn is_prerequisite(&self, store: &SqlStore) -> bool {
        store.resolve_sql(self).is_ok_and(is_prerequisite)
    }

    fn new(sql: Option<Text<'a>>, sql_id: Option<i32>) -> Result<Self, &'static str> {
        match (sql, sql_id) {
            (Some(sql), None) => Ok(Self::Text(sql.0)),
            (None, Some(sql_id)) => Ok(Self::Stored(sql_id)),
            _ => Err("expected exactly one of `sql` and `sql_id`"),
        }
    }
}

pub struct Statement<'a> {
    pub source: SqlSource<'a>,
    pub positional_arguments: Vec<Value<'a>>,
    pub named_arguments: Vec<(Cow<'a, str>, Value<'a>)>,
    pub returns_rows: bool,
}

impl<'de: 'a, 'a> Deserialize<'de> for Statement<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(bound(deserialize = "'de: 'a"))]
        struct Fields<'a> {
            sql: Option<Text<'a>>,
            sql_id: Option<i32>,
            args: Option<Vec<Argument<'a>>>,
            named_args: Option<Vec<NamedArgument<'a>>>,
            want_rows: Option<bool>,
        }

        #[derive(Deserialize)]
        #[serde(bound(deserialize = "'de: 'a"))]
        struct NamedArgument<'a> {
            name: Text<'a>,
            value: Argument<'a>,
        }

        let fields = Fields::deserialize(deserializer)?;
        let positional = fields.args.unwrap_or_default().into_iter();
        let named = fields.named_args.unwrap_or_default().into_iter();
        Ok(Self {
            source: SqlSource::new(fields.sql, fields.sql_id).map_err(D::Error::custom)?,
            positional_arguments: positional.map(|argument| argument.0).collect(),
            named_arguments: named.map(|argument| (argument.name.0, argument.value.0)).collect(),
            returns_rows: fields.want_rows.unwrap_or(true),
        })
    }
}

#[derive(Deserialize)]
#[serde(from = "SqlValue<'a>", bound(deserialize = "'de: 'a"))]
pub struct Argument<'a>(pub Value<'a>);

impl<'a> From<SqlValue<'a>> for Argument<'a> {
    fn from(value: SqlValue<'a>) -> Self {
        Self(match value {
            SqlValue::Null => Value::Null,
            SqlValue::Integer(integer) => Value::Integer(integer),
            SqlValue::Float(real) => Value::Real(real),
            SqlValue::Text(text) => Value::Text(text),
            SqlValue::Blob(blob) => Value::Blob(blob.into()),
        })
    }
}

#[derive(Deserialize)]
pub struct Batch<'a> {
    #[serde(borrow)]
    pub steps: Vec<BatchStep<'a>>,
}

#[derive(Deserialize)]
pub struct BatchStep<'a> {
    condition: Option<Condition>,
    #[serde(borrow, rename = "stmt", deserialize_with = "count_operation")]
    pub statement: Statement<'a>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StepOutcome {
    Skipped,
    Succeeded,
    Failed,
}

impl BatchStep<'_> {
    /// `outcomes` are those of the earlier steps.
    pub fn is_enabled(&self, outcomes: &[StepOutcome], is_autocommit: bool) -> bool {
        self.condition.as_ref().is_none_or(|condition| condition.is_met(outcomes, is_autocommit))
    }
}

/// The recursion limit of serde_json bounds the depth.
#[derive(Deserialize)]
#[serde(try_from = "ConditionFields")]
enum Condition {
    Outcome(u32, StepOutcome),
    Not(Box<Self>),
    And(Vec<Self>),
    Or(Vec<Self>),
    IsAutocommit,
}

impl Condition {
    fn is_met(&self, outcomes: &[StepOutcome], is_autocommit: bool) -> bool {
        let is_met = |condition: &Self| condition.is_met(outcomes, is_autocommit);
        match self {
            Self::Outcome(step_index, outcome) => {
                outcomes.get(*step_index as usize) == Some(outcome)
            }
            Self::Not(condition) => !is_met(condition),
            Self::And(conditions) => conditions.iter().all(is_met),
            Self::Or(conditions) => conditions.iter().any(is_met),
            Self::IsAutocommit => is_autocommit,
        }
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum ConditionType {
    Ok,
    Error,
    Not,
    And,
    Or,
    IsAutocommit,
}

#[derive(Deserialize)]
struct ConditionFields {
    r#type: ConditionType,
    step: Option<u32>,
    cond: Option<Box<Condition>>,
    conds: Option<Vec<Condition>>,
}

impl TryFrom<ConditionFields> for Condition {
    type Error = String;

    fn try_from(fields: ConditionFields) -> Result<Self, String> {
        let ConditionFields { r#type, step, cond, conds } = fields;
        Ok(match r#type {
            ConditionType::Ok => {
                Self::Outcome(require_field(step, "step")?, StepOutcome::Succeeded)
            }
            ConditionType::Error => {
                Self::Outcome(require_field(step, "step")?, StepOutcome::Failed)
            }
            ConditionType::Not => Self::Not(require_field(cond, "cond")?),
            ConditionType::And => Self::And(require_field(conds, "conds")?),
            ConditionType::Or => Self::Or(require_field(conds, "conds")?),
            ConditionType::IsAutocommit => Self::IsAutocommit,
        })
    }
}

#[cfg(test)]
mod tests {
    use pagefork_types::ErrorCode;

    use super::*;

    #[test]
    fn stop_parsing_at_the_operation_limit() {
        for (prefix, element, suffix, max_count) in [
            ("[", r#"{"type":"close"}"#, "]", MAX_OPERATION_COUNT),
            (
                r#"[{"type":"batch","batch":{"steps":["#,
                r#"{"stmt":{"sql":""}}"#,
                "]}}]",
                MAX_OPERATION_COUNT - 1,
            ),
        ] {
            let parse_elements = |count, suffix| {
                let text = format!("{prefix}{}{suffix}", vec![element; count].join(","));
                parse_json::<Vec<Request<'_>>>(text.as_bytes()).map(drop).map_err(|it| it.code)
            };
            assert_eq!(parse_elements(max_count + 1, " invalid"), Err(ErrorCode::TooLarge));
            assert_eq!(parse_elements(max_count, suffix), Ok(()));
        }
    }
}
