//! The replication slot and the publication that an import keeps on its source. Both have one name.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time;
use tokio_postgres::{Client, types::PgLsn};

use super::{sessions::Sessions, tables::Table};
use crate::session::convert_error;

/// Only an owner can publish a table, and on version 15 `postgres` is no member of the roles that it creates.
const LIST_OTHER_OWNERS: &str =
    "SELECT string_agg(DISTINCT relowner::regrole::text, ', ') FROM pg_class
    WHERE relkind = 'r' AND relowner >= 16384 AND NOT pg_has_role(relowner, 'USAGE')";
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Replaces what an interrupted call has left. Returns the position from which the slot has the changes.
pub async fn create_slot(
    sessions: &Sessions<'_>,
    source: &Client,
    name: &str,
    tables: &[Table],
) -> Result<u64> {
    drop_slot(sessions, source, name).await?;
    let tables = tables.iter().filter(|table| table.is_followed);
    let list = Vec::from_iter(tables.map(|table| format!("ONLY {}", table.name))).join(", ");
    let keywords = if list.is_empty() { "" } else { "FOR TABLE" };
    // Without it, version 18 refuses updates of a table with REPLICA IDENTITY FULL and such a column.
    let options = if sessions.source_version >= 18 {
        "WITH (publish_generated_columns = stored)"
    } else {
        ""
    };
    let mut sql = format!("CREATE PUBLICATION {name} {keywords} {list} {options}");
    if sessions.server.is_branch {
        let owners = source.query_one_scalar::<Option<String>, _>(LIST_OTHER_OWNERS, &[]).await;
        if let Some(owners) = owners.map_err(convert_error)? {
            sql =
                format!("GRANT {owners} TO SESSION_USER; {sql}; REVOKE {owners} FROM SESSION_USER");
        }
    }
    source
        .batch_execute(&sql)
        .await
        .map_err(convert_error)
        .context("cannot create a publication")?;
    sessions.connect_for_replication().await?.create_slot(name).await
}

/// Fails unless the slot still has each transaction from `applied_lsn` on. A server would silently skip to
/// the slot's own position.
pub async fn check_slot(source: &Client, name: &str, applied_lsn: u64) -> Result<()> {
    const READ_POSITION: &str = "SELECT confirmed_flush_lsn FROM pg_replication_slots
        WHERE slot_name = $1 AND database = current_database() AND wal_status <> 'lost'";
    release_slot(source, name).await?;
    let lsn = source.query_opt_scalar::<PgLsn, _>(READ_POSITION, &[&name]).await;
    let confirmed_lsn = lsn.map_err(convert_error)?.with_context(|| {
        format!("the source has no usable slot {name}: it is another database, or the slot was dropped or has exceeded max_slot_wal_keep_size")
    })?;
    ensure!(
        u64::from(confirmed_lsn) <= applied_lsn,
        "slot {name} has advanced to {confirmed_lsn}, but the branch has the changes only up to {}",
        PgLsn::from(applied_lsn)
    );
    Ok(())
}

/// Ends the process that uses the slot, which can outlive a killed import.
async fn release_slot(source: &Client, name: &str) -> Result<()> {
    const END_PROCESS: &str = "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = $1 AND active";
    while source.execute(END_PROCESS, &[&name]).await.map_err(convert_error)? > 0 {
        time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Returns whether the slot existed.
pub async fn drop_slot(sessions: &Sessions<'_>, source: &Client, name: &str) -> Result<bool> {
    const FIND_SLOT: &str = "SELECT FROM pg_replication_slots WHERE slot_name = $1";
    release_slot(source, name).await?;
    let slot_count = source.execute(FIND_SLOT, &[&name]).await.map_err(convert_error)?;
    if slot_count > 0 {
        sessions.connect_for_replication().await?.drop_slot(name).await?;
    }
    let sql = format!("DROP PUBLICATION IF EXISTS {name}");
    source.batch_execute(&sql).await.map_err(convert_error)?;
    Ok(slot_count > 0)
}

/// Returns a flushed position after every commit that the source has acknowledged.
pub async fn mark_position(source: &Client) -> Result<u64> {
    let sql = "SELECT pg_logical_emit_message(true, 'pagefork', '')";
    Ok(source.query_one_scalar::<PgLsn, _>(sql, &[]).await.map_err(convert_error)?.into())
}
