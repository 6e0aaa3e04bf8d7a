//! Pins, which hold one position of a whole tenant for a backup.
//!
//! A pin is an O(1) copy of the timeline tree. It changes no branch's behavior: it only adds its
//! positions and their ancestry to what storage nodes are told to retain.

use pagefork_protocol::{
    backup::{
        BranchDescription, BranchIdentity, MAX_TIMELINES_PER_LISTING, PIN_DURATION, PinAction,
        PinDescription, PinId, PinnedTimeline, PinnedTimelines, TenantDescription,
        TenantDescriptionExtensions, TenantStatus, TenantVersion, TimelineDescription,
        TimelineDescriptionExtensions,
    },
    record::RecordOutcome,
    retention::RetentionUpdate,
};
use pagefork_types::{BranchId, Result, TimelineId, Timestamp, TokenId, ensure, error};

use crate::{
    Tenant,
    branches::timeline::{BranchState, Timeline},
    retention::state::Pin,
    tenant::{ApplyContext, Deadline, Lifecycle},
};

const MAX_PIN_COUNT: usize = 16;
const MAX_PIN_HISTORY_TERMS: usize = 512;
const MAX_V3_PIN_HISTORY_TERMS: usize = 32;

impl Pin {
    /// Returns the live timelines and their ancestors, sorted by ID.
    fn list_needed_timelines(&self) -> Vec<&Timeline> {
        let mut needed_parent_ids = std::collections::BTreeSet::new();
        let mut timelines = Vec::new();
        for (timeline_id, timeline) in self.timelines.iter().rev() {
            if needed_parent_ids.remove(timeline_id) || timeline.has_live_branch() {
                needed_parent_ids.extend(timeline.link.parent_id);
                timelines.push(&**timeline);
            }
        }
        timelines.reverse();
        timelines
    }
}

impl Timeline {
    fn has_live_branch(&self) -> bool {
        self.branch.as_ref().is_some_and(|branch| branch.state.is_live())
    }

    fn create_description(&self, tenant: &Tenant, pin: &Pin) -> PinnedTimeline {
        let branch = self.branch.as_ref().filter(|branch| branch.state.is_live());
        let description = TimelineDescription {
            extensions: TimelineDescriptionExtensions {
                protection_epoch: self.extensions.epoch,
                postgres_version: self.extensions.postgres_version,
                successor_id: None,
                instance_settings: (branch.map(|it| tenant.get_own_instance_settings(it.id)))
                    .unwrap_or_default(),
                has_lost_fork_point: branch.is_some()
                    && pin.recovered_timelines.contains(&self.link.id),
                identity: branch.map(|branch| BranchIdentity {
                    id: branch.id,
                    creator_id: branch.creator.get_value().map(TokenId),
                    run_id: tenant.run_forks.get(&branch.id).copied(),
                }),
            },
            link: self.link,
            fork_attributes: self.fork_attributes,
            head_lsn: self.get_head_lsn(),
            head_attributes: self.get_head_attributes(),
            branch: branch.map(|branch| BranchDescription {
                name: branch.name.to_string(),
                parent_name: branch.parent_name.as_deref().map(str::to_owned),
                created_at: branch.created_at,
                is_protected: branch.is_protected(),
                ttl_seconds: match branch.state {
                    BranchState::Expiring { ttl_seconds, .. } => Some(ttl_seconds),
                    _ => None,
                },
            }),
        };
        PinnedTimeline {
            description,
            branch_id: self.get_branch_id(),
            parent_branch_id: branch.and_then(|branch| branch.parent_id.get_value()).map(BranchId),
        }
    }
}

impl Tenant {
    pub(crate) fn change_pin(
        &mut self,
        pin_id: PinId,
        action: PinAction,
        context: &ApplyContext,
    ) -> Result<RecordOutcome> {
        let is_repeated = self.retention.pins.contains_key(&pin_id)
            && context.rules_version.keeps_repeated_pins();
        let is_creation = matches!(action, PinAction::Create | PinAction::CreateInTerm { .. });
        let mut pin = if is_creation && !is_repeated {
            ensure!(
                self.retention.pins.len() < MAX_PIN_COUNT,
                QuotaExceeded,
                "{MAX_PIN_COUNT} backups of the tenant are running, or ended within {PIN_DURATION:?}"
            );
            if let PinAction::CreateInTerm { term_nonce } = action {
                let max_term_count = match context.rules_version.extends_pin_history() {
                    true => MAX_PIN_HISTORY_TERMS,
                    false => MAX_V3_PIN_HISTORY_TERMS,
                };
                self.retention.pin_history.add_pin(term_nonce, self.last_lsn, max_term_count);
            }
            let mut pin = self.create_pin();
            if !context.rules_version.records_protection_epochs() {
                pin.recovered_timelines.clear();
            }
            pin
        } else {
            self.find_pin(pin_id)?.clone()
        };
        self.release_pin(pin_id);
        if action != PinAction::Release {
            pin.expires_at = context.now + PIN_DURATION;
            self.schedule_expiry(pin.expires_at, Deadline::ReleasePin(pin_id), context.now);
            self.retention.pins.insert(pin_id, pin);
            self.retention.increment_version();
        }
        Ok(RecordOutcome::Done)
    }

    pub(crate) fn expire_pin(&mut self, pin_id: PinId, now: Timestamp) {
        let Some(time) = self.get_postponed_time(now) else { return self.release_pin(pin_id) };
        let Some(pin) = self.retention.pins.get_mut(&pin_id) else { return };
        pin.expires_at = time;
        self.schedule_expiry(time, Deadline::ReleasePin(pin_id), now);
    }

    fn release_pin(&mut self, pin_id: PinId) {
        if let Some(pin) = self.retention.pins.remove(&pin_id) {
            self.retention.increment_version();
            self.deadlines.remove(&(pin.expires_at, Deadline::ReleasePin(pin_id)));
        }
    }

    fn create_pin(&self) -> Pin {
        let segments = self.segments.by_index.iter();
        Pin {
            expires_at: Timestamp::default(),
            lsn: self.last_lsn,
            settings: self.settings.clone(),
            segments: segments.map(|(&index, segment)| (index, segment.last_write_lsn)).collect(),
            timelines: self.timelines.get_unpacked().clone(),
            recovered_timelines: self.recovered_timelines.clone(),
        }
    }

    fn find_pin(&self, pin_id: PinId) -> Result<&Pin> {
        self.retention.pins.get(&pin_id).ok_or_else(|| {
            error!(PositionNotRetained, "the backup's pin was not renewed within {PIN_DURATION:?}")
        })
    }

    /// Takes time proportional to the number of timelines.
    pub fn describe_pin(&self, pin_id: PinId) -> Result<PinDescription> {
        Ok(self.create_description(self.find_pin(pin_id)?))
    }

    pub fn list_pinned_timelines(
        &self,
        pin_id: PinId,
        start_id: TimelineId,
    ) -> Result<PinnedTimelines> {
        let pin = self.find_pin(pin_id)?;
        let mut remaining_timelines = pin.timelines.range(start_id..).map(|(_, timeline)| timeline);
        let timelines = (remaining_timelines.by_ref().take(MAX_TIMELINES_PER_LISTING))
            .filter(|timeline| timeline.has_live_branch() || timeline.child_count > 0)
            .map(|timeline| timeline.create_description(self, pin))
            .collect();
        let next_id = remaining_timelines.next().map(|timeline| timeline.link.id);
        Ok(PinnedTimelines { lsn: pin.lsn, timelines, next_id })
    }

    /// Takes time proportional to the number of timelines.
    pub fn compute_backup_status(&self) -> TenantStatus {
        if self.lifecycle != Lifecycle::Live {
            TenantStatus::Absent
        } else if self.settings.is_restoring {
            TenantStatus::Restoring(self.get_restore_source())
        } else {
            TenantStatus::Live(self.create_description(&self.create_pin()).version)
        }
    }

    fn create_description(&self, pin: &Pin) -> PinDescription {
        let tenant = TenantDescription {
            extensions: TenantDescriptionExtensions {
                revocations: Some(self.describe_revocations()),
                password_upgrade_time: Some(self.get_password_upgrade_time()),
                instance_settings: self.extensions.instance_settings,
                token_list_checksum: self.compute_token_list_checksum(),
            },
            engine: self.engine,
            layout: self.layout,
            settings: pin.settings.clone(),
            segments: pin.segments.clone(),
            timelines: Vec::new(),
            branch_parents: None,
            pin_history: self.retention.pin_history.clone(),
        };
        // What a live timeline reads of its ancestors never changes.
        let live_timelines = (pin.timelines.values().filter(|timeline| timeline.has_live_branch()))
            .map(|timeline| timeline.create_description(self, pin));
        let version = TenantVersion {
            restore_source: self.last_restore.map(|(source, _)| source),
            fingerprint: tenant.compute_fingerprint(live_timelines),
            is_undeleted: self.directory_version > 0 && !self.has_only_move_versions,
        };
        PinDescription { lsn: pin.lsn, version, tenant }
    }

    /// Adds the pinned positions and timelines that the tenant would otherwise no longer retain.
    pub(crate) fn add_pinned_positions(&self, update: &mut RetentionUpdate) {
        for pinned in self.retention.pins.values().flat_map(Pin::list_needed_timelines) {
            let (link, head_lsn) = (pinned.link, pinned.get_head_lsn());
            let current = self.find_timeline(link.id).map(|timeline| timeline.describe_retention());
            update.pinned_links.extend(current.is_none().then_some(link));
            if !pinned.has_live_branch() {
                continue;
            }
            let retained_from = current.and_then(|timeline| timeline.retained_from);
            if retained_from.is_none_or(|min_lsn| head_lsn < min_lsn) {
                update.leases.push((link.id, head_lsn));
            }
            if retained_from.is_none() {
                update.leases.extend(link.parent_id.map(|parent_id| (parent_id, link.fork_lsn)));
            }
        }
        update.pinned_links.sort_by_key(|link| link.id);
        update.pinned_links.dedup();
    }
}
