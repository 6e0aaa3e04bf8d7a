//! Checks a tenant's complete history: one chain of commits per timeline, exact forks and positions,
//! linearizable lookups, and a reason for every error.
//!
//! A commit with an unknown outcome counts as applied once a snapshot of the head has shown it. Until
//! then it may or may not follow the last known commit of its timeline. A commit that was built on it
//! shows that it was applied, but not at which LSN.

use std::{collections::BTreeMap, time::Duration};

use pagefork_protocol::{lookup::LOCK_LEASE_DURATION, quota::Rate, tenant::Position};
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
    /// The tags of the attempts with an unknown outcome, by timeline.
    unknown_attempts: BTreeMap<TimelineId, Vec<Tag>>,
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
            unknown_attempts.entry(attempt.timeline_id).or_default().push(tag);
        }
        Self { model, commits, unknown_attempts }
    }

    /// A lost or repeated commit, or two commits on one base, break a chain.
    fn check_commit_chains(&self) {
        for (&(timeline_id, lsn), commit) in &self.commits {
            assert!(
                self.follows_state(commit.tag, self.find_state(timeline_id, Lsn(lsn.0 - 1))),
                "tenant_id={}: {commit:?} at lsn={lsn} of timeline_id={timeline_id} does not \
                 follow its base",
                self.model.id
            );
        }
    }

    /// Returns the attempts from `tag` back to the one that was built on `state`, if all but the first have an
    /// unknown outcome.
    fn list_path_to_state(
        &self,
        tag: Tag,
        (state_lsn, commit): (Lsn, Option<KnownCommit>),
    ) -> Option<Vec<Tag>> {
        let (mut tags, mut attempt) = (vec![tag], &self.model.attempts[&tag]);
        while let &CommitAttempt { base_tag, is_speculative: true, .. } = attempt {
            if commit.is_some_and(|commit| commit.tag == base_tag) {
                return Some(tags);
            }
            // A queued commit is applied even if its writer has stopped waiting for the outcome.
            let base = &self.model.attempts[&base_tag];
            if base.result.is_some() {
                return None;
            }
            tags.push(base_tag);
            attempt = base;
        }
        (attempt.base_lsn == state_lsn).then_some(tags)
    }

    fn follows_state(&self, tag: Tag, state: (Lsn, Option<KnownCommit>)) -> bool {
        self.list_path_to_state(tag, state).is_some()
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

    /// Returns the attempts that may lie between the state at `lsn` and the next known commit.
    fn list_unknown_successors(&self, timeline_id: TimelineId, lsn: Lsn) -> Vec<Tag> {
        let state = self.find_state(timeline_id, lsn);
        match self.find_next_commit(timeline_id, lsn) {
            Some(next) => {
                self.list_path_to_state(next.tag, state).into_iter().flatten().skip(1).collect()
            }
            None => (self.unknown_attempts.get(&timeline_id).into_iter().flatten().copied())
                .filter(|&tag| self.follows_state(tag, state))
                .collect(),
        }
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
        (known_tag.into_iter().chain(self.list_unknown_successors(timeline_id, lsn)))
            .map(|tag| self.model.attempts[&tag].interval.start)
            .min()
            .unwrap_or(END_OF_TIME)
    }

    /// Returns whether the position of a live branch must be readable at `time`.
    fn is_retained(&self, timeline_id: TimelineId, lsn: Lsn, time: Timestamp) -> bool {
        let fork_lsn = self.model.timelines[&timeline_id].link.fork_lsn;
        let superseded_at = self.get_superseded_time(timeline_id, lsn);
        lsn == fork_lsn || lsn > fork_lsn && time < superseded_at + self.model.retention
    }

    /// Pairs each binding of the timeline with each earlier binding of its name to another timeline.
    fn list_name_reuses(
        &self,
        timeline_id: TimelineId,
    ) -> impl Iterator<Item = (&Binding, &Binding)> {
        let bindings = &self.model.bindings;
        (bindings.iter().enumerate())
            .filter(move |(_, binding)| binding.timeline_id == timeline_id)
            .flat_map(|(index, binding)| {
                bindings[..index].iter().map(move |earlier| (binding, earlier))
            })
            .filter(move |(binding, earlier)| {
                earlier.name == binding.name && earlier.timeline_id != timeline_id
            })
    }

    /// Returns whether the timeline may have had no commit from `lsn` until it got a name before `time`, and
    /// either another timeline had that name, or the catalog may no longer know the names at `lsn`.
    fn may_be_ambiguous(&self, timeline_id: TimelineId, lsn: Lsn, time: Timestamp) -> bool {
        let (state_lsn, commit) = self.find_state(timeline_id, lsn);
        let next_commit = self.find_next_commit(timeline_id, lsn);
        let created_at = self.model.timelines[&timeline_id].creation.end;
        let reusing_bindings = self.list_name_reuses(timeline_id).map(|(binding, _)| binding);
        let mut bindings = (self.list_timeline_bindings(timeline_id))
            .filter(|binding| self.may_release_be_evicted(&binding.name, lsn, binding.creation.end))
            .chain(reusing_bindings);
        lsn != state_lsn
            && bindings.any(|&Binding { creation, .. }| {
                let is_undelete = created_at < creation.end;
                (lsn.0 < timeline_id.0 || is_undelete)
                    && creation.start <= time
                    && commit.is_none_or(|commit| commit.interval.start <= creation.end)
                    && next_commit.is_none_or(|next| creation.start <= next.interval.end)
            })
    }

    /// Returns whether the timeline was deleted by `time`, and was undeleted, before its next commit, into a
    /// name that another timeline lost after `time`.
    fn may_precede_ambiguous_undelete(&self, timeline_id: TimelineId, time: Timestamp) -> bool {
        let removals = self.list_timeline_bindings(timeline_id).map(Binding::get_end);
        let Some(removal) = removals.filter(|removal| removal.start <= time).last() else {
            return false;
        };
        self.list_name_reuses(timeline_id).any(|(binding, earlier)| {
            let mut commits = self.commits.range((timeline_id, Lsn::ZERO)..(timeline_id, Lsn::MAX));
            time < earlier.get_end().end
                && !commits.any(|(_, KnownCommit { interval, .. })| {
                    removal.end < interval.start && interval.end < binding.creation.start
                })
        })
    }

    /// Returns whether a binding of `name` may have ended at or after `lsn`, and a retention period before `time`.
    fn may_release_be_evicted(&self, name: &str, lsn: Lsn, time: Timestamp) -> bool {
        let is_expired =
            |event_time: Timestamp| event_time < time && event_time + self.model.retention < time;
        self.model
            .bindings
            .iter()
            .any(|binding| binding.name == name && is_expired(binding.get_end().start))
            && (self.commits.iter()).all(|(&(_, commit_lsn), commit)| {
                commit_lsn > lsn || is_expired(commit.interval.start)
            })
    }

    /// Returns whether `time` may precede the timeline's creation, and either may precede its fork point too,
    /// or another timeline had its name.
    fn may_precede_history(&self, timeline_id: TimelineId, time: Timestamp) -> bool {
        let timeline = &self.model.timelines[&timeline_id];
        time < timeline.creation.end
            && (self.list_name_reuses(timeline_id).next().is_some()
                || !self.commits.iter().any(|(&(_, lsn), commit)| {
                    lsn >= timeline.link.fork_lsn
                        && commit.interval.end + TIMESTAMP_RESOLUTION < time
                }))
    }

    /// Returns whether `lsn` lies between the timeline's head and its fork, reset or undelete before
    /// `interval`, and another timeline certainly had its name at or after `lsn`.
    fn must_be_ambiguous(&self, timeline_id: TimelineId, lsn: Lsn, interval: Interval) -> bool {
        let created_at = self.model.timelines[&timeline_id].creation.end;
        (self.list_name_reuses(timeline_id))
            .filter(|(Binding { absent_lsns, creation, .. }, _)| {
                absent_lsns.contains(&lsn.0)
                    && (creation.end == created_at || creation.end < interval.start)
            })
            .any(|(binding, earlier)| {
                let earlier_id = earlier.timeline_id;
                let mut commits = self.commits.range((earlier_id, lsn)..(earlier_id, Lsn::MAX));
                binding.name_created_at < binding.creation.end
                    || lsn.0 <= earlier_id.0
                    || commits.any(|(_, commit)| commit.interval.end < earlier.get_end().start)
            })
    }

    /// Returns whether the cutoff must have passed the position before a lookup in `interval`.
    fn must_be_collected(&self, timeline_id: TimelineId, lsn: Lsn, interval: Interval) -> bool {
        let Some(next_commit) = self.find_next_commit(timeline_id, lsn) else { return false };
        let epoch_end = self.get_max_apply_time(next_commit.interval.end + EPOCH_DURATION);
        let cutoff_deadline = epoch_end + self.model.retention + RETENTION_GRACE_PERIOD;
        let compute_postponed_deadline = || {
            self.model.faults.compute_postponed_deadline(
                self.model.id,
                cutoff_deadline,
                RETENTION_GRACE_PERIOD,
            )
        };
        lsn != self.model.timelines[&timeline_id].link.fork_lsn
            && cutoff_deadline < interval.start
            && self.get_max_apply_time(compute_postponed_deadline()) < interval.start
    }

    fn get_max_apply_time(&self, deadline: Timestamp) -> Timestamp {
        self.model.faults.get_max_apply_time(self.model.id, deadline)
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

    /// A speculative commit relies on a lookup of unknown age, so only a timeline that was never renamed
    /// certainly has its name.
    fn may_have_lost_name(&self, attempt: &CommitAttempt) -> bool {
        let &CommitAttempt { timeline_id, lookup, interval, is_speculative, .. } = attempt;
        // A speculative attempt's cached lookup was still valid when its last acknowledged predecessor was sent.
        let start = if is_speculative {
            let attempts = &self.model.attempts;
            let creation_start = self.model.timelines[&timeline_id].creation.start;
            std::iter::successors(Some(attempt), |other| attempts.get(&other.base_tag))
                .find(|other| matches!(other.result, Some(Ok(_))))
                .map_or(creation_start, |other| other.interval.start.max(creation_start))
        } else {
            lookup.start
        };
        let mut undeletes = self.model.deletions.iter().filter_map(|deletion| deletion.restoration);
        undeletes.any(|undelete| undelete.overlaps(Interval { start, ..interval }))
            || !self.list_timeline_bindings(timeline_id).enumerate().any(|(index, binding)| {
                (binding.creation.end < lookup.start || is_speculative && index == 0)
                    && interval.end < binding.get_end().start
            })
    }

    /// Returns whether the speculative attempt's predecessor was not acknowledged, or another writer built on
    /// the same commit or may have held the branch lock.
    fn may_have_competitor(&self, tag: Tag, attempt: &CommitAttempt) -> bool {
        let (attempts, &CommitAttempt { timeline_id, base_tag, interval, .. }) =
            (&self.model.attempts, attempt);
        // A lock whose release is lost lasts for its lease.
        let may_hold_lock = |request: Interval| {
            let end = request.end.min(interval.end) + LOCK_LEASE_DURATION;
            Interval { end, ..request }.overlaps(interval)
        };
        let is_successor = |other: &CommitAttempt| {
            std::iter::successors(Some(other), |other| attempts.get(&other.base_tag))
                .any(|other| other.base_tag == tag)
        };
        attempts.get(&base_tag).is_some_and(|base| !matches!(base.result, Some(Ok(_))))
            || may_hold_lock(self.model.faults.get_outage_interval())
            || self.model.lock_requests.iter().any(|request| match request.head_tag {
                Some(head_tag) => head_tag == base_tag && request.interval.start < interval.end,
                None => may_hold_lock(request.interval),
            })
            || attempts.iter().any(|(&other_tag, other)| {
                let is_sibling = other.base_tag == base_tag && other.interval.start <= interval.end;
                // A refused record holds the lock until the catalog has refused it.
                let may_hold_deferred_lock = other.is_speculative
                    && !matches!(other.result, Some(Ok(_)))
                    && other.interval.overlaps(interval);
                other_tag != tag
                    && other.timeline_id == timeline_id
                    && (is_sibling || may_hold_deferred_lock && !is_successor(other))
            })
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
                ErrorCode::HeadMoved if attempt.is_speculative => {
                    // A speculative commit does not wait for the write quota, and runs again with the lock.
                    (self.model.limited_rates.contains(&Rate::WriteBytes)
                        && error.message.contains("write quota"))
                        || self.may_have_lost_name(attempt)
                        || self.may_have_competitor(tag, attempt)
                }
                ErrorCode::HeadMoved => {
                    self.get_superseded_time(timeline_id, base_lsn) < interval.end
                        && self
                            .find_next_commit(timeline_id, base_lsn)
                            .is_none_or(|next| next.tag != tag)
                }
                ErrorCode::TimelineReplaced => self.may_have_lost_name(attempt),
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
                            || self.may_be_ambiguous(id, lsn, interval.end)
                    })
            }
            (ErrorCode::PositionNotRetained, Position::Timestamp(time)) => {
                candidate_ids.any(|id| {
                    self.may_precede_history(id, time)
                        || time + self.model.retention < interval.end
                        || self.may_precede_ambiguous_undelete(id, time)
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
        let possible_tags = self.list_possible_tags(link.id, lsn);
        require(tag.is_none_or(|tag| possible_tags.contains(&tag)), || {
            format!("expected one of tags {possible_tags:?}")
        })?;

        let (state_lsn, commit) = self.find_state(link.id, lsn);
        let (must_precede, must_follow) = match position {
            Position::Lsn(expected_lsn) => {
                require(lsn == expected_lsn, || "another LSN was requested".to_owned())?;
                require(!self.must_be_ambiguous(link.id, lsn, interval), || {
                    "the name had another timeline at the position".to_owned()
                })?;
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
        let &FailedRead { timeline_id, lsn, interval, .. } = read;
        let binding = self.list_timeline_bindings(timeline_id).last().expect("it was opened");
        let may_be_purged = binding.purge.unwrap_or(binding.get_end()).start < interval.end
            || self.model.is_deleted()
                && self.model.deletions.last().is_some_and(|last| last.purge.start < interval.end);
        let has_lease = !self.may_disconnection_end_lease(read);
        may_be_purged
            || self.model.is_rate_refusal(&read.error, Rate::ReadPages)
            || self.model.faults.is_caused_by_faults(&read.error, interval)
            || read.error.code == ErrorCode::PositionNotRetained
                && !has_lease
                && !self.is_retained(timeline_id, lsn, interval.end)
    }

    /// Returns whether the client may have been unable to take the lease within the grace period, or
    /// to renew it, while the log was up. The log cannot distinguish it from a dead client.
    fn may_disconnection_end_lease(&self, read: &FailedRead) -> bool {
        let has_gap = |interval, min_duration| {
            let route = (self.model.id, read.host_id);
            self.model.faults.may_host_be_disconnected(route, interval, min_duration)
        };
        let start = read.opened_at + MAX_LEASE_DELAY;
        let end = read.opened_at + RETENTION_GRACE_PERIOD;
        // The grace period can pass while the lookup's response waits for a paused client.
        let was_response_late = has_gap(read.lookup, RETENTION_GRACE_PERIOD)
            && !self.is_retained(read.timeline_id, read.lsn, start - RETENTION_GRACE_PERIOD);
        was_response_late
            || has_gap(Interval { start, end }, end.get_duration_since(start))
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
