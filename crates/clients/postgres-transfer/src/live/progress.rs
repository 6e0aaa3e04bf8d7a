//! What an import reports while it runs.

use serde::Serialize;

pub enum Progress<'a> {
    Message(&'a str),
    Lag(Lag),
}

#[derive(Serialize)]
pub struct Lag {
    /// The source's WAL after the branch's position.
    pub lag_bytes: u64,
    /// The age of the last applied transaction, or zero if the last batch found none to apply.
    pub lag_seconds: f64,
    /// Since the last connection.
    pub applied_transactions: u64,
}
