//! The most recent administrative actions.
//!
//! Invariant: when the log is full, the actor with the most events loses its oldest, so one tenant
//! cannot erase the actions of another, or the administrator's.

use imbl::{OrdMap, OrdSet, Vector};
use pagefork_protocol::{
    audit::{AppendAuditEvents, AuditEvent, ListAuditEvents},
    backup::ARCHIVE_PROGRESS_DETAIL,
};
use pagefork_types::{TenantId, Timestamp};
use serde::{Deserialize, Serialize};

/// About 200 bytes each.
const MAX_EVENT_COUNT: usize = 50_000;
/// A query node retries one batch at a time, so this covers a retry in a cluster of any real size.
const MAX_BATCH_ID_COUNT: usize = 4096;

/// Each admin token has IDs that no tenant has. `None` is every admin token of an earlier release.
type Actor = Option<TenantId>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct AuditLog {
    last_event_id: u64,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    events: OrdMap<u64, AuditEvent>,
    event_ids: OrdSet<(Actor, u64)>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    event_counts: OrdMap<Actor, u32>,
    actors_by_count: OrdSet<(u32, Actor)>,
    recent_batch_ids: Vector<u64>,
}

impl AuditLog {
    pub(super) fn append_events(&mut self, batch: AppendAuditEvents) {
        if self.recent_batch_ids.contains(&batch.batch_id) {
            return;
        }
        self.recent_batch_ids.push_back(batch.batch_id);
        if self.recent_batch_ids.len() > MAX_BATCH_ID_COUNT {
            self.recent_batch_ids.pop_front();
        }
        for event in batch.events {
            let detail = event.detail.as_deref().map(|json| json.trim_matches('"'));
            if detail == Some(ARCHIVE_PROGRESS_DETAIL) {
                self.remove_repeated_event(&event);
            }
            if self.events.len() == MAX_EVENT_COUNT {
                self.evict_event();
            }
            self.last_event_id += 1;
            self.event_ids.insert((event.actor_tenant_id, self.last_event_id));
            self.change_event_count(event.actor_tenant_id, 1);
            self.events.insert(self.last_event_id, event);
        }
    }

    pub fn list_events(&self, request: &ListAuditEvents) -> Vec<(u64, AuditEvent)> {
        (self.events.range(..request.before_id.unwrap_or(u64::MAX)).rev())
            .filter(|(_, event)| request.tenant.is_none() || event.tenant == request.tenant)
            .take(request.limit as usize)
            .map(|(&id, event)| (id, event.clone()))
            .collect()
    }

    pub fn find_last_success(&self, action: &str) -> Option<Timestamp> {
        let event = self.events.values().rfind(|it| it.action == action && it.outcome == "ok");
        event.map(|event| event.time)
    }

    fn remove_repeated_event(&mut self, event: &AuditEvent) {
        let is_repeated = |other: &AuditEvent| {
            other.detail == event.detail
                && AuditEvent { time: event.time, ..other.clone() } == *event
        };
        if let Some((&event_id, _)) = self.events.iter().rfind(|(_, other)| is_repeated(other)) {
            self.remove_event((event.actor_tenant_id, event_id));
        }
    }

    fn evict_event(&mut self) {
        let &(_, actor) = self.actors_by_count.get_max().expect("the log is not empty");
        let &key = self.event_ids.get_next(&(actor, 0)).expect("the actor has an event");
        self.remove_event(key);
    }

    fn remove_event(&mut self, (actor, event_id): (Actor, u64)) {
        self.event_ids.remove(&(actor, event_id));
        self.events.remove(&event_id);
        self.change_event_count(actor, -1);
    }

    fn change_event_count(&mut self, actor: Actor, difference: i32) {
        let old_count = self.event_counts.remove(&actor).unwrap_or(0);
        self.actors_by_count.remove(&(old_count, actor));
        let new_count = old_count.strict_add_signed(difference);
        if new_count > 0 {
            self.event_counts.insert(actor, new_count);
            self.actors_by_count.insert((new_count, actor));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_batch(batch_id: u64, actor_tenant_id: Actor, count: usize) -> AppendAuditEvents {
        let (time, actor, tenant, action, detail, outcome) = Default::default();
        let event = AuditEvent { time, actor_tenant_id, actor, tenant, action, detail, outcome };
        AppendAuditEvents { batch_id, events: vec![event; count] }
    }

    #[test]
    fn ignore_repeated_batch_and_evict_from_largest_actor() {
        let mut log = AuditLog::default();
        log.append_events(create_batch(1, None, 2));
        log.append_events(create_batch(2, Some(TenantId(1)), 1));
        log.append_events(create_batch(1, None, 2));
        log.append_events(create_batch(3, Some(TenantId(2)), MAX_EVENT_COUNT));
        assert_eq!(log.events.len(), MAX_EVENT_COUNT);
        let events =
            log.list_events(&ListAuditEvents { tenant: None, before_id: Some(8), limit: 9 });
        assert_eq!(events.iter().map(|&(id, _)| id).collect::<Vec<_>>(), [7, 3, 2, 1]);
    }
}
