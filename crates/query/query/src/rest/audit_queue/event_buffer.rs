//! The events that wait for the controller.
//!
//! Invariant: when the buffer is full, the share with the most events loses the oldest of its token with the most.

use std::collections::{BTreeMap, VecDeque};

use pagefork_protocol::audit::AuditEvent;
use pagefork_types::TenantId;

const MAX_EVENT_COUNT: usize = 16_384;

/// The events of one `AuditEvent::actor_tenant_id`.
#[derive(Default)]
struct Share {
    event_count: usize,
    /// Each list is ascending, and not empty.
    ids_by_actor: BTreeMap<String, VecDeque<u64>>,
}

pub(super) struct EventBuffer<T> {
    entries: BTreeMap<u64, (AuditEvent, T)>,
    shares: BTreeMap<Option<TenantId>, Share>,
}

impl<T> EventBuffer<T> {
    pub fn new() -> Self {
        Self { entries: BTreeMap::new(), shares: BTreeMap::new() }
    }

    /// Returns the entry that it has evicted, if any.
    pub fn push_entry(&mut self, event: AuditEvent, value: T) -> Option<(AuditEvent, T)> {
        let id = self.entries.last_key_value().map_or(0, |(id, _)| id + 1);
        let share = self.shares.entry(event.actor_tenant_id).or_default();
        share.event_count += 1;
        share.ids_by_actor.entry(event.actor.clone()).or_default().push_back(id);
        self.entries.insert(id, (event, value));
        if self.entries.len() <= MAX_EVENT_COUNT {
            return None;
        }
        let share = self.shares.values().max_by_key(|share| share.event_count)?;
        self.remove_entry(share.ids_by_actor.values().max_by_key(|ids| ids.len())?[0])
    }

    pub fn pop_oldest_entry(&mut self) -> Option<(AuditEvent, T)> {
        self.remove_entry(*self.entries.first_key_value()?.0)
    }

    /// `id` must be the oldest of its actor.
    fn remove_entry(&mut self, id: u64) -> Option<(AuditEvent, T)> {
        let (event, value) = self.entries.remove(&id)?;
        let share = self.shares.get_mut(&event.actor_tenant_id).expect("each event has a share");
        let ids =
            share.ids_by_actor.get_mut(&event.actor).expect("the share has the event's actor");
        ids.pop_front();
        if ids.is_empty() {
            share.ids_by_actor.remove(&event.actor);
        }
        share.event_count -= 1;
        if share.event_count == 0 {
            self.shares.remove(&event.actor_tenant_id);
        }
        Some((event, value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evict_only_the_events_of_the_token_that_has_the_most() {
        let mut buffer = EventBuffer::new();
        for (tenant_id, actor, event_count) in
            [(1, "a", 1), (2, "b", 1), (2, "flood", MAX_EVENT_COUNT), (1, "a", 1), (2, "b", 1)]
        {
            let (time, tenant, action, detail, outcome) = Default::default();
            let (actor_tenant_id, actor) = (Some(TenantId(tenant_id)), actor.to_owned());
            let event =
                AuditEvent { time, actor_tenant_id, actor, tenant, action, detail, outcome };
            (0..event_count).for_each(|_| drop(buffer.push_entry(event.clone(), ())));
        }
        let mut actors =
            Vec::from_iter(std::iter::from_fn(|| Some(buffer.pop_oldest_entry()?.0.actor)));
        assert_eq!((actors.len(), buffer.shares.len()), (MAX_EVENT_COUNT, 0));
        actors.dedup();
        assert_eq!(actors, ["a", "b", "flood", "a", "b"]);
    }
}
