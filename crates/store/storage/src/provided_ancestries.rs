//! Passes the ancestries that query nodes send to the reads that are asking the log for them.

use std::sync::Arc;

use pagefork_protocol::{retention::TimelineLink, storage::ProvideAncestry};
use pagefork_types::{TenantId, TimelineId};
use tokio::sync::broadcast;

/// A query node repeats an ancestry that a read has missed.
const MAX_QUEUED_ANCESTRIES: usize = 256;

pub(crate) struct ProvidedAncestries(broadcast::Sender<Arc<ProvideAncestry>>);

impl ProvidedAncestries {
    pub fn new() -> Self {
        Self(broadcast::Sender::new(MAX_QUEUED_ANCESTRIES))
    }

    /// Drops `ancestry` if no read is waiting.
    pub fn publish_ancestry(&self, ancestry: ProvideAncestry) {
        let _ = self.0.send(ancestry.into());
    }

    /// Returns the links from `timeline_id` to its root.
    pub async fn wait_for_ancestry(
        &self,
        tenant_id: TenantId,
        timeline_id: TimelineId,
    ) -> Vec<TimelineLink> {
        let mut receiver = self.0.subscribe();
        loop {
            if let Ok(ancestry) = receiver.recv().await
                && ancestry.tenant_id == tenant_id
                && let Some(index) = ancestry.links.iter().position(|link| link.id == timeline_id)
            {
                return ancestry.links[index..].to_vec();
            }
        }
    }
}
