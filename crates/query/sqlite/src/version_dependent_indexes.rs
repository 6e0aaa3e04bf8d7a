//! Lists the indexes whose entries can differ between versions of SQLite.
//!
//! Only the query nodes' version may use an index that [`crate::index_allowlist`] refuses, or write to
//! a full-text table. If a write can make such an index stale without reading it, only that version may write to
//! its table.

use std::collections::HashSet;

use pagefork_sqlite_format::file_protocol::{VersionDependentIndex, format_version_refusal};
use pagefork_types::error;

use crate::{
    Column, Row, RowVisitor, SqlError, SqlResult, Value, full_text_writes::FullTextTable,
    index_allowlist::TableDefinition,
};

const MAX_INDEX_COUNT: usize = 10_000;

#[derive(Default)]
pub(crate) struct VersionDependentIndexes {
    pub indexes: Vec<VersionDependentIndex>,
    /// For each index that a write can make stale without reading it, its name with the root of its table.
    pub tables: Vec<VersionDependentIndex>,
    pub full_text_tables: Vec<FullTextTable>,
}

impl VersionDependentIndexes {
    /// Describes an index that `previous` lacks. The backup API can reuse a name with another root page.
    pub fn find_new_index(&self, previous: &Self) -> Option<String> {
        let previous_keys: HashSet<_> = previous.list_keys().collect();
        let (kind, name, _) = self.list_keys().find(|key| !previous_keys.contains(key))?;
        Some(format!("{kind} {name:?}"))
    }

    /// Returns the names of the indexes in `tables` that `previous` lacks.
    pub fn list_new_table_indexes(&self, previous: &Self) -> Vec<&str> {
        let previous_names: HashSet<_> = previous.tables.iter().map(|it| &*it.name).collect();
        self.tables
            .iter()
            .map(|it| &*it.name)
            .filter(|name| !previous_names.contains(name))
            .collect()
    }

    fn list_keys(&self) -> impl Iterator<Item = (&str, &str, u32)> {
        let tables = self.full_text_tables.iter();
        let indexes = self.indexes.iter().chain(&self.tables);
        (indexes.map(|index| ("index", &*index.name, index.root_page_number)))
            .chain(tables.map(|table| ("full-text table", &*table.name, table.root_page_number)))
    }
}

pub(crate) fn create_version_error(subject: &str, client_version_number: i32) -> SqlError {
    let node_version_number = rusqlite::version_number();
    let message = format_version_refusal(subject, client_version_number, node_version_number);
    error!(InvalidArgument, "{message}").into()
}

/// Visits the rows of [`Self::QUERY`].
#[derive(Default)]
pub(crate) struct IndexScan {
    pub result: VersionDependentIndexes,
    last_table: TableDefinition,
    last_root_page_number: u32,
}

impl IndexScan {
    /// Each table precedes its indexes. The last column names a full-text table, in the row of the shadow
    /// table that lists its segments. The lengths bound the scan's memory, which is not charged.
    pub const QUERY: &str = r"SELECT type = 'table', substr(name, 1, 128), rootpage,
            substr(coalesce(sql, ''), 1, 1000000), name LIKE '%data',
            CASE WHEN owner COLLATE NOCASE IN (
                SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage = 0 AND sql LIKE '%fts%'
            ) THEN substr(owner, 1, 128) END
        FROM (
            SELECT *, CASE
                WHEN name LIKE '%\_data' ESCAPE '\' THEN substr(name, 1, length(name) - 5)
                WHEN name LIKE '%\_segdir' ESCAPE '\' THEN substr(name, 1, length(name) - 7)
            END AS owner
            FROM sqlite_schema WHERE type IN ('table', 'index')
        )
        ORDER BY tbl_name COLLATE NOCASE, type DESC";
}

impl RowVisitor for IndexScan {
    fn visit_columns(&mut self, _columns: &[Column]) {}

    async fn visit_row(&mut self, mut row: Row<'_>) -> SqlResult<()> {
        use Value::{Integer, Text};
        let VersionDependentIndexes { indexes, tables, full_text_tables } = &mut self.result;
        match &Vec::from_iter(row.iter_values())[..] {
            [Integer(1), _, Integer(root_page), Text(sql), Integer(is_fts5), owner] => {
                self.last_table = TableDefinition::parse_sql(sql);
                self.last_root_page_number = *root_page as u32;
                if let Text(name) = owner {
                    full_text_tables.push(FullTextTable {
                        name: name.to_string(),
                        root_page_number: *root_page as u32,
                        is_fts5: *is_fts5 == 1,
                    });
                }
            }
            [_, Text(name), Integer(root_page), Text(sql), ..]
                if !self.last_table.is_portable_index(sql) =>
            {
                if self.last_table.has_recomputed_key(sql)
                    || self.last_table.has_dependent_condition(sql)
                {
                    let root_page_number = self.last_root_page_number;
                    tables.push(VersionDependentIndex { name: name.to_string(), root_page_number });
                }
                let (name, root_page_number) = (name.to_string(), *root_page as u32);
                indexes.push(VersionDependentIndex { name, root_page_number });
            }
            _ => {}
        }
        if indexes.len() + tables.len() + full_text_tables.len() > MAX_INDEX_COUNT {
            let message = "indexes depend on the version of SQLite";
            return Err(error!(TooLarge, "over {MAX_INDEX_COUNT} {message}").into());
        }
        Ok(())
    }
}
