//! Merges each index of an FTS3 or FTS4 table into one segment without deleted terms, and checks the result:
//! <https://sqlite.org/fts3.html#data_structures>.

use anyhow::{Result, ensure};
use pagefork_sqlite::{parse_module_name, parse_option, quote_identifier};
use rusqlite::Connection;

use crate::full_text::read_table_sql;

/// Runs `optimize`, which reads only the index. FTS3 and FTS4 would still load the table's tokenizer and external
/// content, which can need the application, so the table has a definition without them meanwhile.
pub(crate) fn merge_fts4_segments(connection: &Connection, table: &str) -> Result<()> {
    let (name, table_sql) = (quote_identifier(table), read_table_sql(connection, table)?);
    let optimize_sql = format!("INSERT INTO {name} ({name}) VALUES ('optimize')");
    // Only `order` affects the format of a segment. Without `prefix`, each prefix index is merged as a language.
    let order = match parse_module_name(&table_sql).as_deref() {
        Some("fts4") => parse_option(&table_sql, "order"),
        _ => None,
    };
    let column = quote_identifier(&format!("{table}_text"));
    let module = match order {
        Some(order) => format!("fts4({column}, order={})", quote_identifier(&order)),
        None => format!("fts3({column})"),
    };
    duplicate_single_segments(connection, table)?;
    write_table_sql(connection, table, &format!("CREATE VIRTUAL TABLE {name} USING {module}"))?;
    connection.execute_batch(&optimize_sql)?;
    write_table_sql(connection, table, &table_sql)?;
    check_leaves(connection, table)
}

fn write_table_sql(connection: &Connection, table: &str, table_sql: &str) -> Result<()> {
    connection.execute_batch("PRAGMA writable_schema = on")?;
    let sql = "UPDATE sqlite_schema SET sql = ? WHERE type = 'table' AND name = ?";
    connection.execute(sql, [table_sql, table])?;
    Ok(connection.execute_batch("PRAGMA writable_schema = reset")?)
}

/// `optimize` skips an index with one segment, in which an incremental merge can have left deleted terms.
/// A second reference to that segment makes it merge. Each prefix length and language has 1,024 levels.
fn duplicate_single_segments(connection: &Connection, table: &str) -> Result<()> {
    let segments = quote_identifier(&format!("{table}_segdir"));
    Ok(connection.execute_batch(&format!(
        "INSERT INTO {segments} SELECT level, idx + 1, start_block, leaves_end_block, end_block, root
        FROM {segments} GROUP BY level / 1024 HAVING count(*) = 1"
    ))?)
}

fn check_leaves(connection: &Connection, table: &str) -> Result<()> {
    let [segments, blocks] =
        ["_segdir", "_segments"].map(|suffix| quote_identifier(&format!("{table}{suffix}")));
    // `end_block` can be a text that begins with the block's ID.
    connection.execute_batch(&format!(
        "DELETE FROM {blocks} WHERE blockid NOT IN (SELECT blockid FROM {segments} CROSS JOIN {blocks}
            WHERE start_block > 0 AND blockid BETWEEN start_block AND CAST(end_block AS INTEGER))"
    ))?;
    let mut query = connection
        .prepare(&format!("SELECT root FROM {segments} UNION ALL SELECT block FROM {blocks}"))?;
    let mut rows = query.query([])?;
    while let Some(row) = rows.next()? {
        // A node begins with its height.
        if let Some(leaf @ [0, _, ..]) = row.get_ref(0)?.as_blob_or_null()? {
            ensure!(
                check_leaf(leaf).is_some(),
                "the merged index has a deleted term, or is corrupt"
            );
        }
    }
    Ok(())
}

/// Returns `None` for malformed bytes, or a delete marker, which is a document without positions.
fn check_leaf(mut bytes: &[u8]) -> Option<()> {
    while !bytes.is_empty() {
        let _prefix_length = take_varint(&mut bytes)?;
        let suffix_length = take_varint(&mut bytes)?;
        bytes = bytes.get(suffix_length as usize..)?;
        let doclist_length = take_varint(&mut bytes)?;
        let mut doclist = bytes.split_off(..doclist_length as usize)?;
        while !doclist.is_empty() {
            let _document_id = take_varint(&mut doclist)?;
            take_varint(&mut doclist).filter(|&position| position != 0)?;
            while take_varint(&mut doclist)? != 0 {}
        }
    }
    Some(())
}

/// Unlike SQLite's other varints, these begin with the least significant bits.
fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let digits = bytes.split_off(..=bytes.iter().position(|&byte| byte < 0x80)?)?;
    Some(digits.iter().rfold(0, |value, byte| value << 7 | u64::from(byte & 0x7f)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_a_leaf_with_a_delete_marker() -> Result<()> {
        let connection = Connection::open_in_memory()?;
        connection.execute_batch(
            "CREATE VIRTUAL TABLE t USING fts4; INSERT INTO t VALUES ('a secret'), ('another')",
        )?;
        check_leaves(&connection, "t")?;
        connection.execute_batch("UPDATE t SET content = 'masked'")?;
        assert!(check_leaves(&connection, "t").is_err());
        Ok(())
    }
}
