//! Blocks the writes to a branch's tables with locks, which end with this process or with the instance. So a failed
//! upgrade leaves nothing to undo.

use std::{convert::Infallible, time::Duration};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use tokio::time;
use tokio_postgres::Client;

use super::{source_server::APPLICATION_NAME, tables::list_tables};
use crate::session::convert_error;

/// The server releases the locks of a command that is suspended or cut off.
const BEGIN_PAUSE: &str = "BEGIN; SET LOCAL idle_in_transaction_session_timeout = '15s'";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const GRACE_PERIOD: Duration = Duration::from_millis(200);
/// Ends the sessions that block this command's, and those whose transaction has had an ID since before the grace
/// period. Autovacuum has no user, and yields by itself.
const END_WRITERS: &str = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE application_name <> $1 AND pg_get_userbyid(usesysid) <> 'pagefork_admin' AND (
        backend_xid IS NOT NULL AND xact_start < clock_timestamp() - make_interval(secs => $2)
        OR pid IN (SELECT unnest(pg_blocking_pids(pid)) FROM pg_stat_activity WHERE application_name = $1 AND wait_event_type = 'Lock'))";

/// Leaves `source` in the transaction that holds the locks. Queries can still read the tables.
pub async fn lock_tables(source: &Client) -> Result<()> {
    let tables = list_tables(source, "UTF8").await?;
    let statements =
        tables.iter().map(|table| format!("LOCK ONLY {} IN EXCLUSIVE MODE;", table.name));
    let result =
        source.batch_execute(&format!("{BEGIN_PAUSE}; {}", String::from_iter(statements))).await;
    result.map_err(convert_error).context("cannot lock the tables")
}

/// Fails unless each of `holders` still has the locks of [`lock_tables`], and restarts their timeouts.
pub async fn check_locks(holders: &[Client]) -> Result<()> {
    let checks = holders.iter().map(|holder| holder.batch_execute("SELECT"));
    try_join_all(checks).await.map(drop).context("the tables' locks were lost")
}

pub async fn renew_locks(holders: &[Client]) -> Result<Infallible> {
    loop {
        time::sleep(RENEWAL_INTERVAL).await;
        check_locks(holders).await?;
    }
}

/// Keeps ending the transactions that would prolong the pause.
pub async fn end_writers(source: &Client) -> Result<Infallible> {
    loop {
        time::sleep(GRACE_PERIOD).await;
        let seconds = GRACE_PERIOD.as_secs_f64();
        let result = source.execute(END_WRITERS, &[&APPLICATION_NAME, &seconds]).await;
        result.map_err(convert_error).context("cannot end the branch's transactions")?;
    }
}

/// A committed transaction of this command, before which every other with an ID had ended.
pub struct LastTransaction(String);

impl LastTransaction {
    /// Returns `None` if an earlier transaction is still running.
    pub async fn commit_transaction(source: &Client) -> Result<Option<Self>> {
        const SQL: &str = "SELECT pg_current_xact_id()::xid::text WHERE pg_snapshot_xmin(pg_current_snapshot()) >= pg_current_xact_id()";
        Ok(source.query_opt_scalar(SQL, &[]).await.map_err(convert_error)?.map(Self))
    }

    /// Returns whether no later transaction has taken an ID, which each change of a database needs.
    pub async fn is_still_last(&self, source: &Client) -> Result<bool> {
        let result = source.query_one_scalar("SELECT age($1::text::xid) = 1", &[&self.0]).await;
        result.map_err(convert_error)
    }
}
