//! What every parent and every job's fork must contain.
//!
//! A tenant has a chain of parents: level 0 is `main`, and each later level is forked from the one
//! before it, after that one's level writes. During the run, parents take concurrent commits. Their
//! order is not known in advance, so a parent's history is keyed by the positions that the backend
//! acknowledges.
//!
//! Invariant: after [`Parent::wait_for_commits`], the history holds every commit that can precede a
//! position that the caller received before the call.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;

use super::{
    backend::{Position, Value},
    data_set::{RowKey, TenantData, Version},
};
use crate::random::Random;

const ROWS_PER_LEVEL: usize = 4;
/// Greater than every other integer in a row, so that a version is recognizable in an answer.
pub const FIRST_JOB_VERSION: Version = 1 << 40;

pub struct Tenant {
    pub name: String,
    pub data: TenantData,
    /// Indexed by level.
    pub parents: Vec<Parent>,
    /// The levels that wrote each row, ascending.
    writer_levels: FxHashMap<RowKey, Vec<usize>>,
}

impl Tenant {
    pub fn new(name: String, data: TenantData, max_depth: usize, random: &mut Random) -> Self {
        let mut writer_levels = FxHashMap::<_, Vec<_>>::default();
        let mut create_parent = |level| {
            let level_rows = std::array::from_fn(|_| data.choose_row(random));
            for key in level_rows {
                writer_levels.entry(key).or_default().push(level);
            }
            Parent {
                name: if level == 0 { "main".into() } else { format!("level-{level}") },
                level,
                level_rows,
                history: Mutex::default(),
                first_pending_ticket: watch::Sender::new(0),
            }
        };
        let parents = (0..=max_depth).map(&mut create_parent).collect();
        Self { name, data, parents, writer_levels }
    }
}

pub fn get_level_version(level: usize) -> Version {
    level as Version + 1
}

pub struct Parent {
    pub name: String,
    pub level: usize,
    /// The rows that this level wrote before the next one was forked.
    pub level_rows: [RowKey; ROWS_PER_LEVEL],
    history: Mutex<ParentHistory>,
    /// Every commit with a lower ticket has ended.
    first_pending_ticket: watch::Sender<u64>,
}

#[derive(Default)]
struct ParentHistory {
    /// The acknowledged commits of each row, by ascending latest position.
    versions: FxHashMap<RowKey, Vec<(Position, Version)>>,
    /// The commits that ended in an error. Each may take effect at any time, or never.
    unacknowledged_versions: FxHashMap<RowKey, Vec<Version>>,
    last_commit: Option<(Position, RowKey)>,
    next_ticket: u64,
    pending_tickets: BTreeSet<u64>,
}

impl Parent {
    /// Returns the position of the newest acknowledged commit, and a row that it wrote.
    pub fn get_last_commit(&self) -> (Position, RowKey) {
        self.history.lock().last_commit.unwrap_or((0.into(), self.level_rows[0]))
    }

    /// Records the commit that `send_commit` performs. The caller must poll it to completion.
    pub async fn track_commit<E>(
        &self,
        key: RowKey,
        version: Version,
        send_commit: impl Future<Output = Result<Position, E>>,
    ) -> Result<Position, E> {
        let ticket = {
            let mut history = self.history.lock();
            let ticket = history.next_ticket;
            history.next_ticket += 1;
            history.pending_tickets.insert(ticket);
            ticket
        };
        let result = send_commit.await;
        let mut history = self.history.lock();
        match result {
            Ok(position) => {
                let versions = history.versions.entry(key).or_default();
                let index = versions.partition_point(|(other, _)| other.latest < position.latest);
                versions.insert(index, (position, version));
                if history.last_commit.is_none_or(|(last, _)| last.latest < position.latest) {
                    history.last_commit = Some((position, key));
                }
            }
            Err(_) => history.unacknowledged_versions.entry(key).or_default().push(version),
        }
        history.pending_tickets.remove(&ticket);
        let first_pending_ticket = history.pending_tickets.first().unwrap_or(&history.next_ticket);
        self.first_pending_ticket.send_replace(*first_pending_ticket);
        result
    }

    /// Waits until every commit that has been sent so far has ended.
    pub async fn wait_for_commits(&self) {
        let next_ticket = self.history.lock().next_ticket;
        let mut receiver = self.first_pending_ticket.subscribe();
        receiver.wait_for(|&ticket| ticket >= next_ticket).await.expect("self holds the sender");
    }
}

/// A parent as of one position, plus the writes of one job.
pub struct BranchModel<'a> {
    pub tenant: &'a Tenant,
    pub parent: &'a Parent,
    pub position: Position,
    /// Oldest first. `None` is a deletion.
    pub own_writes: Vec<(RowKey, Option<Version>)>,
    /// The first answer for each row that has several possible versions. Later answers must repeat it.
    observed_versions: Mutex<FxHashMap<RowKey, Version>>,
}

impl<'a> BranchModel<'a> {
    pub async fn open(tenant: &'a Tenant, parent: &'a Parent, position: Position) -> Self {
        parent.wait_for_commits().await;
        Self {
            tenant,
            parent,
            position,
            own_writes: Vec::new(),
            observed_versions: Mutex::default(),
        }
    }

    /// Returns the version of the row, or `None` if it must not exist. `observed_rows` decides only
    /// whether an unacknowledged parent commit took effect, and the order of concurrent requests.
    pub fn get_version(&self, key: RowKey, observed_rows: &[Vec<Value>]) -> Option<Version> {
        if let Some((_, version)) = self.own_writes.iter().rfind(|(own_key, _)| *own_key == key) {
            return *version;
        }
        if key.id >= self.tenant.data.get_row_count(key.table_index) {
            return None;
        }
        let is_observed = |version: &Version| {
            observed_rows.iter().any(|row| row.contains(&Value::Integer(*version)))
        };
        let history = self.parent.history.lock();
        let unacknowledged_versions = history.unacknowledged_versions.get(&key).into_iter();
        if let Some(version) = unacknowledged_versions.flatten().copied().find(is_observed) {
            return Some(version);
        }
        let find_level_version = || {
            let levels = self.tenant.writer_levels.get(&key)?;
            levels.iter().copied().rfind(|&level| level <= self.parent.level).map(get_level_version)
        };
        let commits = history.versions.get(&key).map_or(&[][..], Vec::as_slice);
        let (contained_version, concurrent_versions) = list_versions(commits, self.position);
        let version = contained_version.or_else(find_level_version).unwrap_or(0);
        if concurrent_versions.is_empty() || observed_rows.is_empty() {
            return Some(version);
        }
        let version = concurrent_versions.into_iter().find(is_observed).unwrap_or(version);
        Some(*self.observed_versions.lock().entry(key).or_insert(version))
    }
}

/// Returns the version of the last of a row's `commits` that `snapshot` must contain, and the other
/// versions that `snapshot` may show instead. `commits` ascend by their latest position.
fn list_versions(
    commits: &[(Position, Version)],
    snapshot: Position,
) -> (Option<Version>, Vec<Version>) {
    let count = commits.partition_point(|(position, _)| position.latest <= snapshot.earliest);
    let (contained_commits, later_commits) = commits.split_at(count);
    let later_commits = later_commits.iter().filter(|(it, _)| it.earliest <= snapshot.latest);
    let mut versions = Vec::from_iter(later_commits.map(|&(_, version)| version));
    let Some(((last_position, last_version), earlier_commits)) = contained_commits.split_last()
    else {
        return (None, versions);
    };
    // A commit that ended before a contained one began was overwritten.
    let mut overwritten_before = last_position.earliest;
    for (position, version) in earlier_commits.iter().rev() {
        if position.latest < overwritten_before {
            break;
        }
        versions.push(*version);
        overwritten_before = overwritten_before.max(position.earliest);
    }
    (Some(*last_version), versions)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allow_only_versions_that_some_order_of_concurrent_requests_gives() {
        let create_position = |earliest, latest| Position { earliest, latest };
        let commits = [(1, 2, 10), (4, 6, 11), (3, 7, 12), (9, 12, 13), (13, 14, 14)]
            .map(|(earliest, latest, version)| (create_position(earliest, latest), version));
        assert_eq!(list_versions(&commits, create_position(0, 1)), (None, vec![10]));
        assert_eq!(list_versions(&commits, 8.into()), (Some(12), vec![11]));
        assert_eq!(list_versions(&commits, create_position(8, 10)), (Some(12), vec![13, 11]));
        assert_eq!(list_versions(&commits, create_position(15, 16)), (Some(14), vec![]));
        let exact_commits = [(5.into(), 10), (6.into(), 11), (7.into(), 12)];
        assert_eq!(list_versions(&exact_commits, 6.into()), (Some(11), vec![]));
    }
}
