//! Copies and compares tables in a snapshot, one range at a time in each session.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, HashMap},
    fmt,
    pin::pin,
};

use anyhow::{Context, Result, ensure};
use bytes::{Bytes, BytesMut};
use futures_util::{SinkExt, TryStreamExt};
use tokio_postgres::{Client, types::Type};

use super::{
    sessions::{Sessions, import_snapshot},
    state::{Claim, commit_with},
    tables::{Table, TableRange, format_truncation, join_names, split_tables},
};
use crate::{name_resolution::list_differing_keys, session::convert_error};

const CHUNK_BYTES: usize = 256 << 10;

/// `TRUNCATE` and the commands that rewrite a table hide its rows from earlier snapshots.
#[derive(Debug)]
pub struct StaleSnapshot(String);

impl fmt::Display for StaleSnapshot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "table {} was truncated or rewritten after the snapshot", self.0)
    }
}

impl std::error::Error for StaleSnapshot {}

/// Runs `read` while the table has the rows of the session's snapshot. The lock ends afterwards.
async fn read_table<T>(
    client: &Client,
    table: &Table,
    read: impl Future<Output = Result<T>>,
) -> Result<T> {
    // The function reads the current catalog, and the column the snapshot.
    const HAS_SAME_FILE: &str =
        "SELECT FROM pg_class WHERE oid = $1::regclass AND relfilenode = pg_relation_filenode(oid)";
    let lock_sql = format!("SAVEPOINT read_table; LOCK ONLY {} IN ACCESS SHARE MODE", table.name);
    client.batch_execute(&lock_sql).await.map_err(convert_error)?;
    let row_count = client.execute_typed(HAS_SAME_FILE, &[(&table.name, Type::TEXT)]).await;
    let result = match row_count.map_err(convert_error)? {
        1 => Ok(read.await?),
        _ => Err(StaleSnapshot(table.name.clone()).into()),
    };
    let end_sql = "ROLLBACK TO read_table; RELEASE read_table";
    client.batch_execute(end_sql).await.map_err(convert_error).and(result)
}

pub struct TableCopy<'a> {
    pub sessions: &'a Sessions<'a>,
    pub claim: Claim,
    pub snapshot_id: &'a str,
    /// With it, each complete table is recorded, so that a later attempt keeps it.
    pub snapshot_lsn: Option<u64>,
    pub copied_bytes: Cell<u64>,
    pub copied_table_count: Cell<usize>,
}

impl TableCopy<'_> {
    /// Replaces the rows that `tables` have on the branch.
    pub async fn copy_tables(
        &self,
        source: &Client,
        target: &Client,
        tables: &[&Table],
    ) -> Result<()> {
        self.remove_rows(target, tables).await?;
        let ranges = split_tables(source, tables).await?;
        let mut range_counts = HashMap::<u32, usize>::new();
        ranges.iter().for_each(|range| *range_counts.entry(range.table.id).or_default() += 1);
        let remaining_range_counts = RefCell::new(range_counts);
        let stale_error = Cell::new(None);
        let run_worker = async |ranges: &mut dyn Iterator<Item = TableRange<'_>>| {
            let (source, target) = tokio::try_join!(
                self.sessions.read_source(self.snapshot_id),
                self.sessions.connect_to_target()
            )?;
            for range @ TableRange { table, .. } in ranges {
                self.claim.begin_transaction(&target).await?;
                match read_table(&source, table, self.copy_range(&source, &target, &range)).await {
                    // The other tables are kept, so that the next snapshot reaches this one sooner.
                    Err(error) if error.is::<StaleSnapshot>() && self.snapshot_lsn.is_some() => {
                        stale_error.set(Some(error));
                        commit_with(&target, "").await?;
                        continue;
                    }
                    result => {
                        result.with_context(|| format!("cannot copy table {}", table.name))?
                    }
                }
                // The record must not precede the commit of another range.
                let is_last = || remaining_range_counts.borrow()[&table.id] == 1;
                if is_last() {
                    commit_with(&target, &self.format_record(table)).await?;
                } else {
                    commit_with(&target, "").await?;
                    if !is_last() {
                        remaining_range_counts
                            .borrow_mut()
                            .entry(table.id)
                            .and_modify(|it| *it -= 1);
                        continue;
                    }
                    self.claim.run_transaction(&target, &self.format_record(table)).await?;
                }
                self.copied_table_count.update(|count| count + 1);
            }
            Ok(())
        };
        self.sessions.run_workers(ranges, run_worker).await?;
        stale_error.take().map_or(Ok(()), Err)
    }

    fn format_record(&self, table: &Table) -> String {
        let format_insert = |lsn| {
            format!(
                "INSERT INTO pagefork_import.copied_tables VALUES ({}, {})",
                table.id, lsn as i64
            )
        };
        self.snapshot_lsn.map(format_insert).unwrap_or_default()
    }

    async fn remove_rows(&self, target: &Client, tables: &[&Table]) -> Result<()> {
        const LIST_USED_TABLES: &str =
            "SELECT index - 1 FROM unnest($1::text[]) WITH ORDINALITY AS tables (name, index)
            WHERE pg_relation_size(name::regclass) > 0";
        let names = Vec::from_iter(tables.iter().map(|table| &table.name));
        let indexes = target.query_scalar::<i64, _>(LIST_USED_TABLES, &[&names]).await;
        for index in indexes.map_err(convert_error)? {
            let sql = match tables[index as usize] {
                Table { name, extension_filter: Some(filter), .. } => {
                    format!("DELETE FROM ONLY {name} {filter}")
                }
                Table { name, .. } => format_truncation(target, &[name]).await?,
            };
            self.claim.run_transaction(target, &sql).await?;
        }
        Ok(())
    }

    async fn copy_range(
        &self,
        source: &Client,
        target: &Client,
        TableRange { table, from_clause }: &TableRange<'_>,
    ) -> Result<()> {
        let names = join_names(table.columns.iter().filter(|column| !column.is_generated));
        let list = if names.is_empty() { String::new() } else { format!("({names})") };
        let options = format!("(ENCODING '{}')", self.sessions.encoding);
        let read_sql = format!("COPY (SELECT {names} FROM {from_clause}) TO STDOUT {options}");
        let write_sql = format!("COPY {} {list} FROM STDIN {options}", table.name);
        let (rows, sink) =
            tokio::try_join!(source.copy_out(&read_sql), target.copy_in::<_, Bytes>(&write_sql))
                .map_err(convert_error)?;
        let (mut rows, mut sink, mut chunk) = (pin!(rows), pin!(sink), BytesMut::new());
        loop {
            let row = rows.try_next().await.map_err(convert_error)?;
            chunk.extend_from_slice(row.as_deref().unwrap_or_default());
            if row.is_none() || chunk.len() >= CHUNK_BYTES {
                self.copied_bytes.update(|bytes| bytes + chunk.len() as u64);
                sink.send(chunk.split().freeze()).await.map_err(convert_error)?;
            }
            if row.is_none() {
                return sink.finish().await.map(drop).map_err(convert_error);
            }
        }
    }
}

/// Fails unless `tables` have the same rows in two exported snapshots. It reads the source's at once, also while
/// `export_target_snapshot` still copies them.
pub async fn compare_tables(
    sessions: &Sessions<'_>,
    tables: &[&Table],
    source_snapshot_id: &str,
    export_target_snapshot: impl Future<Output = Result<String>>,
) -> Result<()> {
    let hash_target = async {
        let snapshot_id = export_target_snapshot.await?;
        let read_target = async || {
            let target = sessions.connect_to_target().await?;
            import_snapshot(&target, &snapshot_id).await.map(|()| target)
        };
        hash_tables(sessions, tables, read_target).await
    };
    let (expected_hashes, hashes) = tokio::try_join!(
        hash_tables(sessions, tables, async || sessions.read_source(source_snapshot_id).await),
        hash_target
    )?;
    let names = list_differing_keys(&hashes, &expected_hashes);
    ensure!(
        names.is_empty(),
        "these tables have other rows on the branch than on the source: {names:.500}\n\
         hint: a session has written to the branch, an extension's table has changed, or a generated \
         column computes other values now; --skip-row-check accepts the branch's rows"
    );
    Ok(())
}

/// Returns each table's row count and the sum of its rows' hashes.
async fn hash_tables(
    sessions: &Sessions<'_>,
    tables: &[&Table],
    connect: impl AsyncFn() -> Result<Client>,
) -> Result<BTreeMap<String, (i64, i128)>> {
    let ranges = split_tables(&connect().await?, tables).await?;
    let totals = RefCell::new(BTreeMap::<String, (i64, i128)>::new());
    let run_worker = async |ranges: &mut dyn Iterator<Item = TableRange<'_>>| {
        let client = connect().await?;
        for TableRange { table, from_clause } in ranges {
            let mut text = format!("ROW({})::text", join_names(&table.columns));
            if sessions.encoding != sessions.source_encoding {
                text = format!("md5(convert_to({text}, 'UTF8'))");
            }
            let sql = format!(
                "SELECT count(*), coalesce(sum(hashtextextended({text} COLLATE \"C\", 0::bigint)), 0)::text FROM {from_clause}"
            );
            let hash_rows =
                async { client.query_typed_one(&sql, &[]).await.map_err(convert_error) };
            let row = (read_table(&client, table, hash_rows).await)
                .with_context(|| format!("cannot hash table {}", table.name))?;
            let mut totals = totals.borrow_mut();
            let (row_count, sum) = totals.entry(table.name.clone()).or_default();
            *row_count += row.try_get::<_, i64>(0)?;
            *sum += row.try_get::<_, &str>(1)?.parse::<i128>()?;
        }
        Ok(())
    };
    sessions.run_workers(ranges, run_worker).await?;
    Ok(totals.into_inner())
}
