//! Stages pages in the background while their transaction is still running. See docs/internals/large-commits.md.
//!
//! Invariant: a stage cannot replace a page, so the caller drops the [`EarlyStage`] before it changes one that it has
//! added.

use std::io;

use pagefork_protocol::tenant::Principal;
use pagefork_scheduler::{Stage, StageFutureExt};
use pagefork_types::{PageRange, Result, error};
use tokio::{sync::mpsc, task::JoinSet};

use crate::{CommitBuilder, Snapshot};

/// The size of the rest of the transaction is unknown. With this one, pages that compress to under half take the log
/// at first.
const EXPECTED_REMAINING_BYTES: u64 = 16 << 20;

/// Dropping it aborts the stage.
pub struct EarlyStage {
    ranges: mpsc::UnboundedSender<PageRange>,
    task: JoinSet<Result<CommitBuilder>>,
}

impl EarlyStage {
    /// `read_pages` fills a buffer with the bytes of the database from an offset on. It runs on a bulk thread.
    pub fn start(
        base: Snapshot,
        principal: Principal,
        read_pages: impl Fn(&mut [u8], u64) -> io::Result<()> + Send + 'static,
    ) -> Self {
        let (ranges, mut receiver) = mpsc::unbounded_channel::<PageRange>();
        let (client, page_size) = (base.0.client.clone(), base.get_info().layout.page_size);
        let mut task = JoinSet::new();
        client.spawn_bulk_task(&mut task, async move {
            let (mut builder, mut buffer) =
                (CommitBuilder::new(base, principal, Vec::new()), Vec::new());
            builder.set_page_count(EXPECTED_REMAINING_BYTES / u64::from(page_size));
            while let Some(range) = receiver.recv().await {
                buffer.resize(range.len() * page_size as usize, 0);
                read_pages(&mut buffer, u64::from(range.start) * u64::from(page_size))
                    .map_err(|cause| error!(Unavailable, "cannot read pages {range:?}: {cause}"))?;
                builder.stage_consecutive_pages(range.start, &buffer).await?;
                tokio::task::yield_now().await;
            }
            Ok(builder)
        });
        Self { ranges, task }
    }

    /// `range` must fit one chunk, and overlap no earlier one.
    pub fn add_pages(&self, range: PageRange) {
        // `finish` returns the error that has ended the task.
        let _ = self.ranges.send(range);
    }

    /// Returns a builder that has all added pages, and takes the others.
    pub async fn finish(self) -> Result<CommitBuilder> {
        let Self { ranges, mut task } = self;
        drop(ranges);
        let result = task.join_next().count_as(Stage::Append).await.expect("the set has one task");
        result.map_err(|cause| error!(Unavailable, "the task that staged pages ended: {cause}"))?
    }
}
