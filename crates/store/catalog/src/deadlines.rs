//! Changes that happen when the catalog's time passes a deadline.

use pagefork_types::Timestamp;

use crate::{
    Tenant,
    tenant::{ApplyContext, Deadline, Lifecycle},
};

impl Tenant {
    pub(crate) fn get_next_deadline(&self) -> Option<Timestamp> {
        self.find_next_deadline().map(|(time, _)| time)
    }

    fn find_next_deadline(&self) -> Option<(Timestamp, Deadline)> {
        let expiry = self.names.get_restorable().get_next_expiry();
        let expiry = expiry.map(|(time, timeline_id)| (time, Deadline::PurgeBranch(timeline_id)));
        expiry.into_iter().chain(self.deadlines.get_min().copied()).min()
    }

    pub(crate) fn apply_next_deadline(&mut self, context: &mut ApplyContext) {
        let (time, deadline) = self.find_next_deadline().expect("the tenant has a deadline");
        self.deadlines.remove(&(time, deadline));
        if let Deadline::ProbeLog
        | Deadline::AdvanceRetention
        | Deadline::ReleaseLease(_)
        | Deadline::ReleasePin(_) = deadline
        {
            self.detect_outage(time, context.now);
        }
        match deadline {
            Deadline::ProbeLog => {}
            Deadline::RemoveEndedTokens => self.remove_ended_tokens(context),
            Deadline::ExpireReleasedBytes => self.expire_released_bytes(context),
            Deadline::EvictNameReleases => self.expire_archived_releases(context.now),
            Deadline::PurgeBranch(timeline_id) => self.expire_branch(timeline_id, context),
            Deadline::RemoveTimeline(timeline_id) => {
                self.remove_unread_timelines(timeline_id, context);
            }
            Deadline::PurgeReplacedTimelines(timeline_id) => {
                let timeline = self.find_timeline(timeline_id);
                if let Some(branch) =
                    timeline.as_ref().and_then(|timeline| timeline.branch.as_ref())
                    && !branch.state.is_live()
                {
                    self.purge_replaced_timelines(branch.name.clone(), branch.id, context);
                }
            }
            Deadline::PurgeTenant => self.lifecycle = Lifecycle::Purged,
            Deadline::AbortStage(stage_id) => self.abort_stage(stage_id, context),
            Deadline::ReleaseLease(lease_id) => self.expire_lease(lease_id, context.now),
            Deadline::ReleasePin(pin_id) => self.expire_pin(pin_id, context.now),
            Deadline::AdvanceRetention => self.advance_retention(context.now),
            Deadline::ForgetIdempotencyKey(key) => drop(self.idempotent_outcomes.remove(&key)),
        }
    }
}
