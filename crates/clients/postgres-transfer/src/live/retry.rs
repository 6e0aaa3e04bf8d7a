//! Decides whether another attempt can succeed without the user's action.

use std::io::{self, ErrorKind::*};

use tokio_postgres::error::DbError;

use super::{replication::ReplicationError, table_copy::StaleSnapshot};

pub fn is_transient(error: &anyhow::Error) -> bool {
    error.downcast_ref::<StaleSnapshot>().is_some() || error.chain().any(is_transient_cause)
}

fn is_transient_cause(cause: &(dyn std::error::Error + 'static)) -> bool {
    if let Some(error) = cause.downcast_ref::<DbError>() {
        is_transient_sqlstate(error.code().code())
    } else if let Some(error) = cause.downcast_ref::<ReplicationError>() {
        is_transient_sqlstate(&error.sqlstate)
    } else if let Some(error) = cause.downcast_ref::<tokio_postgres::Error>() {
        // rustls reports a refused certificate as invalid data.
        let io_error = cause.source().and_then(|source| source.downcast_ref::<io::Error>());
        error.is_closed() || io_error.is_some_and(|error| error.kind() != InvalidData)
    } else if let Some(error) = cause.downcast_ref::<io::Error>() {
        matches!(
            error.kind(),
            BrokenPipe
                | ConnectionAborted
                | ConnectionRefused
                | ConnectionReset
                | HostUnreachable
                | NetworkUnreachable
                | TimedOut
                | UnexpectedEof
        )
    } else if let Some(error) = cause.downcast_ref::<pagefork_sdk::ApiError>() {
        error.get_status().is_none_or(|status| status == 429 || status >= 500)
    } else {
        false
    }
}

/// Connection failures, shutdowns, too many connections, a deadlock, and a slot that is still in use.
fn is_transient_sqlstate(sqlstate: &str) -> bool {
    sqlstate.starts_with("08") && sqlstate != "08P01"
        || ["57P01", "57P02", "57P03", "53300", "40P01", "55006"].contains(&sqlstate)
}
