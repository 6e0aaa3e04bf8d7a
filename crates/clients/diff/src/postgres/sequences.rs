//! Compares the values of sequences, each of which counts as a table with one row.

use std::collections::BTreeMap;

use anyhow::Result;
use pagefork_sdk::TableChange;
use tokio_postgres::Client;

const LIST_SEQUENCES: &str = r#"SELECT CASE WHEN nspname || relname ~ '[."]' THEN format('%I.%I', nspname, relname)
        ELSE concat(nullif(nspname, 'public') || '.', relname) END,
    split_part(query_to_xml(format(
        'SELECT concat(''|'', last_value + is_called::integer * %1$s::numeric, '' '',
            last_value + (is_called::integer + log_cnt * %3$s) * %1$s::numeric, ''|'') FROM %2$s',
        seqincrement, seqrelid::regclass, (relpersistence = 'p')::integer), false, true, '')::text, '|', 2)
    FROM pg_sequence JOIN pg_class ON pg_class.oid = seqrelid JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE relpersistence <> 't' AND pg_relation_filenode(seqrelid) IS NOT NULL"#;

/// By name: the next value, a space, and the next value after a recovery, which skips those that the WAL has reserved.
pub(super) type SequenceValues = BTreeMap<String, String>;

pub(super) async fn read_sequences(session: &Client) -> Result<SequenceValues> {
    let rows = session.query(LIST_SEQUENCES, &[]).await?;
    rows.iter().map(|row| Ok((row.try_get(0)?, row.try_get(1)?))).collect()
}

/// A fork starts with a recovery, so a sequence also equals the state that a recovery would give it.
pub(super) fn compare_sequences(base: &SequenceValues, head: &SequenceValues) -> Vec<TableChange> {
    let is_changed = |(name, values): &(&String, &String)| {
        let pairs = base.get(*name).and_then(|it| it.split_once(' ').zip(values.split_once(' ')));
        pairs.is_some_and(|((base_next, base_recovered), (next, recovered))| {
            base_next != next
                && (base_recovered != recovered || base_next != recovered && next != recovered)
        })
    };
    (head.iter().filter(is_changed))
        .map(|(name, _)| TableChange { name: name.clone(), updated_rows: 1, ..Default::default() })
        .collect()
}
