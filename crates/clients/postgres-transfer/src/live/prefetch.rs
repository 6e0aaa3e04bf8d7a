//! Reads the rows that the next changes affect, in several sessions. The one session that applies them would
//! otherwise wait for each page from storage in turn. See journal/decisions/live-import.md.
//!
//! Invariant: a prefetch changes nothing, and its failure has no effect.

use std::collections::HashMap;

use anyhow::Result;
use futures_util::future::{join_all, try_join_all};
use tokio_postgres::Client;

use super::{sessions::Sessions, tables::Table};
use crate::session::convert_error;

const SESSIONS_PER_JOB: usize = 2;
/// Fewer rows do not pay for a request.
const MIN_KEYS_PER_SESSION: usize = 8;
/// The applying transaction may have truncated the table, and waits for the prefetch.
const SETTINGS: &str = "SET lock_timeout = '1ms'; SET enable_seqscan = off";

/// A table, and the result of [`Table::format_key`] for one of its rows.
pub type RowKey<'a> = (&'a Table, String);

pub struct Prefetcher(Vec<Client>);

impl Prefetcher {
    pub async fn connect(sessions: &Sessions<'_>) -> Result<Self> {
        let connect = async |_| {
            let client = sessions.connect_to_target().await?;
            client.batch_execute(SETTINGS).await.map_err(convert_error).map(|()| client)
        };
        try_join_all((0..sessions.job_count * SESSIONS_PER_JOB).map(connect)).await.map(Self)
    }

    pub async fn read_rows(&self, keys: &[RowKey<'_>]) {
        let chunks = keys.chunks(keys.len().div_ceil(self.0.len()).max(MIN_KEYS_PER_SESSION));
        if chunks.len() < 2 {
            return;
        }
        let read_chunk = async |(client, keys): (&Client, &[RowKey<'_>])| {
            let mut keys_by_table = HashMap::<u32, (&Table, Vec<&str>)>::new();
            for (table, key) in keys {
                keys_by_table.entry(table.id).or_insert((table, Vec::new())).1.push(key);
            }
            let queries = keys_by_table.values().map(|(table, keys)| table.format_lookup(keys));
            drop(client.batch_execute(&String::from_iter(queries)).await);
        };
        join_all(self.0.iter().zip(chunks).map(read_chunk)).await;
    }
}
