//! Merges an FTS5 index into one segment without deleted terms, and checks the result:
//! <https://sqlite.org/fts5.html#fts5_data_structures>.

use anyhow::{Context, Result, ensure};
use pagefork_sqlite::{parse_option, quote_identifier};
use pagefork_sqlite_format::varint::{append_varint, split_varint};
use rusqlite::{Connection, params};

use crate::full_text::read_table_sql;

const STRUCTURE_ROWID: i64 = 10;
/// The rowid of a page in `%_data` begins with its segment's ID. That of a leaf ends with its page number.
const SEGMENT_ID_SHIFT: u32 = 37;
const COOKIE_BYTES: usize = 4;
/// Follows the cookie in the structure of a table with `contentless_delete`.
const VERSION_2_TAG: [u8; 4] = [0xff, 0, 0, 1];

#[derive(Clone, Default)]
struct Segment {
    id: u64,
    /// The first and the last leaf. Both are 0 in an empty segment.
    page_numbers: [u64; 2],
    /// Only in version 2: the first and the last origin, and the counts of tombstone pages, tombstones and entries.
    origins: [u64; 2],
    counts: [u64; 3],
}

struct Structure {
    /// The cookie, and `VERSION_2_TAG` if the record has it.
    prefix: Vec<u8>,
    write_count: u64,
    /// The oldest is first.
    segments: Vec<Segment>,
}

fn take_varints<const COUNT: usize>(bytes: &mut &[u8]) -> Option<[u64; COUNT]> {
    let mut values = [0; COUNT];
    for value in &mut values {
        (*value, *bytes) = split_varint(bytes)?;
    }
    Some(values)
}

impl Structure {
    fn parse_record(record: &[u8]) -> Option<Self> {
        let is_version_2 = record.get(COOKIE_BYTES..)?.starts_with(&VERSION_2_TAG);
        let (prefix, mut bytes) =
            record.split_at(COOKIE_BYTES + usize::from(is_version_2) * VERSION_2_TAG.len());
        let [level_count, _, write_count] = take_varints(&mut bytes)?;
        let mut segments = Vec::new();
        for _ in 0..level_count {
            let [_, segment_count] = take_varints(&mut bytes)?;
            // A later level has older segments.
            for index in 0..segment_count as usize {
                let ([id], page_numbers) = (take_varints(&mut bytes)?, take_varints(&mut bytes)?);
                let (origins, counts) = match is_version_2 {
                    true => (take_varints(&mut bytes)?, take_varints(&mut bytes)?),
                    false => Default::default(),
                };
                segments.insert(index, Segment { id, page_numbers, origins, counts });
            }
        }
        Some(Self { prefix: prefix.to_vec(), write_count, segments })
    }

    /// Returns a record with an empty segment on level 0 and all others on level 1, or `None` without a segment.
    ///
    /// `optimize` skips a single segment, and keeps the delete markers unless its output is on the last level.
    /// With segments on two levels, it always merges all of them into a new last level.
    fn encode_two_levels(&self) -> Option<Vec<u8>> {
        let empty_segment = Segment {
            id: (1..=u64::MAX).find(|&id| self.segments.iter().all(|segment| segment.id != id))?,
            origins: [self.segments.iter().map(|segment| segment.origins[1]).max()?; 2],
            ..Segment::default()
        };
        let mut values = vec![2, self.segments.len() as u64 + 1, self.write_count];
        for level in [&[empty_segment][..], &self.segments] {
            values.extend([0, level.len() as u64]);
            for segment in level {
                values.push(segment.id);
                values.extend(segment.page_numbers);
                if self.prefix.len() > COOKIE_BYTES {
                    values.extend(segment.origins.into_iter().chain(segment.counts));
                }
            }
        }
        let mut record = self.prefix.clone();
        values.into_iter().for_each(|value| append_varint(&mut record, value));
        Some(record)
    }
}

/// Reads only the index, so it needs neither the table's content nor its tokenizer.
pub(crate) fn merge_fts5_segments(connection: &Connection, table: &str) -> Result<()> {
    let [name, data_table, index_table] =
        ["", "_data", "_idx"].map(|suffix| quote_identifier(&format!("{table}{suffix}")));
    let mut block_query =
        connection.prepare(&format!("SELECT block FROM {data_table} WHERE id = ?"))?;
    let mut read_block =
        |rowid: i64| block_query.query_row([rowid], |row| row.get::<_, Vec<u8>>(0));
    let mut read_structure = || {
        Structure::parse_record(&read_block(STRUCTURE_ROWID)?)
            .context("its structure record is corrupt")
    };
    if let Some(record) = read_structure()?.encode_two_levels() {
        let sql = format!("UPDATE {data_table} SET block = ? WHERE id = ?");
        connection.execute(&sql, params![record, STRUCTURE_ROWID])?;
        connection.execute_batch(&format!("INSERT INTO {name} ({name}) VALUES ('optimize')"))?;
    }
    let segments = read_structure()?.segments;
    ensure!(segments.len() <= 1, "{} segments remain after the merge", segments.len());
    let Segment { id, page_numbers: [first_page_number, last_page_number], .. } =
        segments.first().cloned().unwrap_or_default();
    // A row of any other segment is unreachable, and would escape the check.
    connection.execute_batch(&format!(
        "DELETE FROM {data_table} WHERE id >> {SEGMENT_ID_SHIFT} NOT IN (0, {id});
        DELETE FROM {index_table} WHERE segid <> {id}"
    ))?;
    let detail = parse_option(&read_table_sql(connection, table)?, "detail");
    let has_positions = !detail.is_some_and(|detail| detail.starts_with(['n', 'N']));
    let mut check = LeafCheck { has_positions, pending_position_bytes: 0 };
    for page_number in first_page_number.max(1)..=last_page_number {
        ensure!(
            check.check_leaf(&read_block((id << SEGMENT_ID_SHIFT | page_number) as i64)?).is_some(),
            "page {page_number} of the merged index has a deleted term, or is corrupt"
        );
    }
    Ok(())
}

/// Reads the leaves of one segment in order. Its methods return `None` for a delete marker or malformed bytes.
struct LeafCheck {
    has_positions: bool,
    /// The remainder of a position list, which continues on the next leaf.
    pending_position_bytes: usize,
}

impl LeafCheck {
    fn check_leaf(&mut self, leaf: &[u8]) -> Option<()> {
        let footer_offset = u16::from_be_bytes(*leaf.get(2..)?.first_chunk()?);
        let (body, mut footer) = leaf.split_at_checked(footer_offset.into())?;
        let (mut doclist_offset, mut term_offset) = (4, 0_usize);
        while !footer.is_empty() {
            let is_first_term = term_offset == 0;
            let [distance] = take_varints(&mut footer)?;
            term_offset = term_offset.checked_add(distance as usize)?;
            self.check_doclist(body.get(doclist_offset..term_offset)?)?;
            let mut bytes = &body[term_offset..];
            if !is_first_term {
                let [_prefix_length] = take_varints(&mut bytes)?;
            }
            let [suffix_length] = take_varints(&mut bytes)?;
            doclist_offset = body.len() - bytes.get(suffix_length as usize..)?.len();
        }
        self.check_doclist(body.get(doclist_offset..)?)
    }

    fn check_doclist(&mut self, mut bytes: &[u8]) -> Option<()> {
        while self.pending_position_bytes < bytes.len() {
            bytes = &bytes[std::mem::take(&mut self.pending_position_bytes)..];
            let [_rowid] = take_varints(&mut bytes)?;
            let is_marker = if self.has_positions {
                // The lowest bit is the delete flag.
                let [size] = take_varints(&mut bytes)?;
                self.pending_position_bytes = (size / 2) as usize;
                size % 2 == 1 || size == 0
            } else {
                bytes.first() == Some(&0)
            };
            (!is_marker).then_some(())?;
        }
        self.pending_position_bytes -= bytes.len();
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_a_leaf_with_a_delete_marker() -> Result<()> {
        for detail in ["full", "column", "none"] {
            let connection = Connection::open_in_memory()?;
            connection.execute_batch(&format!(
                "CREATE VIRTUAL TABLE t USING fts5(body, detail={detail});
                INSERT INTO t(rowid, body) VALUES (0, 'a secret'); UPDATE t SET body = 'masked'"
            ))?;
            let mut query = connection.prepare("SELECT block FROM t_data WHERE id > 10")?;
            let results = query.query_map([], |row| {
                let mut check =
                    LeafCheck { has_positions: detail != "none", pending_position_bytes: 0 };
                Ok(check.check_leaf(&row.get::<_, Vec<u8>>(0)?))
            })?;
            assert_eq!(results.collect::<Result<Vec<_>, _>>()?, [Some(()), None], "{detail}");
        }
        Ok(())
    }
}
