//! What remains to be returned of a transaction that the committer has run.

use std::vec;

use pagefork_types::{Lsn, error};

use super::messages::{FinalError, ForwardedStatement, StatementResult};
use crate::SqlError;

pub(crate) struct Replay {
    /// Those that the caller has not run yet. If there is none, the transaction awaits its rollback.
    pub statements: vec::IntoIter<(ForwardedStatement, StatementResult)>,
    /// Of the last statement.
    pub error: Option<FinalError>,
    pub needs_rollback: bool,
    pub commit_lsn: Option<Lsn>,
    pub read_lsn: Option<Lsn>,
}

impl Replay {
    /// Returns the error of an attempt that ends before the replay does, unless it can run again.
    pub fn create_abandonment_error(&self) -> Option<SqlError> {
        let message = "the transaction has committed, but its result could not be returned";
        self.commit_lsn.map(|_| error!(OutcomeUnknown, "{message}").into())
    }
}
