//! Each tenant's recent events, which query nodes use to keep their caches warm.

use std::{collections::VecDeque, ops::RangeInclusive};

use pagefork_protocol::lookup::TimelineEvent;
use pagefork_types::{Lsn, PageBatch, TenantId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

const MAX_FEED_BYTES: usize = 16 * 1024 * 1024;
/// A tenant keeps this many events however old they are, so that busy tenants cannot displace them.
const MIN_TENANT_EVENT_COUNT: usize = 16;
const MAX_RESPONSE_EVENT_COUNT: usize = 4096;
/// Each concurrent request of a query node that is behind gets its own copy of the events.
const MAX_RESPONSE_PAGE_LIST_BYTES: usize = 256 * 1024;
/// The older events of a response lose their page writes beyond this.
const MAX_RESPONSE_WRITE_BYTES: usize = 64 * 1024;
/// All cursors are dropped at this count, which only repeats events.
const MAX_CURSOR_COUNT: usize = 50_000;

/// The events that a response contains.
#[derive(Clone, Copy)]
pub(crate) enum EventFilter {
    All,
    Commits {
        first_lsn: Lsn,
        last_lsn: Lsn,
    },
    /// See `BatchReads::omits_sent_events`.
    UnsentToReader(u64),
}

impl EventFilter {
    /// Returns the filter for the response to a record.
    pub fn from_commit_lsns(lsns: Option<(Lsn, Lsn)>) -> Self {
        lsns.map_or(Self::All, |(first_lsn, last_lsn)| Self::Commits { first_lsn, last_lsn })
    }

    /// The sender of a commit has its pages.
    pub fn get_max_write_bytes(self) -> usize {
        if matches!(self, Self::Commits { .. }) { 0 } else { MAX_RESPONSE_WRITE_BYTES }
    }
}

#[derive(Default)]
pub(crate) struct ChangeFeed {
    tenant_events: FxHashMap<TenantId, VecDeque<(Lsn, TimelineEvent)>>,
    /// The tenant and size of each recent event, oldest first.
    arrivals: VecDeque<(TenantId, usize)>,
    arrival_bytes: usize,
    /// By reader ID and tenant: the `last_lsn` of the last two responses, oldest first.
    cursors: Mutex<FxHashMap<(u64, TenantId), [Lsn; 2]>>,
}

fn compute_page_list_bytes(event: &TimelineEvent) -> usize {
    match event {
        TimelineEvent::Committed { pages, ranges, .. } => {
            size_of_val(&pages[..]) + size_of_val(&ranges[..])
        }
        TimelineEvent::Created(_) | TimelineEvent::Removed(_) => 0,
    }
}

impl ChangeFeed {
    pub fn add_event(&mut self, tenant_id: TenantId, lsn: Lsn, event: TimelineEvent) {
        let mut size_bytes = size_of::<(Lsn, TimelineEvent)>() + compute_page_list_bytes(&event);
        if let TimelineEvent::Committed { writes, .. } = &event {
            size_bytes += writes.as_bytes().len();
        }
        let events = self.tenant_events.entry(tenant_id).or_default();
        events.push_back((lsn, event));
        self.arrivals.push_back((tenant_id, size_bytes));
        self.arrival_bytes += size_bytes;

        while self.arrival_bytes > MAX_FEED_BYTES
            && let Some((tenant_id, size_bytes)) = self.arrivals.pop_front()
        {
            self.arrival_bytes -= size_bytes;
            if let Some(events) = self
                .tenant_events
                .get_mut(&tenant_id)
                .filter(|events| events.len() > MIN_TENANT_EVENT_COUNT)
            {
                events.pop_front();
                if events.len() * 4 < events.capacity() {
                    events.shrink_to(events.len() * 2);
                }
            }
        }
    }

    pub fn remove_tenant(&mut self, tenant_id: TenantId) {
        self.tenant_events.remove(&tenant_id);
    }

    /// Records a response with the events up to `last_lsn`, and returns the LSN up to which it may omit them.
    /// It repeats those of the previous response, because the reader may apply the two in either order.
    pub fn advance_cursor(&self, reader_id: u64, tenant_id: TenantId, last_lsn: Lsn) -> Lsn {
        let mut cursors = self.cursors.lock();
        if cursors.len() >= MAX_CURSOR_COUNT {
            cursors.clear();
        }
        let [older_lsn, newer_lsn] = cursors.entry((reader_id, tenant_id)).or_default();
        std::mem::replace(older_lsn, std::mem::replace(newer_lsn, last_lsn))
    }

    /// Returns the last events in `lsns`, oldest first.
    pub fn list_events(
        &self,
        tenant_id: TenantId,
        lsns: RangeInclusive<Lsn>,
        max_write_bytes: usize,
    ) -> Vec<TimelineEvent> {
        let events = (!lsns.is_empty()).then(|| self.tenant_events.get(&tenant_id)).flatten();
        let Some(events) = events else { return Vec::new() };
        // Clients are rarely more than a few events behind, so a scan from the end is fastest.
        let end =
            events.iter().rposition(|(lsn, _)| lsn <= lsns.end()).map_or(0, |index| index + 1);
        let earlier_events = events.range(..end).rev().take(MAX_RESPONSE_EVENT_COUNT);
        let mut page_list_bytes = 0;
        let event_count = earlier_events
            .take_while(|(lsn, event)| {
                page_list_bytes += compute_page_list_bytes(event);
                lsn >= lsns.start() && page_list_bytes <= MAX_RESPONSE_PAGE_LIST_BYTES
            })
            .count();
        let mut events =
            Vec::from_iter(events.range(end - event_count..end).map(|(_, event)| event.clone()));
        let mut write_bytes = 0;
        for event in events.iter_mut().rev() {
            if let TimelineEvent::Committed { writes, .. } = event {
                write_bytes += writes.as_bytes().len();
                if write_bytes > max_write_bytes {
                    *writes = PageBatch::default();
                }
            }
        }
        events
    }
}

#[cfg(test)]
mod tests {
    use pagefork_types::{TimelineId, codec};

    use super::*;

    #[test]
    fn limit_a_response_to_the_newest_large_events() {
        let create_event = |lsn| TimelineEvent::Committed {
            timeline_id: TimelineId(1),
            base_lsn: Lsn(lsn - 1),
            lsn: Lsn(lsn),
            pages: (0..1000).map(|index| index * 60).collect(),
            ranges: Vec::new(),
            writes: PageBatch::from_bytes(vec![0; 1000].into()),
        };
        let mut feed = ChangeFeed::default();
        (1..=4000).for_each(|lsn| feed.add_event(TenantId(1), Lsn(lsn), create_event(lsn)));
        let events = feed.list_events(TenantId(1), Lsn(1)..=Lsn(4000), MAX_RESPONSE_WRITE_BYTES);
        assert!(
            codec::encode(&events).len() < 256 * 1024 + MAX_RESPONSE_WRITE_BYTES,
            "event_count={}",
            events.len()
        );
        assert!(events.ends_with(&Vec::from_iter((3950..=4000).map(create_event))));
    }
}
