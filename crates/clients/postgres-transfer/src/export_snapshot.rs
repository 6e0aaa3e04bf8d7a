//! The snapshot of an export. See journal/bugs/import-export/export-omits-rewritten-table.md.
//!
//! `pg_dump` locks the tables after it has taken its snapshot, and reads them by their current names and files.
//! A table that is rewritten, truncated or replaced in between has no rows, or wrong ones, for that snapshot.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use tokio_postgres::Client;

use crate::session::convert_error;

/// Returns each table's name, and a hash of all that selects the data which `pg_dump` reads under that name.
const LIST_TABLES: &str =
    "SELECT convert_to(format('%I.%I', nspname, relname), getdatabaseencoding()),
        md5(ROW(pg_class.oid, relfilenode, ARRAY(
            SELECT attname FROM pg_attribute WHERE attrelid = pg_class.oid ORDER BY attnum))::text)
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE relkind = 'r' AND relpersistence <> 't' AND pg_class.oid >= 16384";

const LIST_ENUM_LABELS: &str = "SELECT oid, md5(enumlabel) FROM pg_enum";

/// The OIDs of the enum values, and the hashes of their labels. `COPY` prints the current label, and a rename
/// waits for no table's lock.
pub struct EnumLabels(Vec<u32>, Vec<String>);

impl EnumLabels {
    pub async fn read_labels(client: &Client) -> Result<Option<Self>> {
        let rows = client.query(LIST_ENUM_LABELS, &[]).await.map_err(convert_error)?;
        let (ids, hashes) =
            rows.iter().map(|row| (row.get::<_, u32>(0), row.get::<_, String>(1))).unzip();
        Ok((!rows.is_empty()).then_some(Self(ids, hashes)))
    }

    pub async fn check_labels(&self, client: &Client) -> Result<()> {
        const LIST_CHANGED_TYPES: &str = "SELECT DISTINCT enumtypid::regtype::text
            FROM unnest($1::oid[], $2::text[]) AS labels (id, hash) JOIN pg_enum ON oid = id
            WHERE md5(enumlabel) <> hash";
        let names = client.query_scalar::<String, _>(LIST_CHANGED_TYPES, &[&self.0, &self.1]).await;
        let names = names.map_err(convert_error)?.join(", ");
        ensure!(
            names.is_empty(),
            "a value of {names:.500} was renamed meanwhile; repeat the export"
        );
        Ok(())
    }
}

/// Its session locks no table. A migration that waited for such a lock would block `pg_dump` forever.
pub struct ExportSnapshot {
    client: Client,
    pub id: String,
    tables: HashSet<(Vec<u8>, String)>,
}

impl ExportSnapshot {
    /// `client` must be in a `REPEATABLE READ` transaction. Closes it and returns `None` if the database admits
    /// only one session, which `pg_dump` needs.
    pub async fn export_snapshot(client: Client) -> Result<Option<Self>> {
        const EXPORT_SNAPSHOT: &str = "SELECT pg_export_snapshot() FROM pg_database
            WHERE datname = current_database() AND datconnlimit <> 1";
        let Some(row) = client.query_opt(EXPORT_SNAPSHOT, &[]).await.map_err(convert_error)? else {
            return Ok(None);
        };
        Ok(Some(Self { id: row.try_get(0)?, tables: list_tables(&client).await?, client }))
    }

    /// Returns a table that the snapshot can no longer read. `pg_dump` must have locked the tables, or ended.
    pub async fn find_changed_table(self) -> Result<Option<String>> {
        self.client.batch_execute("COMMIT").await.map_err(convert_error)?;
        let current_tables = list_tables(&self.client).await?;
        let changed_table = self.tables.difference(&current_tables).min();
        Ok(changed_table.map(|(name, _)| String::from_utf8_lossy(name).into_owned()))
    }
}

async fn list_tables(client: &Client) -> Result<HashSet<(Vec<u8>, String)>> {
    let rows = client.query(LIST_TABLES, &[]).await.map_err(convert_error)?;
    rows.iter().map(|row| Ok((row.try_get(0)?, row.try_get(1)?))).collect()
}
