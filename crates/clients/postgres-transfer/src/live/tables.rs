//! The source's tables, and their division into ranges for concurrent sessions.

use anyhow::{Context, Result};
use serde::Deserialize;
use tokio_postgres::Client;

use crate::session::convert_error;

/// 128 MiB of the default page size.
const RANGE_PAGE_COUNT: i64 = 16_384;

/// See `list_tables.sql`. Names are quoted.
#[derive(Deserialize)]
pub struct Table {
    pub id: u32,
    pub name: String,
    /// For a configuration table of an extension, the `WHERE` clause of the rows that its script did not
    /// insert.
    pub extension_filter: Option<String>,
    /// Otherwise an import copies the table once, and an upgrade copies it again while writes are blocked.
    pub is_followed: bool,
    pub has_full_identity: bool,
    /// Without virtual generated columns.
    pub columns: Vec<Column>,
}

#[derive(Deserialize)]
pub struct Column {
    pub name: String,
    pub name_in_hex: String,
    pub type_id: u32,
    pub type_modifier: i32,
    pub type_name: String,
    pub is_generated: bool,
    pub is_published: bool,
    pub is_always_identity: bool,
    /// The equality of the index of the replica identity, or else of the primary key, if it has this column.
    pub key_operator: Option<String>,
}

/// Returns the smallest first. Some are truncated often, so they must be read soon after a snapshot.
pub async fn list_tables(source: &Client, encoding: &str) -> Result<Vec<Table>> {
    let texts =
        source.query_scalar::<String, _>(include_str!("list_tables.sql"), &[&encoding]).await;
    texts.map_err(convert_error)?.iter().map(|text| Ok(serde_json::from_str(text)?)).collect()
}

/// Returns statements that remove all rows of the tables `names` on the branch, and of no others.
pub async fn format_truncation(target: &Client, names: &[&str]) -> Result<String> {
    const HAS_FOREIGN_KEY: &str = "SELECT EXISTS (SELECT FROM pg_constraint
        WHERE confrelid = ANY ($1::text[]::regclass[]) AND conrelid <> ALL ($1::text[]::regclass[]))";
    Ok(match target.query_one_scalar(HAS_FOREIGN_KEY, &[&names]).await.map_err(convert_error)? {
        true => format!("DELETE FROM ONLY {}", names.join("; DELETE FROM ONLY ")),
        false => format!("TRUNCATE ONLY {}", names.join(", ONLY ")),
    })
}

pub fn join_names<'a>(columns: impl IntoIterator<Item = &'a Column>) -> String {
    Vec::from_iter(columns.into_iter().map(|column| &*column.name)).join(", ")
}

pub struct TableRange<'a> {
    pub table: &'a Table,
    /// What follows `FROM` in a query of the range's rows.
    pub from_clause: String,
}

/// Returns ranges that together have each row once, on the server of `client` and in any snapshot.
pub async fn split_tables<'a>(
    client: &Client,
    tables: &[&'a Table],
) -> Result<Vec<TableRange<'a>>> {
    const COUNT_PAGES: &str =
        "SELECT pg_relation_size(name::regclass) / current_setting('block_size')::integer
        FROM unnest($1::text[]) WITH ORDINALITY AS tables (name, index) ORDER BY index";
    let names = Vec::from_iter(tables.iter().map(|table| &table.name));
    let page_counts = client.query_scalar::<i64, _>(COUNT_PAGES, &[&names]).await;
    let page_counts =
        page_counts.map_err(convert_error).context("cannot read the tables' sizes")?;
    let mut ranges = Vec::new();
    for (&table, page_count) in tables.iter().zip(page_counts) {
        let last_index = page_count / RANGE_PAGE_COUNT;
        let filters = match &table.extension_filter {
            Some(filter) => vec![filter.clone()],
            None if last_index == 0 => vec![String::new()],
            None => Vec::from_iter((0..=last_index).map(|index| {
                let [start, end] = [index, index + 1].map(|index| index * RANGE_PAGE_COUNT);
                match index == last_index {
                    true => format!("WHERE ctid >= '({start},0)'"),
                    false => format!("WHERE ctid >= '({start},0)' AND ctid < '({end},0)'"),
                }
            })),
        };
        ranges.extend(filters.into_iter().map(|filter| TableRange {
            table,
            from_clause: format!("ONLY {} {filter}", table.name),
        }));
    }
    Ok(ranges)
}
