//! What a speculative snapshot knows about its position in a chain of unacknowledged commits.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use imbl::OrdMap;
use pagefork_protocol::{lookup::SnapshotInfo, tenant::TimelineAttributes};
use pagefork_types::{Lsn, PageNumber};
use tokio::sync::watch;

/// Receives a commit's LSN once it is durable. It closes without one if the commit has failed or has an
/// unknown outcome.
type LsnReceiver = watch::Receiver<Option<Lsn>>;
pub(crate) type LsnSender = watch::Sender<Option<Lsn>>;

#[derive(Clone)]
pub(crate) struct ChainPosition {
    pub commit_count: u64,
    pub attributes: TimelineAttributes,
    /// The pages that differ from the durable head's, each with the `commit_count` after its last write.
    pub pages: OrdMap<PageNumber, (u64, Bytes)>,
    lsn: LsnReceiver,
    successor_lsn: Arc<OnceLock<LsnReceiver>>,
}

impl ChainPosition {
    pub fn from_durable_head(head: &SnapshotInfo) -> Self {
        Self {
            commit_count: 0,
            attributes: head.attributes,
            pages: OrdMap::new(),
            lsn: watch::channel(Some(head.lsn)).1,
            successor_lsn: Arc::default(),
        }
    }

    /// Moves to the position after a new commit. The caller adds that commit's pages.
    pub fn add_commit(&mut self, attributes: TimelineAttributes) -> LsnSender {
        let (sender, receiver) = watch::channel(None);
        std::mem::take(&mut self.successor_lsn).get_or_init(|| receiver.clone());
        (self.commit_count, self.attributes, self.lsn) =
            (self.commit_count + 1, attributes, receiver);
        sender
    }

    pub fn get_page(&self, page_number: PageNumber) -> Option<Bytes> {
        self.pages.get(&page_number).map(|(_, page)| page.clone())
    }

    /// Returns `None` if a commit up to this position has failed or has an unknown outcome.
    pub async fn wait_until_durable(&self) -> Option<Lsn> {
        wait_for_lsn(&self.lsn).await
    }

    /// Such a successor was added after this position was cloned, and the position was the head until then.
    pub async fn has_durable_successor(&self) -> bool {
        match self.successor_lsn.get() {
            Some(receiver) => wait_for_lsn(receiver).await.is_some(),
            None => false,
        }
    }
}

async fn wait_for_lsn(receiver: &LsnReceiver) -> Option<Lsn> {
    *receiver.clone().wait_for(Option::is_some).await.ok()?
}
