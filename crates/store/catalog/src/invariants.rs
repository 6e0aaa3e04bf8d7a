//! Recomputes the catalog's indexes and counters from its timelines, for tests and the simulator.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use pagefork_protocol::retention::{RetentionSnapshot, SnapshotBuilder};
use pagefork_types::{Lsn, TimelineId};

use crate::{
    Catalog, Tenant,
    branches::{
        restorable_index::RestorableEntry,
        timeline::{BranchState, Timeline},
    },
    tenant::Deadline,
};

impl Catalog {
    /// Panics if [`Self::list_changed_tenants`] omits a tenant whose backup would differ from that in `previous`.
    pub fn check_changed_tenants(&self, previous: &Self) {
        let Some(changed_tenants) = self.list_changed_tenants(previous.get_change_number()) else {
            return;
        };
        let changed_ids = Vec::from_iter(changed_tenants.map(|(id, _)| id));
        assert!(previous.tenants.keys().all(|id| self.tenants.contains_key(id)));
        for (id, tenant) in self.tenants.iter().filter(|(id, _)| !changed_ids.contains(id)) {
            if !std::sync::Arc::ptr_eq(tenant, &previous.tenants[id]) {
                assert_eq!(
                    tenant.compute_backup_status(),
                    previous.tenants[id].compute_backup_status(),
                    "tenant_id={id}"
                );
            }
        }
    }

    /// Panics if an index or counter disagrees with the timelines. Takes time proportional to their number.
    pub fn check_invariants(&self) {
        let mut expected_deadlines = BTreeSet::new();
        for (&tenant_id, tenant) in &self.tenants {
            let timelines = Vec::from_iter(tenant.list_timelines(TimelineId(0)));
            let timelines = Vec::from_iter(timelines.iter().map(AsRef::as_ref));
            tenant.check_timeline_tree(&timelines);
            tenant.check_branch_indexes(&timelines);
            assert_eq!(self.check_residence(tenant_id), Ok(()));
            if !self.is_frozen(tenant_id) {
                expected_deadlines.extend(tenant.get_next_deadline().map(|time| (time, tenant_id)));
            }
        }
        assert!(
            self.deadlines.iter().eq(&expected_deadlines),
            "expected_deadlines={expected_deadlines:?}"
        );
    }

    /// Panics if a storage node that has the retention snapshots of `previous` would miss a change, or may
    /// have collected a position that is now retained. No forced recovery may lie between the two catalogs.
    pub fn check_retention_updates(&self, previous: &Self) {
        for (tenant_id, previous_tenant) in &previous.tenants {
            if let Some(tenant) = self.tenants.get(tenant_id)
                && !Arc::ptr_eq(tenant, previous_tenant)
            {
                tenant.check_retention_update(previous_tenant);
            }
        }
    }
}

/// Returns the leases, and the fork points of the timelines that have a branch.
fn list_points(snapshot: &RetentionSnapshot) -> BTreeSet<(TimelineId, Lsn)> {
    (snapshot.timelines.iter().filter(|timeline| timeline.retained_from.is_some()))
        .filter_map(|timeline| Some((timeline.link.parent_id?, timeline.link.fork_lsn)))
        .chain(snapshot.leases.iter().copied())
        .collect()
}

impl Tenant {
    fn check_retention_update(&self, previous: &Self) {
        let (tenant_id, mut builder) = (self.id, SnapshotBuilder::default());
        let mut fetch_snapshot = |tenant: &Self| {
            let update = tenant.create_retention_update(builder.get_cursor(), usize::MAX)?;
            builder.apply_update(update).expect("the update applies to its cursor")
        };
        let old_snapshot = fetch_snapshot(previous).expect("an empty builder gets an update");
        let snapshot = fetch_snapshot(self).unwrap_or_else(|| old_snapshot.clone());
        assert_eq!(
            snapshot,
            self.create_retention_snapshot(),
            "tenant_id={tenant_id}: the retention update lacks a change"
        );

        let old_points = list_points(&old_snapshot);
        let window_starts = (snapshot.timelines.iter())
            .filter_map(|timeline| Some((timeline.link.id, timeline.retained_from?)));
        for (id, lsn) in
            list_points(&snapshot).difference(&old_points).copied().chain(window_starts)
        {
            let was_retained = old_snapshot.timelines.get_timeline(id).is_some_and(|timeline| {
                (timeline.retained_from)
                    .is_some_and(|min_lsn| lsn >= min_lsn || lsn == timeline.link.fork_lsn)
            });
            assert!(
                was_retained || id.0 > old_snapshot.lsn.0,
                "tenant_id={tenant_id}: lsn={lsn} of timeline_id={id} is retained again"
            );
        }
    }

    fn check_timeline_tree(&self, timelines: &[&Timeline]) {
        let tenant_id = self.id;
        assert!(
            timelines.is_sorted_by(|left, right| left.link.id < right.link.id),
            "tenant_id={tenant_id} has a timeline that is both packed and unpacked"
        );
        let mut child_counts = BTreeMap::<_, u32>::new();
        let parent_ids = timelines.iter().filter_map(|timeline| timeline.link.parent_id);
        for parent_id in parent_ids.chain(self.retention.list_exported_timelines()) {
            assert!(
                self.timelines.get_unpacked().contains_key(&parent_id),
                "tenant_id={tenant_id}: parent_id={parent_id} is packed or removed"
            );
            *child_counts.entry(parent_id).or_default() += 1;
        }
        let mut written_bytes = 0;
        for timeline in timelines {
            let link = timeline.link;
            let expected_count = child_counts.remove(&link.id).unwrap_or(0);
            assert_eq!(
                timeline.child_count, expected_count,
                "tenant_id={tenant_id}: child_count of {link:?}"
            );
            let lsns = [
                link.fork_lsn,
                timeline.get_retained_from(),
                timeline.get_head_lsn(),
                self.last_lsn,
            ];
            assert!(
                lsns.is_sorted() && link.fork_lsn < Lsn(link.id.0),
                "tenant_id={tenant_id}: {link:?} has [fork_lsn, retained_from, head_lsn, last_lsn]={lsns:?}"
            );
            written_bytes += timeline.commits.as_ref().map_or(0, |commits| commits.written_bytes);
        }
        assert!(
            written_bytes <= self.storage.get_existing_bytes(),
            "tenant_id={tenant_id}: written_bytes={written_bytes} exceeds existing_bytes"
        );
    }

    fn check_branch_indexes(&self, timelines: &[&Timeline]) {
        let (mut live_branches, mut ttl_ends, mut logical_bytes) =
            (BTreeSet::new(), BTreeSet::new(), 0);
        let (mut restorable_entries, mut retention_ends) = (BTreeSet::new(), BTreeSet::new());
        let mut replaced_timelines = BTreeSet::new();
        for timeline in timelines {
            let (Some(branch), timeline_id) = (&timeline.branch, timeline.link.id) else {
                continue;
            };
            if let BranchState::Restorable { was_replaced, deleted_at, until } = branch.state {
                restorable_entries.insert(RestorableEntry {
                    name: branch.name.to_string(),
                    timeline_id,
                    deleted_at,
                });
                retention_ends.insert((until, timeline_id));
                replaced_timelines.extend(was_replaced.then_some((branch.id, timeline_id)));
            } else {
                assert_eq!(self.names.locate_branch(branch.id), timeline_id, "{:?}", branch.name);
                live_branches.insert((&branch.name, &timeline.link.id));
                ttl_ends.extend(
                    branch
                        .state
                        .get_purge_time()
                        .map(|time| (time, Deadline::PurgeBranch(timeline_id))),
                );
                logical_bytes += self.get_logical_bytes(timeline.get_head_attributes());
            }
        }
        let ttl_deadlines = self
            .deadlines
            .iter()
            .filter(|(_, deadline)| matches!(deadline, Deadline::PurgeBranch(_)));
        for (field, is_consistent) in [
            ("usage.branch_count", self.usage.branch_count == live_branches.len() as u64),
            ("usage.logical_bytes", self.usage.logical_bytes == logical_bytes),
            (
                "storage_meter.throwaway_bytes",
                self.extensions
                    .storage_meter
                    .is_none_or(|it| it.throwaway_bytes == self.count_throwaway_bytes()),
            ),
            ("live_branches", self.names.get_live().iter().eq(live_branches)),
            // No TTL runs during a restore from a backup.
            ("deadlines", self.settings.is_restoring || ttl_deadlines.eq(&ttl_ends)),
            ("replaced_timelines", self.names.get_replaced().iter().eq(&replaced_timelines)),
            (
                "restorable_index.names",
                self.names.get_restorable().list_entries("", TimelineId(0)).eq(restorable_entries),
            ),
            (
                "restorable_index.expiries",
                self.names.get_restorable().get_next_expiry() == retention_ends.pop_first(),
            ),
        ] {
            assert!(is_consistent, "tenant_id={}: {field} disagrees with the timelines", self.id);
        }
    }
}
