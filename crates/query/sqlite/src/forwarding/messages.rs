//! The encodings of a forwarded transaction and of its result.
//!
//! Format of a result: `nonce: [u8; 12], ciphertext, tag: [u8; 16]`. The plaintext is a postcard
//! [`TransactionResult`], encrypted with ChaCha20-Poly1305 under a key that only the two query nodes have in memory.
//! The log may keep a result after its branch has been purged, and that leaves nothing to erase.

use std::borrow::Cow;

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use pagefork_protocol::forwarding::{MAX_FORWARDED_REQUEST_BYTES, MAX_FORWARDED_RESULT_BYTES};
use pagefork_types::{Lsn, Result, codec, error};
use serde::{Deserialize, Serialize};

use crate::{
    Arguments, Column, Row, RowVisitor, SessionState, SqlError, SqlResult, Value,
    counters::SessionCounters,
};

/// The errors that the same transaction would get on any node. After another, the sender runs it itself.
const FINAL_ERROR_CODES: &[&str] = &[
    "ARGS_INVALID",
    "SQLITE_BUSY",
    "SQLITE_CONSTRAINT",
    "SQLITE_CONSTRAINT_CHECK",
    "SQLITE_CONSTRAINT_DATATYPE",
    "SQLITE_CONSTRAINT_FOREIGNKEY",
    "SQLITE_CONSTRAINT_NOTNULL",
    "SQLITE_CONSTRAINT_PRIMARYKEY",
    "SQLITE_CONSTRAINT_ROWID",
    "SQLITE_CONSTRAINT_TRIGGER",
    "SQLITE_CONSTRAINT_UNIQUE",
    "SQLITE_ERROR",
    "SQLITE_MISMATCH",
];

#[derive(Serialize, Deserialize)]
pub(crate) struct ForwardedTransaction {
    result_key: [u8; 32],
    pub state: SessionState,
    /// One row change, or a transaction from its `BEGIN` to its end. They run until one fails.
    pub statements: Vec<ForwardedStatement>,
    /// Of the key that signed the client's token.
    pub key_id: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ForwardedStatement {
    pub sql: String,
    positional_arguments: Vec<Value<'static>>,
    named_arguments: Vec<(Cow<'static, str>, Value<'static>)>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct TransactionResult {
    pub statements: Vec<StatementResult>,
    /// Of the last statement.
    pub error: Option<FinalError>,
    /// Whether `error` has left the transaction open for the client. The committer has rolled it back.
    pub is_open: bool,
    /// The snapshot of a transaction that wrote nothing.
    pub read_lsn: Option<Lsn>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StatementResult {
    /// The names and declared types.
    columns: Vec<(String, Option<String>)>,
    pub rows: Vec<Vec<Value<'static>>>,
    /// After the statement.
    pub counters: SessionCounters,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FinalError {
    code: String,
    message: String,
}

/// Fails a statement once the transaction's result is too large to be stored.
pub(crate) struct ResultRecorder<'a> {
    pub result: StatementResult,
    pub transaction_bytes: &'a mut usize,
}

impl ForwardedTransaction {
    /// Returns `None` if the statements are too large to be forwarded.
    pub fn new(
        state: &SessionState,
        key_id: Option<u64>,
        statements: &[(&str, Arguments<'_>)],
    ) -> Option<Self> {
        let get_size = |(sql, arguments): &(&str, Arguments<'_>)| {
            let named_sizes =
                arguments.named.iter().map(|(name, value)| name.len() + value.get_size_bytes());
            let positional_sizes = arguments.positional.iter().map(Value::get_size_bytes);
            sql.len() + named_sizes.chain(positional_sizes).sum::<usize>()
        };
        let copy_statement = |(sql, arguments): &(&str, Arguments<'_>)| {
            let copy_value = |value: &Value<'_>| value.borrow_value().into_owned();
            ForwardedStatement {
                sql: (*sql).to_owned(),
                positional_arguments: arguments.positional.iter().map(copy_value).collect(),
                named_arguments: (arguments.named.iter())
                    .map(|(name, value)| (name.to_string().into(), copy_value(value)))
                    .collect(),
            }
        };
        (statements.iter().map(get_size).sum::<usize>() <= MAX_FORWARDED_REQUEST_BYTES).then(|| {
            Self {
                result_key: rand::random(),
                state: state.clone(),
                statements: statements.iter().map(copy_statement).collect(),
                key_id,
            }
        })
    }

    fn create_cipher(&self) -> LessSafeKey {
        let key = UnboundKey::new(&CHACHA20_POLY1305, &self.result_key);
        LessSafeKey::new(key.expect("the key has 256 bits"))
    }

    /// Returns `None` if the result is too large to be stored.
    pub fn encode_result(&self, result: &TransactionResult) -> Option<Bytes> {
        let (nonce, mut ciphertext) = (rand::random::<[u8; NONCE_LEN]>(), codec::encode(result));
        (self.create_cipher())
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::empty(),
                &mut ciphertext,
            )
            .ok()?;
        let bytes = [&nonce[..], &ciphertext].concat();
        (bytes.len() <= MAX_FORWARDED_RESULT_BYTES).then(|| bytes.into())
    }

    pub fn decode_result(&self, bytes: &[u8]) -> Result<TransactionResult> {
        let decode_result = || {
            let mut bytes = bytes.to_vec();
            let (nonce, ciphertext) = bytes.split_first_chunk_mut()?;
            let nonce = Nonce::assume_unique_for_key(*nonce);
            codec::decode(self.create_cipher().open_in_place(nonce, Aad::empty(), ciphertext).ok()?)
                .ok()
        };
        decode_result()
            .ok_or_else(|| error!(OutcomeUnknown, "cannot decode the result of a forwarded write"))
    }
}

impl ForwardedStatement {
    pub fn get_arguments(&self) -> Arguments<'_> {
        Arguments { positional: &self.positional_arguments, named: &self.named_arguments }
    }
}

impl StatementResult {
    pub fn list_columns(&self) -> Vec<Column> {
        let create_column = |(name, declared_type): &(String, Option<String>)| Column {
            name: name.into(),
            declared_type: declared_type.as_ref().map(Into::into),
        };
        self.columns.iter().map(create_column).collect()
    }
}

impl FinalError {
    /// Returns `None` if `error` may be specific to this node.
    pub fn from_error(error: SqlError) -> Option<Self> {
        match error {
            SqlError::Sql { code, message } if FINAL_ERROR_CODES.contains(&code) => {
                Some(Self { code: code.into(), message })
            }
            _ => None,
        }
    }

    pub fn into_error(self) -> SqlError {
        let code = FINAL_ERROR_CODES.iter().find(|code| **code == self.code);
        SqlError::new(code.unwrap_or(&"SQLITE_ERROR"), self.message)
    }
}

impl ResultRecorder<'_> {
    fn reserve_bytes(&mut self, size_bytes: usize) -> SqlResult<()> {
        *self.transaction_bytes += size_bytes;
        match *self.transaction_bytes <= MAX_FORWARDED_RESULT_BYTES {
            true => Ok(()),
            false => Err(SqlError::create_interrupt()),
        }
    }
}

impl RowVisitor for ResultRecorder<'_> {
    fn reserve_columns(&mut self, columns: &[Column]) -> SqlResult<()> {
        let get_size =
            |it: &Column| it.name.len() + it.declared_type.as_ref().map_or(0, |it| it.len());
        self.reserve_bytes(columns.iter().map(get_size).sum())
    }

    fn visit_columns(&mut self, columns: &[Column]) {
        let copy_column = |column: &Column| {
            (column.name.to_string(), column.declared_type.as_ref().map(ToString::to_string))
        };
        self.result.columns = columns.iter().map(copy_column).collect();
    }

    async fn visit_row(&mut self, mut row: Row<'_>) -> SqlResult<()> {
        self.reserve_bytes(row.iter_values().map(|value| value.get_size_bytes()).sum())?;
        self.result.rows.push(row.iter_values().map(Value::into_owned).collect());
        Ok(())
    }
}
