//! Checks a tenant's complete history: one chain of commits per timeline, exact forks and positions,
//! linearizable lookups, and a reason for every error.
//!
//! A commit with an unknown outcome counts as applied once a snapshot of the head has shown it. Until
//! then it may or may not follow the last known commit of its timeline.

use std::{collections::BTreeMap, time::Duration};

use pagefork_protocol::{quota::Rate, tenant::Position};
use pagefork_types::{ErrorCode, Lsn, TimelineId, Timestamp};

use super::{
    Binding, Certainty, CommitAttempt, END_OF_TIME, FailedRead, Interval, Lookup, ResolvedPosition,
    Tag, TenantModel,
};

/// A timestamp resolves to a position at most this long before it.
const TIMESTAMP_RESOLUTION: Duration = Duration::from_secs(1);
/// The granularity of the cutoff for a short retention period.
const EPOCH_DURATION: Duration = Duration::from_secs(1);
const RETENTION_GRACE_PERIOD: Duration = Duration::from_secs(10);
/// A client requests a snapshot's lease this long after opening it, at the latest.
const MAX_LEASE_DELAY: Duration = Duration::from_millis(2500);
/// The client repeats each renewal of a lease for this long, so a shorter outage fails none.
const LEASE_RETRY_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
struct KnownCommit {
    tag: Tag,
    /// From the request until a client first knew that it was applied.
    interval: Interval,
}

struct History<'a> {
    model: &'a TenantModel,
    commits: BTreeMap<(TimelineId, Lsn), KnownCommit>,
    /// The tags of the attempts with an unknown outcome, by timeline and base LSN.
    unknown_attempts: BTreeMap<(TimelineId, Lsn), Vec<Tag>>,
}

/// Panics with a description of the first violation.
pub fn check_history(model: &TenantModel) {
    let history = History::new(model);
    let tenant_id = model.id;
    history.check_commit_chains();
    for (tag, attempt) in &model.attempts {
        let CommitAttempt { timeline_id, base_lsn, interval, result, .. } = attempt;
        assert!(
            history.is_commit_result_valid(*tag, attempt),
            "tenant_id={tenant_id}: the commit of tag={tag} on timeline_id={timeline_id} at \
             base_lsn={base_lsn} in {interval:?} must not return {result:?}"
        );
    }
    for lookup in &model.lookups {
        if let Err(reason) = history.check_lookup(lookup) {
            panic!("tenant_id={tenant_id}: {reason}: {lookup:?}");
        }
    }
    for read in &model.failed_reads {
        assert!(history.may_read_fail(read), "tenant_id={tenant_id}: must succeed: {read:?}");
    }
    for &interval in &model.purge_races {
        // The tenant existed when the commit was applied, and was purged before the response.
        assert!(
            model.deletions.last().is_some_and(|last| last.restoration.is_none()
                && interval.start < last.deletion.end
                && last.purge.start < interval.end),
            "tenant_id={tenant_id}: the commit in {interval:?} has an unknown outcome without a \
             concurrent purge: {:?}",
            model.deletions
        );
    }
    for &(interval, was_found) in &model.accesses {
        let impossible_state = Certainty::from(was_found);
        assert!(
            history.is_tenant_deleted(interval) != impossible_state,
            "tenant_id={tenant_id}: was_found={was_found} in {interval:?} contradicts {:?}",
            model.deletions
        );
    }
}

fn require(condition: bool, reason: impl FnOnce() -> String) -> Result<(), String> {
    if condition { Ok(()) } else { Err(reason()) }
}

impl<'a> History<'a> {
    fn new(model: &'a TenantModel) -> Self {
        let acknowledgements = model.attempts.iter().filter_map(|(&tag, attempt)| {
            Some((tag, *attempt.result.as_ref()?.as_ref().ok()?, attempt.interval.end))
        });
        let observations = model.lookups.iter().filter_map(|lookup| {
            let ResolvedPosition { link, lsn, tag } = lookup.result.as_ref().ok()?;
            let is_commit = lookup.position == Position::Head && *lsn != link.fork_lsn;
            Some((tag.filter(|&tag| is_commit && tag != 0)?, *lsn, lookup.interval.end))
        });
        let mut commits = BTreeMap::new();
        for (tag, lsn, known_at) in acknowledgements.chain(observations) {
            let attempt = &model.attempts[&tag];
            assert!(
                attempt.result.as_ref().is_none_or(|result| *result == Ok(lsn)),
                "tenant_id={}: tag={tag} is at lsn={lsn}, but its commit returned {:?}",
                model.id,
                attempt.result
            );
            let interval = Interval { start: attempt.interval.start, end: known_at };
            let commit =
                commits.entry((attempt.timeline_id, lsn)).or_insert(KnownCommit { tag, interval });
            assert_eq!(commit.tag, tag, "tenant_id={}: two commits have lsn={lsn}", model.id);
            commit.interval.end = commit.interval.end.min(known_at);
        }
        let mut unknown_attempts = BTreeMap::<_, Vec<_>>::new();
        for (&tag, attempt) in model.attempts.iter().filter(|entry| entry.1.result.is_none()) {
            unknown_attempts.entry((attempt.timeline_id, attempt.base_lsn)).or_default().push(tag);
        }
        Self { model, commits, unknown_attempts }
    }

    /// A lost or repeated commit, or two commits on one base, break a chain.
    fn check_commit_chains(&self) {
        for (&(timeline_id, lsn), commit) in &self.commits {
            let base_lsn = self.model.attempts[&commit.tag].base_lsn;
            let (previous_lsn, _) = self.find_state(timeline_id, Lsn(lsn.0 - 1));
            assert_eq!(
                base_lsn, previous_lsn,
                "tenant_id={}: {commit:?} at lsn={lsn} of timeline_id={timeline_id} does not \
                 follow its base",
                self.model.id
            );
        }
    }

    /// Returns the last known commit up to `lsn`, or else the fork point.
    fn find_state(&self, timeline_id: TimelineId, lsn: Lsn) -> (Lsn, Option<KnownCommit>) {
        match self.commits.range((timeline_id, Lsn::ZERO)..=(timeline_id, lsn)).next_back() {
            Some((&(_, commit_lsn), &commit)) => (commit_lsn, Some(commit)),
            None => (self.model.timelines[&timeline_id].link.fork_lsn, None),
        }
    }

    fn find_next_commit(&self, timeline_id: TimelineId, lsn: Lsn) -> Option<KnownCommit> {
        let mut commits =
            self.commits.range((timeline_id, Lsn(lsn.0 + 1))..(timeline_id, Lsn::MAX));
        commits.next().map(|(_, &commit)| commit)
    }

    /// Returns the attempts that may follow the state at `lsn`, if no known commit does.
    fn list_unknown_successors(&self, timeline_id: TimelineId, lsn: Lsn) -> &[Tag] {
        let key = (timeline_id, self.find_state(timeline_id, lsn).0);
        let has_successor = self.find_next_commit(timeline_id, lsn).is_some();
        self.unknown_attempts.get(&key).filter(|_| !has_successor).map_or(&[], Vec::as_slice)
    }

    fn list_possible_tags(&self, mut timeline_id: TimelineId, mut lsn: Lsn) -> Vec<Tag> {
        let mut tags = Vec::new();
        loop {
            let (state_lsn, commit) = self.find_state(timeline_id, lsn);
            if lsn > state_lsn {
                tags.extend(self.list_unknown_successors(timeline_id, lsn));
            }
            match (commit, self.model.timelines[&timeline_id].link.parent_id) {
                (None, Some(parent_id)) => (timeline_id, lsn) = (parent_id, state_lsn),
                _ => return [tags, vec![commit.map_or(0, |commit| commit.tag)]].concat(),
            }
        }
    }

    /// Returns the earliest time at which a commit may have superseded the state at `lsn`.
    fn get_superseded_time(&self, timeline_id: TimelineId, lsn: Lsn) -> Timestamp {
        let known_tag = self.find_next_commit(timeline_id, lsn).map(|commit| commit.tag);
        (known_tag.iter().chain(self.list_unknown_successors(timeline_id, lsn)))
            .map(|tag| self.model.attempts[tag].interval.start)
            .min()
            .unwrap_or(END_OF_TIME)
    }

    /// Returns whether the position of a live branch must be readable at `time`.
    fn is_retained(&self, timeline_id: TimelineId, lsn: Lsn, time: Timestamp) -> bool {
        let fork_lsn = self.model.timelines[&timeline_id].link.fork_lsn;
        let superseded_at = self.get_superseded_time(timeline_id, lsn);
        lsn == fork_lsn || lsn > fork_lsn && time < superseded_at + self.model.retention
    }

    /// Returns whether the timeline had no live branch at `position`, for a lookup in `interval`.
    fn is_position_absent(
        &self,
        timeline_id: TimelineId,
        position: Position,
        interval: Interval,
    ) -> Certainty {
        let mut removal = Interval { start: Timestamp(0), end: Timestamp(0) };
        let certainties = self.list_timeline_bindings(timeline_id).map(|binding| {
            let (removal, creation) =
                (std::mem::replace(&mut removal, binding.get_end()), binding.creation);
            let certainty = match position {
                _ if interval.end < creation.start => Certainty::No,
                Position::Lsn(lsn) => binding.absent_lsns.contains(&lsn.0).into(),
                Position::Timestamp(time) if (removal.end..creation.start).contains(&time) => {
                    Certainty::Yes
                }
                Position::Timestamp(time) if (removal.start..creation.end).contains(&time) => {
                    Certainty::Maybe
                }
                Position::Timestamp(_) | Position::Head => Certainty::No,
            };
            let may_use_previous_binding = interval.start <= removal.end;
            if may_use_previous_binding { certainty.min(Certainty::Maybe) } else { certainty }
        });
        certainties.max().unwrap_or(Certainty::No)
    }

    /// Returns whether the cutoff must have passed the position before a lookup in `interval`.
    fn must_be_collected(&self, timeline_id: TimelineId, lsn: Lsn, interval: Interval) -> bool {
        let Some(next_commit) = self.find_next_commit(timeline_id, lsn) else { return false };
        let epoch_end = self.get_max_apply_time(next_commit.interval.end + EPOCH_DURATION);
        let cutoff_deadline = epoch_end + self.model.retention + RETENTION_GRACE_PERIOD;
        lsn != self.model.timelines[&timeline_id].link.fork_lsn
            && self.get_max_apply_time(cutoff_deadline) < interval.start
    }

    fn get_max_apply_time(&self, deadline: Timestamp) -> Timestamp {
        self.model.faults.get_max_apply_time(self.model.id.get_partition_id(), deadline)
    }

    fn may_be_bound(&self, binding: &Binding, interval: Interval) -> bool {
        let has_ended = match binding.removal {
            Some(removal) => removal.end < interval.start,
            None => self.get_max_apply_time(binding.get_end().end) < interval.start,
        };
        binding.creation.start < interval.end && !has_ended
    }

    fn list_timeline_bindings(&self, timeline_id: TimelineId) -> impl Iterator<Item = &Binding> {
        self.model.bindings.iter().filter(move |binding| binding.timeline_id == timeline_id)
    }

    fn is_commit_result_valid(&self, tag: Tag, attempt: &CommitAttempt) -> bool {
        let &CommitAttempt { timeline_id, base_lsn, lookup, interval, .. } = attempt;
        let mut bindings = self.list_timeline_bindings(timeline_id);
        match &attempt.result {
            None => true,
            Some(Ok(_)) => bindings.any(|binding| {
                self.may_be_bound(binding, lookup) && self.may_be_bound(binding, interval)
            }),
            Some(Err(error)) => match error.code {
                ErrorCode::HeadMoved => {
                    self.get_superseded_time(timeline_id, base_lsn) < interval.end
                        && self
                            .find_next_commit(timeline_id, base_lsn)
                            .is_none_or(|next| next.tag != tag)
                }
                ErrorCode::TimelineReplaced => !bindings.any(|binding| {
                    binding.creation.end < lookup.start && interval.end < binding.get_end().start
                }),
                ErrorCode::TenantNotFound => self.is_tenant_deleted(interval) != Certainty::No,
                _ => {
                    self.model.is_rate_refusal(error, Rate::WriteBytes)
                        || self.model.faults.is_caused_by_faults(error, interval)
                }
            },
        }
    }

    fn check_lookup(&self, lookup: &Lookup) -> Result<(), String> {
        let &Lookup { position, interval, .. } = lookup;
        let bindings = self.model.bindings.iter().filter(|binding| binding.name == lookup.name);
        let mut candidate_ids = (bindings.clone())
            .filter(|binding| self.may_be_bound(binding, interval))
            .map(|binding| binding.timeline_id);
        let error = match &lookup.result {
            Ok(resolved) => {
                require(candidate_ids.any(|id| id == resolved.link.id), || {
                    format!("the name had another timeline: {:?}", bindings.collect::<Vec<_>>())
                })?;
                return self.check_position(position, interval, resolved);
            }
            Err(error) => error,
        };
        let is_valid = match (&error.code, position) {
            (ErrorCode::BranchNotFound, _) => !bindings.clone().any(|binding| {
                binding.name_created_at < interval.start && interval.end < binding.get_end().start
            }),
            (ErrorCode::InvalidArgument, Position::Lsn(lsn)) => lsn == Lsn::MAX,
            (ErrorCode::PositionNotRetained, Position::Lsn(lsn)) => {
                lsn != Lsn::MAX
                    && candidate_ids.any(|id| {
                        !self.is_retained(id, lsn, interval.end)
                            || self.is_position_absent(id, position, interval) != Certainty::No
                    })
            }
            (ErrorCode::PositionNotRetained, Position::Timestamp(time)) => {
                candidate_ids.any(|id| {
                    time + self.model.retention < interval.end
                        || self.is_position_absent(id, position, interval) != Certainty::No
                })
            }
            (ErrorCode::TenantNotFound, _) => self.is_tenant_deleted(interval) != Certainty::No,
            _ => self.model.faults.is_caused_by_faults(error, interval),
        };
        require(is_valid, || "the error has no cause".to_owned())
    }

    fn check_position(
        &self,
        position: Position,
        interval: Interval,
        &ResolvedPosition { link, lsn, tag }: &ResolvedPosition,
    ) -> Result<(), String> {
        let expected_link = self.model.timelines[&link.id].link;
        require(link == expected_link, || format!("expected {expected_link:?}"))?;
        require(lsn >= link.fork_lsn, || "the position precedes the fork point".to_owned())?;
        require(self.is_position_absent(link.id, position, interval) != Certainty::Yes, || {
            "the timeline had no live branch at the position".to_owned()
        })?;
        let possible_tags = self.list_possible_tags(link.id, lsn);
        require(tag.is_none_or(|tag| possible_tags.contains(&tag)), || {
            format!("expected one of tags {possible_tags:?}")
        })?;

        let (state_lsn, commit) = self.find_state(link.id, lsn);
        let (must_precede, must_follow) = match position {
            Position::Lsn(expected_lsn) => {
                require(lsn == expected_lsn, || "another LSN was requested".to_owned())?;
                return require(!self.must_be_collected(link.id, lsn, interval), || {
                    "the retention cutoff has not advanced".to_owned()
                });
            }
            Position::Head => {
                let is_commit =
                    lsn == state_lsn || !self.list_unknown_successors(link.id, lsn).is_empty();
                require(is_commit, || format!("the head is no commit; the last is {commit:?}"))?;
                (interval.start, interval.end)
            }
            Position::Timestamp(time) => (time - TIMESTAMP_RESOLUTION, time),
        };
        let next_commit = self.find_next_commit(link.id, lsn);
        require(next_commit.is_none_or(|next| next.interval.end > must_precede), || {
            format!("the position omits the earlier {next_commit:?}")
        })?;
        require(commit.is_none_or(|commit| commit.interval.start <= must_follow), || {
            format!("the position contains the later {commit:?}")
        })
    }

    fn may_read_fail(&self, read: &FailedRead) -> bool {
        let &FailedRead { timeline_id, lsn, opened_at, interval, .. } = read;
        let binding = self.list_timeline_bindings(timeline_id).last().expect("it was opened");
        let may_be_purged = binding.purge.unwrap_or(binding.get_end()).start < interval.end
            || self.model.is_deleted()
                && self.model.deletions.last().is_some_and(|last| last.purge.start < interval.end);
        // A deleted tenant refuses the renewals of the snapshot's lease.
        let has_lease = self.is_retained(timeline_id, lsn, opened_at)
            && !self.may_outage_end_lease(read)
            && self.is_tenant_deleted(Interval { start: opened_at, ..interval }) == Certainty::No;
        may_be_purged
            || self.model.is_rate_refusal(&read.error, Rate::ReadPages)
            || self.model.faults.is_caused_by_faults(&read.error, interval)
            || read.error.code == ErrorCode::PositionNotRetained
                && !has_lease
                && !self.is_retained(timeline_id, lsn, interval.end)
    }

    /// Returns whether the client may have been unable to take the lease within the grace period, or
    /// to renew it.
    fn may_outage_end_lease(&self, read: &FailedRead) -> bool {
        let has_gap = |interval, min_duration| {
            let route = (self.model.id.get_partition_id(), read.host_id);
            self.model.faults.has_service_gap(route, interval, min_duration)
        };
        let start = read.opened_at + MAX_LEASE_DELAY;
        let end = read.opened_at + RETENTION_GRACE_PERIOD;
        has_gap(Interval { start, end }, end.get_duration_since(start))
            || has_gap(Interval { start, ..read.interval }, LEASE_RETRY_DURATION)
    }

    /// `Yes` and `No` hold for the whole interval.
    fn is_tenant_deleted(&self, interval: Interval) -> Certainty {
        let certainties = self.model.deletions.iter().map(|deletion| {
            let restoration =
                deletion.restoration.unwrap_or(Interval { start: END_OF_TIME, end: END_OF_TIME });
            if deletion.deletion.end < interval.start && interval.end < restoration.start {
                Certainty::Yes
            } else if interval.overlaps(Interval { start: deletion.deletion.start, ..restoration })
            {
                Certainty::Maybe
            } else {
                Certainty::No
            }
        });
        certainties.max().unwrap_or(Certainty::No)
    }
}
