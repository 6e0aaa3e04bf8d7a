//! Copies the values of sequences, which PostgreSQL does not publish.

use anyhow::Result;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::session::convert_error;

/// Each sequence takes a lock until its request ends.
const SEQUENCES_PER_REQUEST: usize = 500;
/// An extension's own sequences can differ between its versions.
const LIST_SEQUENCES: &str = "SELECT oid::regclass::text FROM pg_class
    WHERE relkind = 'S' AND relpersistence <> 't' AND (oid IN (SELECT unnest(extconfig) FROM pg_extension)
        OR NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (pg_class.tableoid, oid, 'e')))";
const SET_VALUES: &str = "SELECT pg_catalog.count(pg_catalog.setval(name::pg_catalog.regclass, value, is_called))
    FROM unnest($1::pg_catalog.text[], $2::bigint[], $3::boolean[]) AS sequences (name, value, is_called)";

pub struct Sequences {
    names: Vec<String>,
    /// Whether a copy also skips the values that the source can return without writing WAL.
    pub skips_logged_values: bool,
    /// For each name, the `last_value` and `is_called` that the branch was last given.
    values: Vec<Option<(i64, bool)>>,
}

impl Sequences {
    pub async fn list_sequences(source: &Client) -> Result<Self> {
        let names: Vec<_> =
            source.query_scalar(LIST_SEQUENCES, &[]).await.map_err(convert_error)?;
        Ok(Self { values: vec![None; names.len()], names, skips_logged_values: false })
    }

    /// Sets those sequences of `target` whose value in `source` has changed since the last call.
    pub async fn copy_values(&mut self, source: &Client, target: &Client) -> Result<()> {
        let (mut changed_names, mut values, mut flags) = (Vec::new(), Vec::new(), Vec::new());
        let chunks = self.names.chunks(SEQUENCES_PER_REQUEST);
        for (names, copied_values) in chunks.zip(self.values.chunks_mut(SEQUENCES_PER_REQUEST)) {
            let queries = names.iter().map(|name| match self.skips_logged_values {
                false => format!("SELECT last_value, is_called FROM {name};"),
                true => format!(
                    "SELECT least(greatest(last_value + log_cnt::numeric * seqincrement, seqmin), seqmax), is_called
                    FROM {name} AS sequence JOIN pg_sequence ON seqrelid = sequence.tableoid;"
                ),
            });
            let messages = source.simple_query(&String::from_iter(queries)).await;
            let rows = messages.map_err(convert_error)?.into_iter().filter_map(|it| match it {
                SimpleQueryMessage::Row(row) => Some(row),
                _ => None,
            });
            for ((name, copied_value), row) in names.iter().zip(copied_values).zip(rows) {
                let value = (row.get(0).unwrap_or_default().parse()?, row.get(1) == Some("t"));
                if copied_value.replace(value) != Some(value) {
                    changed_names.push(name);
                    values.push(value.0);
                    flags.push(value.1);
                }
            }
        }
        if !changed_names.is_empty() {
            let result = target.execute(SET_VALUES, &[&changed_names, &values, &flags]).await;
            result.map_err(convert_error)?;
        }
        Ok(())
    }

    /// Makes the next copy set every sequence, also one that a session of the branch has advanced.
    pub fn forget_values(&mut self) {
        self.values.fill(None);
    }
}
