//! Copies the records of each B-tree, unchanged and in their order, into a new file.
//!
//! `VACUUM` does that for a table without indexes and collations, so each tree is declared as one meanwhile. With the
//! real schema it would need the application's collations and functions, and would renumber some tables' rows.

use std::{fs::File, os::unix::fs::FileExt, path::Path};

use anyhow::Result;
use rusqlite::{Connection, types::ValueRef};

const SCHEMA_FORMAT_OFFSET: u64 = 44;
const REPLACE_SCHEMA: &str = "CREATE TEMP TABLE pagefork_schema AS
    SELECT rowid AS id, *, 'tree_' || rootpage AS tree_name,
        type = 'index' OR name IN (SELECT name FROM pragma_table_list WHERE wr) AS is_index
    FROM main.sqlite_schema;
    PRAGMA writable_schema = on;
    DELETE FROM main.sqlite_schema;
    INSERT INTO main.sqlite_schema SELECT 'table', tree_name, tree_name, rootpage,
        format('CREATE TABLE %s %s', tree_name, iif(is_index, '(value PRIMARY KEY) WITHOUT ROWID', '(value)'))
    FROM temp.pagefork_schema WHERE rootpage > 0;
    PRAGMA writable_schema = reset";
const RESTORE_SCHEMA: &str = "PRAGMA output.journal_mode = off; PRAGMA output.synchronous = off;
    UPDATE temp.pagefork_schema SET rootpage = tree.rootpage FROM output.sqlite_schema AS tree WHERE tree.name = tree_name;
    PRAGMA writable_schema = on;
    DELETE FROM output.sqlite_schema;
    INSERT INTO output.sqlite_schema SELECT type, name, tbl_name, rootpage, sql FROM temp.pagefork_schema ORDER BY id";

/// Destroys the schema of `connection`, whose database is at `input_path`. `output_path` must not exist.
pub(crate) fn copy_trees(
    connection: &Connection,
    input_path: &Path,
    output_path: &Path,
) -> Result<()> {
    connection.execute_batch(REPLACE_SCHEMA)?;
    // Unlike `VACUUM`, this keeps implicit rowids.
    let output_name = ValueRef::Text(output_path.as_os_str().as_encoded_bytes());
    connection.execute("VACUUM INTO ?", [output_name])?;
    // An earlier format ignores `DESC`, so the order of an index depends on it.
    let mut schema_format = [0; 4];
    File::open(input_path)?.read_exact_at(&mut schema_format, SCHEMA_FORMAT_OFFSET)?;
    File::options()
        .write(true)
        .open(output_path)?
        .write_all_at(&schema_format, SCHEMA_FORMAT_OFFSET)?;
    connection.execute("ATTACH ? AS output", [output_name])?;
    Ok(connection.execute_batch(RESTORE_SCHEMA)?)
}
