//! Finds the restorable timelines by their names, and by the ends of their retention periods.

use pagefork_types::{TimelineId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::branches::packed_map::{Key, PackedMap, Row};

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RestorableEntry {
    pub name: String,
    pub timeline_id: TimelineId,
    pub deleted_at: Timestamp,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RestorableIndex {
    /// Maps `(name, timeline_id)` to `deleted_at`.
    names: PackedMap<1>,
    /// `(name, deleted_at, timeline_id)`, only for the names that have several timelines.
    deletion_order: PackedMap<0>,
    /// `(until, timeline_id)`.
    expiries: PackedMap<0>,
}

impl RestorableIndex {
    pub fn get_entry_count(&self) -> u64 {
        self.names.get_row_count()
    }

    pub fn count_bytes(&self) -> u64 {
        self.names.count_bytes() + self.deletion_order.count_bytes() + self.expiries.count_bytes()
    }

    pub fn insert_entry(
        &mut self,
        name: &str,
        timeline_id: TimelineId,
        deleted_at: Timestamp,
        until: Timestamp,
    ) {
        let other_keys = self.list_first_order_keys(name);
        if let [only_key] = &*other_keys {
            self.deletion_order.insert_row(&Row::new(only_key.clone(), []));
        }
        if !other_keys.is_empty() {
            self.deletion_order
                .insert_row(&Row::new(Key::new(name, [deleted_at.0, timeline_id.0]), []));
        }
        self.names.insert_row(&Row::new(Key::new(name, [timeline_id.0, 0]), [deleted_at.0]));
        self.expiries.insert_row(&Row::new(Key::new("", [until.0, timeline_id.0]), []));
    }

    pub fn remove_entry(
        &mut self,
        name: &str,
        timeline_id: TimelineId,
        deleted_at: Timestamp,
        until: Timestamp,
    ) {
        self.names.remove_row(&Key::new(name, [timeline_id.0, 0]));
        self.expiries.remove_row(&Key::new("", [until.0, timeline_id.0]));
        if self.deletion_order.remove_row(&Key::new(name, [deleted_at.0, timeline_id.0])).is_some()
            && let [only_key] = &*self.list_first_order_keys(name)
        {
            self.deletion_order.remove_row(only_key);
        }
    }

    /// Returns the keys for `deletion_order` of at most two timelines with `name`.
    fn list_first_order_keys(&self, name: &str) -> Vec<Key> {
        (self.list_entries(name, TimelineId(0)).take(2))
            .take_while(|entry| entry.name == name)
            .map(|entry| Key::new(name, [entry.deleted_at.0, entry.timeline_id.0]))
            .collect()
    }

    /// Iterates in the order of names and timeline IDs, from `(start_name, start_id)` on.
    pub fn list_entries(
        &self,
        start_name: &str,
        start_id: TimelineId,
    ) -> impl Iterator<Item = RestorableEntry> + use<'_> {
        self.names.list_rows(Key::new(start_name, [start_id.0, 0])).map(|row| RestorableEntry {
            timeline_id: TimelineId(row.key.numbers[0]),
            deleted_at: Timestamp(row.values[0]),
            name: row.key.into_text(),
        })
    }

    /// Returns the last timeline that lost `name`.
    pub fn find_last_deleted(&self, name: &str) -> Option<TimelineId> {
        let mut keys = self.list_first_order_keys(name);
        let key = match keys.len() {
            0 | 1 => keys.pop()?,
            _ => self.deletion_order.find_previous_row(&Key::new(name, [u64::MAX; 2]))?.key,
        };
        Some(TimelineId(key.numbers[1]))
    }

    /// Returns the timeline with `name` that has the highest ID.
    pub fn find_last_created(&self, name: &str) -> Option<TimelineId> {
        let key = self.names.find_previous_row(&Key::new(name, [u64::MAX, 0]))?.key;
        (key.text == name.as_bytes()).then_some(TimelineId(key.numbers[0]))
    }

    pub fn get_next_expiry(&self) -> Option<(Timestamp, TimelineId)> {
        let [until, timeline_id] = self.expiries.get_first_row()?.key.numbers;
        Some((Timestamp(until), TimelineId(timeline_id)))
    }

    /// Frees a bounded part of a purged tenant's index. Returns whether it was empty.
    pub fn free_memory_slice(&mut self) -> bool {
        !(self.names.remove_last_block()
            | self.deletion_order.remove_last_block()
            | self.expiries.remove_last_block())
    }
}
