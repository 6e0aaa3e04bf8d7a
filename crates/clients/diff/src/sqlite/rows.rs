//! Reads a SQLite table as the hashes of its rows.

use std::hash::{BuildHasher, DefaultHasher, Hash, Hasher, RandomState};

use anyhow::{Context, Result};
use futures_util::{Stream, stream};
use pagefork_sdk::{ApiError, Batch, CursorEntry, SqlStream, Value};

use super::changed_ranges::RowidRanges;
use crate::{
    comparison::{TablePair, list_compared_columns},
    row_comparison::RowHash,
};

/// An entry of a cursor has a limited size, so a longer row is read in chunks of its values.
const CHUNK_BYTES: usize = 1 << 20;
const MAX_VALUE_BYTES: usize = 64 << 20;
/// A table can have as many, and a rowid. All its rows then count as long.
const MAX_RESULT_COLUMNS: usize = 2000;
/// Keeps a sum over 2,000 columns within SQLite's limit on the depth of an expression.
const MAX_TERMS_PER_SUM: usize = 40;

pub(super) struct RowQuery {
    /// The first statement returns the short rows. The second returns each chunk of each value of the long ones,
    /// and whether it is the value's last. Both return the key's columns first.
    statements: [String; 2],
    key_length: usize,
    column_count: usize,
}

fn format_numbers(count: usize) -> String {
    format!("(VALUES {})", Vec::from_iter((0..count).map(|index| format!("({index})"))).join(", "))
}

/// Returns a name for the rowid that no column of either table has.
pub(super) fn find_rowid_name(pair: TablePair<'_>) -> Option<&'static str> {
    let tables = || pair.into_iter().flatten();
    let is_unused = |name: &&str| {
        !tables()
            .flat_map(|table| &table.record_layout)
            .any(|[column, _]| column.eq_ignore_ascii_case(name))
    };
    (["rowid", "_rowid_", "oid"].into_iter().find(is_unused))
        .filter(|_| tables().all(|table| table.has_rowids))
}

impl RowQuery {
    /// `extra_value` is an expression on the row `source` that is compared like a column. `ranges` selects rows, and
    /// requires a [`find_rowid_name`].
    pub fn new(
        pair: TablePair<'_>,
        extra_value: Option<&str>,
        ranges: Option<&RowidRanges>,
    ) -> Self {
        let (mut key, mut columns) = list_compared_columns(pair);
        let tables = Vec::from_iter(pair.into_iter().flatten());
        let rowid = find_rowid_name(pair);
        if key.is_empty() {
            key = rowid.map_or_else(|| columns.clone(), |rowid| vec![rowid]);
        }
        columns.retain(|name| !key.contains(name));
        let mut values =
            Vec::from_iter(key.iter().chain(&columns).map(|name| format!("source.{name}")));
        values.extend(extra_value.map(str::to_owned));
        if values.is_empty() {
            values.push("0".to_owned());
        }

        let format_values =
            |format: &dyn Fn(&String) -> String| Vec::from_iter(values.iter().map(format));
        let sizes = format_values(&|value| format!("ifnull(octet_length({value}), 0)"));
        let size =
            Vec::from_iter(sizes.chunks(MAX_TERMS_PER_SUM).map(|it| it.join(" + "))).join(") + (");
        // JSON cannot hold text with invalid UTF-8, so text and blobs exchange their types.
        let format_value = |value: &String, text: &str, blob: &str| {
            format!(
                "CASE typeof({value}) WHEN 'text' THEN {text} WHEN 'blob' THEN hex({blob}) ELSE {value} END"
            )
        };
        let has_same_encoding = tables.iter().all(|table| table.encoding == tables[0].encoding);
        let format_whole_value = |value: &String| match has_same_encoding {
            true => format_value(value, &format!("CAST({value} AS BLOB)"), value),
            false => format_value(value, value, value),
        };
        let mut short_values = format_values(&format_whole_value);
        short_values.truncate(MAX_RESULT_COLUMNS);
        let max_short_bytes =
            if values.len() > MAX_RESULT_COLUMNS { -1 } else { CHUNK_BYTES as i64 };
        let select_field = |format: &dyn Fn(&String) -> String| {
            let cases = format_values(format).into_iter().enumerate();
            let cases =
                String::from_iter(cases.map(|(index, it)| format!("WHEN {index} THEN {it} ")));
            format!("CASE field.column1 {cases}END")
        };
        let field_size = select_field(&|value| format!("ifnull(octet_length({value}), 0)"));
        let offset = format!("chunk.column1 * {CHUNK_BYTES}");
        let chunk = select_field(&|value| {
            let bytes = format!("substr(CAST({value} AS BLOB), {offset} + 1, {CHUNK_BYTES})");
            let (part, whole) = (format_value(value, &bytes, &bytes), format_whole_value(value));
            format!("iif(octet_length({value}) > {CHUNK_BYTES}, {part}, {whole})")
        });
        let mut source = format!("{} AS source NOT INDEXED", tables[0].quoted_name);
        if let Some(ranges) = ranges {
            let rowid = rowid.expect("only a table with a rowid has ranges");
            let bounds = String::from_iter(
                ranges.iter().map(|it| format!(", ({}, {})", it.start(), it.end())),
            );
            source = format!(
                "(VALUES (1, 0){bounds}) AS bounds CROSS JOIN {source} \
                 ON source.{rowid} BETWEEN bounds.column1 AND bounds.column2"
            );
        }
        let statements = [
            format!(
                "SELECT {} FROM {source} WHERE ({size}) <= {max_short_bytes}",
                short_values.join(", ")
            ),
            format!(
                "SELECT {chunk}, {offset} + {CHUNK_BYTES} >= {field_size} \
                 FROM {source} CROSS JOIN {} AS field CROSS JOIN {} AS chunk \
                 WHERE ({size}) > {max_short_bytes} AND {offset} < max({field_size}, 1)",
                format_numbers(values.len()),
                format_numbers(MAX_VALUE_BYTES / CHUNK_BYTES + 1)
            ),
        ];
        Self { statements, key_length: key.len(), column_count: values.len() }
    }
}

struct RowHasher {
    hasher: DefaultHasher,
    key_length: usize,
    key_hash: u64,
    column_count: usize,
}

impl RowHasher {
    fn add_value(&mut self, value: &Value) {
        std::mem::discriminant(value).hash(&mut self.hasher);
        match value {
            Value::Null => {}
            Value::Integer(integer) => integer.hash(&mut self.hasher),
            Value::Float(float) => float.to_bits().hash(&mut self.hasher),
            Value::Text(text) => text.hash(&mut self.hasher),
            Value::Blob(blob) => blob.hash(&mut self.hasher),
        }
    }

    fn finish_column(&mut self) {
        self.column_count += 1;
        if self.column_count == self.key_length {
            self.key_hash = self.hasher.finish();
        }
    }
}

/// Without `sql_stream`, the result is empty.
pub(super) async fn read_rows<'a>(
    sql_stream: Option<&mut SqlStream>,
    query: &'a RowQuery,
    hash_builder: &'a RandomState,
) -> Result<impl Stream<Item = Result<RowHash>> + use<'a>> {
    let mut state = None;
    if let Some(sql_stream) = sql_stream {
        let batch = Batch::from_statements(query.statements.each_ref().map(String::as_str));
        state = Some((sql_stream.open_cursor(&batch).await?, false));
    }
    Ok(stream::try_unfold(state, move |state| async move {
        let Some((mut cursor, mut is_chunked)) = state else { return Ok(None) };
        let (hasher, key_length) = (hash_builder.build_hasher(), query.key_length);
        let mut row = RowHasher { hasher, key_length, key_hash: 0, column_count: 0 };
        while row.column_count < query.column_count {
            match cursor.read_entry().await?.context("the response ended before the last row")? {
                CursorEntry::StepBegin { .. } => {}
                CursorEntry::Row(values) if is_chunked => {
                    row.add_value(&values[0]);
                    if values[1] == Value::Integer(1) {
                        row.finish_column();
                    }
                }
                CursorEntry::Row(values) => {
                    for value in &values {
                        row.add_value(value);
                        row.finish_column();
                    }
                }
                CursorEntry::StepEnd { .. } if is_chunked => {
                    // The stream accepts its next request only after the cursor's end.
                    return Ok(cursor.read_entry().await.map(|_| None)?);
                }
                CursorEntry::StepEnd { .. } => is_chunked = true,
                CursorEntry::StepError { error, .. } => return Err(ApiError::Sql(error).into()),
            }
        }
        let hash = RowHash { key: row.key_hash, values: row.hasher.finish() };
        Ok(Some((hash, Some((cursor, is_chunked)))))
    }))
}
