//! Counts the rows in which two tables differ, in bounded memory. Every pair is `[base, branch]`.
//!
//! If the differing rows exceed the memory, each further pass over the tables compares another range of key hashes.

use std::collections::{HashMap, hash_map::Entry};

use anyhow::Result;
use futures_util::{Stream, StreamExt, TryStreamExt};
use pagefork_sdk::TableChange;

use crate::MemoryLimit;

/// An upper bound for a row in the two maps of a pass, with their unused capacity.
const UNMATCHED_ROW_BYTES: usize = 128;
/// The key hashes are divided into this many partitions, of which a pass compares at least one.
const PARTITION_COUNT: u64 = 32;

#[derive(PartialEq, Eq, Hash)]
pub(crate) struct RowHash {
    pub key: u64,
    pub values: u64,
}

impl RowHash {
    fn get_partition(&self) -> u64 {
        self.key % PARTITION_COUNT
    }
}

pub(crate) struct RowComparison {
    change: TableChange,
    limit: MemoryLimit,
    /// Earlier passes have compared the lower partitions.
    next_partition: u64,
}

impl RowComparison {
    pub fn new(name: &str, limit: MemoryLimit) -> Self {
        let change = TableChange { name: name.to_owned(), ..TableChange::default() };
        Self { change, limit, next_partition: 0 }
    }

    pub fn needs_pass(&self) -> bool {
        self.next_partition < PARTITION_COUNT
    }

    /// Returns `None` if the tables have the same rows.
    pub fn into_change(self) -> Option<TableChange> {
        Some(self.change).filter(|it| it.inserted_rows + it.updated_rows + it.deleted_rows > 0)
    }

    /// Reads the streams alternately, and keeps only the rows that the other has not matched yet. Their order affects
    /// only the memory. Each pass must get the same rows. A failed pass has no effect.
    pub async fn run_pass(
        &mut self,
        streams: [impl Stream<Item = Result<RowHash>>; 2],
    ) -> Result<()> {
        let mut streams = streams.map(|stream| Box::pin(stream).fuse());
        let mut partitions = self.next_partition..PARTITION_COUNT;
        let mut count_differences = HashMap::<RowHash, i64>::new();
        // The rows of a side that have no counterpart, because the other side has no unmatched rows and has ended.
        let mut surplus_counts = [0; 2];
        while !streams.iter().all(|stream| stream.is_done()) {
            while let Err(error) =
                self.limit.check_size(count_differences.len() * UNMATCHED_ROW_BYTES)
            {
                partitions.end -= 1;
                if partitions.is_empty() {
                    return Err(error);
                }
                count_differences.retain(|row, _| row.get_partition() < partitions.end);
            }
            let rows = [streams[0].try_next().await?, streams[1].try_next().await?];
            for (side_index, (row, increment)) in rows.into_iter().zip([-1, 1]).enumerate() {
                let Some(row) = row.filter(|row| partitions.contains(&row.get_partition())) else {
                    continue;
                };
                if streams[1 - side_index].is_done() && count_differences.is_empty() {
                    surplus_counts[side_index] += 1;
                    continue;
                }
                match count_differences.entry(row) {
                    Entry::Occupied(entry) if *entry.get() == -increment => _ = entry.remove(),
                    entry => *entry.or_default() += increment,
                }
            }
        }
        let mut counts_by_key = HashMap::<u64, [u64; 2]>::new();
        for (row, difference) in count_differences {
            counts_by_key.entry(row.key).or_default()[usize::from(difference > 0)] +=
                difference.unsigned_abs();
        }
        for [base_count, branch_count] in counts_by_key.into_values().chain([surplus_counts]) {
            let updated_count = base_count.min(branch_count);
            self.change.inserted_rows += branch_count - updated_count;
            self.change.updated_rows += updated_count;
            self.change.deleted_rows += base_count - updated_count;
        }
        self.next_partition = partitions.end;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures_util::stream;

    use super::*;

    async fn compare_rows(
        sides: [&[(u64, u64)]; 2],
        max_row_count: usize,
    ) -> Result<([u64; 3], usize)> {
        let limit = MemoryLimit { max_bytes: max_row_count * UNMATCHED_ROW_BYTES };
        let (mut comparison, mut pass_count) = (RowComparison::new("t", limit), 0);
        while comparison.needs_pass() {
            let streams = sides
                .map(|rows| stream::iter(rows).map(|&(key, values)| Ok(RowHash { key, values })));
            comparison.run_pass(streams).await?;
            pass_count += 1;
        }
        let change = comparison.into_change().unwrap_or_default();
        Ok(([change.inserted_rows, change.updated_rows, change.deleted_rows], pass_count))
    }

    #[tokio::test]
    async fn count_the_same_rows_with_every_sufficient_limit() {
        let base = Vec::from_iter((0..3000).map(|key| (key, 0)));
        let branch = Vec::from_iter((500..3700).rev().map(|key| (key, key % 2)));
        for (max_row_count, pass_counts) in [(10_000, 1..2), (2000, 2..5), (250, 16..33)] {
            let (counts, pass_count) = compare_rows([&base, &branch], max_row_count).await.unwrap();
            assert_eq!(counts, [700, 1250, 500]);
            assert!(pass_counts.contains(&pass_count), "pass_count={pass_count}");
        }
        compare_rows([&base, &branch], 50).await.unwrap_err();
    }

    #[tokio::test]
    async fn store_no_rows_of_an_appended_or_emptied_table() {
        let rows = Vec::from_iter((0..3000).map(|key| (key, 0)));
        assert_eq!(compare_rows([&rows[..10], &rows], 3).await.unwrap(), ([2990, 0, 0], 1));
        assert_eq!(compare_rows([&rows, &[]], 3).await.unwrap(), ([0, 0, 3000], 1));
    }
}
