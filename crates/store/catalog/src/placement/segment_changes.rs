//! Appends to and trims the backlogs of a tenant's segments, changes their replicas, and lists what has changed.

use std::{ops::Bound, sync::Arc};

use imbl::OrdMap;
use pagefork_protocol::{
    lookup::SegmentInfo,
    storage::{SegmentChange, SegmentRecord},
};
use pagefork_types::{Lsn, SegmentIndex, SegmentKey, StageId};

use crate::{PlacementChange, Segment, Tenant, TrimPoint, tenant::ApplyContext};

impl Tenant {
    pub fn get_backlog_bytes(&self) -> u64 {
        self.segments.backlog_bytes
    }

    pub fn list_segments(&self) -> impl Iterator<Item = (SegmentKey, &Segment)> {
        self.segments
            .by_index
            .iter()
            .map(|(&index, segment)| (SegmentKey { tenant_id: self.id, index }, segment))
    }

    pub fn list_segments_changed_after(&self, lsn: Lsn) -> Vec<SegmentInfo> {
        let bounds = (Bound::Excluded((lsn, SegmentIndex(u32::MAX))), Bound::Unbounded);
        let describe_segment = |&(_, index): &(Lsn, SegmentIndex)| {
            let segment = &self.segments.by_index[&index];
            SegmentInfo {
                index,
                last_write_lsn: segment.last_write_lsn,
                replicas: segment.list_serving_replicas().into(),
            }
        };
        self.segments.by_changed_lsn.range(bounds).map(describe_segment).collect()
    }

    /// Returns the backlog's records after `lsn`, in order within each segment.
    pub(crate) fn list_records_after(&self, lsn: Lsn) -> impl Iterator<Item = &Arc<SegmentRecord>> {
        let bounds = (Bound::Excluded((lsn, SegmentIndex(u32::MAX))), Bound::Unbounded);
        (self.segments.by_changed_lsn.range(bounds))
            .flat_map(move |(_, index)| self.segments.by_index[index].list_records_after(lsn))
    }

    /// Adds a record at the tenant's last LSN to a segment, which is placed if it is new.
    pub(crate) fn append_segment_record(
        &mut self,
        index: SegmentIndex,
        change: SegmentChange,
        context: &mut ApplyContext,
    ) {
        let (key, lsn) = (SegmentKey { tenant_id: self.id, index }, self.last_lsn);
        let is_local = self.is_next_segment_local();
        let segment = self.segments.by_index.entry(index).or_insert_with(|| Segment {
            replicas: context.settings.place_segment_under_rules(
                key,
                is_local,
                context.rules_version,
            ),
            is_local,
            serving_count: context.settings.storage_replica_count as u8,
            placement_epoch: 0,
            last_write_lsn: Lsn::ZERO,
            changed_lsn: Lsn::ZERO,
            trimmed_lsn: Lsn::ZERO,
            backlog: OrdMap::new(),
        });
        let previous_lsn = std::mem::replace(&mut segment.last_write_lsn, lsn);
        let record = Arc::new(SegmentRecord {
            segment: key,
            layout: self.layout,
            previous_lsn,
            lsn,
            change,
        });
        segment.backlog.insert(lsn, record.clone());
        self.segments
            .by_changed_lsn
            .remove(&(std::mem::replace(&mut segment.changed_lsn, lsn), index));
        self.segments.by_changed_lsn.insert((lsn, index));
        self.segments.backlog_bytes += record.get_size_bytes() as u64;
        context.effects.segment_records.push((record, segment.replicas.clone()));
    }

    /// Lets the replicas that lack an uploaded chunk of the stage apply the records after it.
    pub(crate) fn abort_uploaded_chunks(&mut self, index: SegmentIndex, stage_id: StageId) {
        let segment = &mut self.segments.by_index[&index];
        for (record, reference) in segment.clone().list_uploaded_chunks(stage_id) {
            let change = SegmentChange::AbortedChunk(reference);
            segment.backlog.insert(record.lsn, Arc::new(SegmentRecord { change, ..*record }));
            self.segments.backlog_bytes -= u64::from(reference.size_bytes);
        }
    }

    pub(crate) fn change_placement(
        &mut self,
        index: SegmentIndex,
        epoch: u32,
        change: PlacementChange,
    ) {
        let is_valid = |segment: &Segment| {
            segment.placement_epoch == epoch
                && match &change {
                    PlacementChange::AddReplica(node_id) => !segment.replicas.contains(node_id),
                    PlacementChange::KeepReplicas { replicas, durable_lsn } => {
                        *durable_lsn >= segment.trimmed_lsn
                            && replicas.len() == usize::from(segment.serving_count)
                            && replicas.iter().all(|node_id| segment.replicas.contains(node_id))
                    }
                }
        };
        if !self.segments.by_index.get(&index).is_some_and(is_valid) {
            return;
        }
        let lsn = self.allocate_lsn();
        let segment = self.segments.by_index.get_mut(&index).expect("the segment exists");
        segment.placement_epoch += 1;
        match change {
            PlacementChange::AddReplica(node_id) => segment.replicas.push(node_id),
            PlacementChange::KeepReplicas { replicas, .. } => {
                (segment.serving_count, segment.replicas) = (replicas.len() as u8, replicas);
                self.segments
                    .by_changed_lsn
                    .remove(&(std::mem::replace(&mut segment.changed_lsn, lsn), index));
                self.segments.by_changed_lsn.insert((lsn, index));
            }
        }
    }

    /// Makes every client fetch every segment's description again.
    pub(crate) fn mark_all_segments_changed(&mut self) {
        let lsn = self.allocate_lsn();
        self.segments.by_changed_lsn =
            self.segments.by_index.keys().map(|&index| (lsn, index)).collect();
        for (_, index) in &self.segments.by_changed_lsn {
            self.segments.by_index[index].changed_lsn = lsn;
        }
    }

    /// Removes the backlog's records after `lsn`, and returns each segment's in order.
    pub(crate) fn take_records_after(&mut self, lsn: Lsn) -> Vec<Arc<SegmentRecord>> {
        let segments = self.segments.by_index.values();
        let records: Vec<_> = segments.flat_map(|it| it.list_records_after(lsn)).cloned().collect();
        for record in records.iter().rev() {
            let segment = &mut self.segments.by_index[&record.segment.index];
            segment.backlog.remove(&record.lsn);
            segment.last_write_lsn = record.previous_lsn;
            self.segments.backlog_bytes -= record.get_size_bytes() as u64;
        }
        records
    }

    pub(crate) fn trim_backlog(&mut self, point: TrimPoint) {
        let segment = self.segments.by_index.get_mut(&point.segment.index);
        let Some(segment) = segment.filter(|it| it.placement_epoch == point.epoch) else { return };
        while let Some(&(lsn, ref record)) = segment.backlog.get_min()
            && lsn <= point.durable_lsn
        {
            self.segments.backlog_bytes -= record.get_size_bytes() as u64;
            segment.backlog.remove(&lsn);
            segment.trimmed_lsn = lsn;
        }
    }
}
