//! Compares the schemas of either engine. Every pair is `[base, branch]`.

use std::collections::BTreeMap;

use pagefork_sdk::{ChangeKind, SchemaChange};
use serde::Deserialize;

/// Each engine's `list_objects.sql` returns one as JSON in each row.
#[derive(PartialEq, Deserialize)]
pub(crate) struct SchemaObject {
    pub object_type: String,
    pub name: String,
    pub definition: String,
    /// Present if the object stores rows.
    pub table: Option<Table>,
}

#[derive(PartialEq, Deserialize)]
pub(crate) struct Table {
    pub quoted_name: String,
    pub columns: Vec<Column>,
    /// Only on SQLite.
    #[serde(default)]
    pub has_rowids: bool,
    /// Only on SQLite.
    #[serde(default)]
    pub root_page: u32,
    /// Identifies the encoding of SQLite's stored text.
    pub encoding: Option<String>,
    /// Only on SQLite: each column's name, and the properties that determine its value in a stored record.
    #[serde(default)]
    pub record_layout: Vec<[String; 2]>,
}

#[derive(PartialEq, Deserialize)]
pub(crate) struct Column {
    pub quoted_name: String,
    pub is_key: bool,
    /// An SQL expression for the value that `ADD COLUMN` gives the existing rows, unless that is `NULL`.
    pub initial_value: Option<String>,
    #[serde(default)]
    pub is_generated: bool,
}

pub(crate) type TablePair<'a> = [Option<&'a Table>; 2];

/// Returns the changed objects, and the tables of either schema by name.
pub(crate) fn compare_schemas(
    schemas: [&[SchemaObject]; 2],
) -> (Vec<SchemaChange>, BTreeMap<&str, TablePair<'_>>) {
    let mut definitions = BTreeMap::<_, [Option<&String>; 2]>::new();
    let mut tables = BTreeMap::<_, TablePair>::new();
    for (side_index, schema) in schemas.into_iter().enumerate() {
        for SchemaObject { object_type, name, definition, table } in schema {
            definitions.entry((name, object_type)).or_default()[side_index] = Some(definition);
            if let Some(table) = table {
                tables.entry(name.as_str()).or_default()[side_index] = Some(table);
            }
        }
    }
    definitions.retain(|_, [base, branch]| base != branch);
    let changes =
        definitions.into_iter().map(|((name, object_type), [base, branch])| SchemaChange {
            object_type: object_type.clone(),
            name: name.clone(),
            change: match (base, branch) {
                (None, _) => ChangeKind::Added,
                (_, None) => ChangeKind::Removed,
                _ => ChangeKind::Changed,
            },
            base_definition: base.cloned(),
            definition: branch.cloned(),
        });
    (changes.collect(), tables)
}

/// Returns the primary key, which is empty unless both tables have the same one, and the columns that both have.
pub(crate) fn list_compared_columns(tables: TablePair<'_>) -> (Vec<&str>, Vec<&str>) {
    let list_names = |is_key_only: bool| {
        tables.map(|table| {
            let columns = table.into_iter().flat_map(|table| &table.columns);
            let mut names = Vec::from_iter(
                columns.filter(|it| it.is_key || !is_key_only).map(|it| &*it.quoted_name),
            );
            names.sort_unstable();
            names
        })
    };
    let ([base_key, key], [base_names, mut names]) = (list_names(true), list_names(false));
    names.retain(|name| base_names.contains(name));
    (if base_key == key { key } else { Vec::new() }, names)
}

/// Returns the columns that only the branch's table has, except generated ones. A row is updated if one of them
/// differs from its `initial_value`.
pub(crate) fn list_added_columns(tables: TablePair<'_>) -> Vec<&Column> {
    let [Some(base), Some(branch)] = tables else { return Vec::new() };
    let is_added = |column: &&Column| {
        !column.is_generated && base.columns.iter().all(|it| it.quoted_name != column.quoted_name)
    };
    branch.columns.iter().filter(is_added).collect()
}
