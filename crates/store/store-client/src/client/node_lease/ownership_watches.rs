//! Wakes the owners of the timelines that a lease renewal reports as ended.

use std::collections::BTreeMap;

use pagefork_protocol::ownership::{EndedOwnership, OwnershipClaim};
use pagefork_types::{TenantId, TimelineId};
use parking_lot::Mutex;
use tokio::sync::watch;

type TimelineKey = (TenantId, TimelineId);

#[derive(Default)]
pub(crate) struct OwnershipWatches(Mutex<BTreeMap<TimelineKey, watch::Sender<()>>>);

pub(crate) struct OwnershipWatch<'a> {
    watches: &'a OwnershipWatches,
    key: TimelineKey,
    reports: watch::Receiver<()>,
}

impl OwnershipWatches {
    pub fn add_watch(&self, claim: OwnershipClaim) -> OwnershipWatch<'_> {
        let key = (claim.tenant_id, claim.timeline_id);
        let reports = self.0.lock().entry(key).or_default().subscribe();
        OwnershipWatch { watches: self, key, reports }
    }

    /// `None` wakes every watch.
    pub fn wake_watches(&self, ended_ownerships: Option<Vec<EndedOwnership>>) {
        let senders = self.0.lock();
        let Some(ended_ownerships) = ended_ownerships else {
            return senders.values().for_each(|sender| sender.send_replace(()));
        };
        for EndedOwnership { tenant_id, timeline_id } in ended_ownerships {
            let [first_key, last_key] =
                [0, u64::MAX].map(|bound| (tenant_id, timeline_id.unwrap_or(TimelineId(bound))));
            senders.range(first_key..=last_key).for_each(|(_, sender)| sender.send_replace(()));
        }
    }
}

impl OwnershipWatch<'_> {
    pub async fn wait_for_report(&mut self) {
        self.reports.changed().await.expect("a sender with a receiver is kept");
    }
}

impl Drop for OwnershipWatch<'_> {
    fn drop(&mut self) {
        let mut senders = self.watches.0.lock();
        // The receiver is dropped under the lock, so that the last of two concurrent calls sees no other.
        self.reports = watch::channel(()).1;
        if senders[&self.key].is_closed() {
            senders.remove(&self.key);
        }
    }
}
