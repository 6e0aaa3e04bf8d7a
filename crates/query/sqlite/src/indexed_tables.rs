//! The tables of a file that have indexes, from one read of its schema.

use std::collections::BTreeMap;

use crate::TableDefinition;

pub struct IndexedTable {
    pub name: String,
    pub definition: TableDefinition,
    /// The name and the SQL of each. An automatic index has an empty SQL.
    pub indexes: Vec<(String, String)>,
}

impl IndexedTable {
    /// Returns four texts in each row.
    pub const QUERY: &str = "SELECT type, CAST(ifnull(iif(type = 'table', name, tbl_name), '') AS TEXT),
            CAST(ifnull(name, '') AS TEXT), CAST(ifnull(sql, '') AS TEXT) FROM sqlite_schema
        WHERE type = 'index' OR type = 'table' AND name IN (SELECT tbl_name FROM sqlite_schema WHERE type = 'index')";

    /// `rows` are those of [`Self::QUERY`].
    pub fn parse_rows(rows: &[[String; 4]]) -> Vec<Self> {
        let mut tables = BTreeMap::<&str, (&str, Vec<_>)>::new();
        for [object_type, table, name, sql] in rows {
            let (table_sql, indexes) = tables.entry(table).or_default();
            match object_type.as_str() {
                "table" => *table_sql = sql,
                _ => indexes.push((name.clone(), sql.clone())),
            }
        }
        let create_table = |(name, (sql, indexes)): (&str, _)| Self {
            name: name.to_owned(),
            definition: TableDefinition::parse_sql(sql),
            indexes,
        };
        tables.into_iter().map(create_table).collect()
    }
}
