//! Copies a database without the deleted values that SQLite keeps in live rows and in free space.
//!
//! Invariant: every table of the application keeps its rows and their rowids.

use std::path::Path;

use anyhow::{Context, Result};
use pagefork_sqlite::quote_identifier;
use rusqlite::{Connection, config::DbConfig, functions::FunctionFlags};

use crate::{
    fts4_segments::merge_fts4_segments, fts5_segments::merge_fts5_segments,
    full_text::list_virtual_tables, tree_copy::copy_trees,
};

/// The source is a private copy, so it needs no journal.
const SETTINGS: &str = "PRAGMA journal_mode = off; PRAGMA synchronous = off;
    PRAGMA locking_mode = exclusive; PRAGMA secure_delete = on; PRAGMA cache_size = -32768";
const SAMPLE_TABLES: [&str; 3] = ["sqlite_stat2", "sqlite_stat3", "sqlite_stat4"];

/// Modifies the database of `connection`, which is at `input_path`. `output_path` must not exist.
pub(crate) fn copy_without_deleted_values(
    connection: &Connection,
    input_path: &Path,
    output_path: &Path,
) -> Result<()> {
    connection.execute_batch(SETTINGS)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
    for table in list_virtual_tables(connection, &["fts3", "fts4"])? {
        merge_fts4_segments(connection, &table)
            .with_context(|| format!("in full-text table {table:?}"))?;
    }
    for table in list_virtual_tables(connection, &["fts5"])? {
        merge_fts5_segments(connection, &table)
            .with_context(|| format!("in full-text table {table:?}"))?;
    }
    for table in list_virtual_tables(connection, &["rtree", "rtree_i32"])? {
        erase_unused_cells(connection, &table).with_context(|| format!("in R-tree {table:?}"))?;
    }
    for table in SAMPLE_TABLES {
        let sql = "SELECT count(*) FROM sqlite_schema WHERE type = 'table' AND name = ?";
        if connection.query_row(sql, [table], |row| row.get(0))? {
            connection.execute_batch(&format!("DELETE FROM {table}"))?;
        }
    }
    copy_trees(connection, input_path, output_path)
}

/// A node of an R-tree has a fixed size, and keeps deleted cells after its last live one. Its bytes 2
/// and 3 count the cells, and a cell is an ID of 8 bytes and 4 bytes for each coordinate.
fn erase_unused_cells(connection: &Connection, table: &str) -> Result<()> {
    // `%_rowid` has two columns, and one for each auxiliary column of the table.
    let sql = "SELECT (SELECT count(*) - 1 FROM pragma_table_info(?1))
        - (SELECT count(*) - 2 FROM pragma_table_info(?1 || '_rowid'))";
    let coordinate_count: u8 = connection.query_row(sql, [table], |row| row.get(0))?;
    let cell_bytes = 8 + 4 * usize::from(coordinate_count);
    connection.create_scalar_function(
        "pagefork_erase",
        1,
        FunctionFlags::SQLITE_UTF8,
        move |call| {
            let mut node: Vec<u8> = call.get(0)?;
            if let [_, _, high_byte, low_byte, cells @ ..] = &mut node[..] {
                let cell_count = usize::from(u16::from_be_bytes([*high_byte, *low_byte]));
                cells.get_mut(cell_count * cell_bytes..).unwrap_or_default().fill(0);
            }
            Ok(node)
        },
    )?;
    let nodes = quote_identifier(&format!("{table}_node"));
    Ok(connection.execute_batch(&format!("UPDATE {nodes} SET data = pagefork_erase(data)"))?)
}
