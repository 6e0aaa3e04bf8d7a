//! The tree of all lists that a tenant's clients saw. A list is identified by its last value.

use rustc_hash::FxHashMap;

use super::{TenantHistory, ViolationKind::*, Violations};
use crate::{
    database::compute_checksum_increment,
    history::{Operation, Request, Snapshot},
};

/// The last value of the empty list.
pub const NO_VALUE: u64 = 0;

pub struct ListEntry<'a> {
    pub append: &'a Operation,
    /// From 1.
    pub position: u64,
    pub previous_value: u64,
    /// Of the list that ends here.
    checksum: u64,
}

/// Invariant: an entry's previous value is in the tree, one position earlier, or is `NO_VALUE`.
#[derive(Default)]
pub struct ListTree<'a> {
    entries: FxHashMap<u64, ListEntry<'a>>,
}

/// `witness` shows that `value` is at `position`, after `previous_value` if that is known.
struct Link<'a> {
    position: u64,
    value: u64,
    previous_value: Option<u64>,
    witness: &'a Operation,
}

pub fn get_last_value(snapshot: &Snapshot) -> u64 {
    snapshot.suffix.last().copied().unwrap_or(NO_VALUE)
}

impl<'a> ListTree<'a> {
    pub fn build_and_check(branches: &TenantHistory<'a>, violations: &mut Violations) -> Self {
        let operations = || branches.values().flat_map(|branch| &branch.operations).copied();
        let operations_by_id: FxHashMap<_, _> =
            operations().map(|operation| (operation.id, operation)).collect();
        let mut links: Vec<_> = operations().flat_map(list_links).collect();
        links.sort_by_key(|link| (link.position, link.previous_value.is_none()));
        let mut tree = Self::default();
        for link in links {
            tree.insert_link(&link, operations_by_id.get(&link.value).copied(), violations);
        }
        for operation in operations() {
            for snapshot in &operation.reply.snapshots {
                let expected = tree.get_length_and_checksum(get_last_value(snapshot));
                if expected.is_some_and(|expected| expected != (snapshot.length, snapshot.checksum))
                {
                    let reason =
                        format_args!("{snapshot:?}, expected (length, checksum) {expected:?}");
                    violations.add_operation(WrongChecksum, operation, reason);
                }
            }
        }
        tree
    }

    pub fn get_entry(&self, value: u64) -> Option<&ListEntry<'a>> {
        self.entries.get(&value)
    }

    /// Returns `None` if the list is invalid, which has been reported.
    pub fn get_length(&self, last_value: u64) -> Option<u64> {
        self.get_length_and_checksum(last_value).map(|(length, _)| length)
    }

    pub fn count_unacknowledged_values(&self) -> usize {
        self.entries.values().filter(|entry| !entry.append.is_acknowledged()).count()
    }

    fn get_length_and_checksum(&self, last_value: u64) -> Option<(u64, u64)> {
        let entry = self.get_entry(last_value).map(|entry| (entry.position, entry.checksum));
        entry.or((last_value == NO_VALUE).then_some((0, 0)))
    }

    fn insert_link(
        &mut self,
        &Link { position, value, previous_value, witness }: &Link,
        append: Option<&'a Operation>,
        violations: &mut Violations,
    ) {
        let mut report_invalid_list = |reason: &str| {
            let reason = format_args!("value {value} at position {position} {reason}");
            violations.add_operation(InvalidList, witness, reason);
        };
        if let Some(entry) = self.get_entry(value) {
            if entry.position != position
                || previous_value.is_some_and(|previous| previous != entry.previous_value)
            {
                report_invalid_list(&format!(
                    "follows {previous_value:?}, but elsewhere follows {} at position {}",
                    entry.previous_value, entry.position
                ));
            }
            return;
        }
        let Some(
            append @ &Operation {
                request: Request::Append { first_counter, counter_count, .. },
                ..
            },
        ) = append
        else {
            return report_invalid_list("was never appended in this tenant");
        };
        let prefix =
            previous_value.and_then(|value| Some((value, self.get_length_and_checksum(value)?)));
        let Some((previous_value, (_, checksum))) =
            prefix.filter(|&(_, (length, _))| length + 1 == position)
        else {
            return report_invalid_list("does not continue a known list");
        };
        if append.is_refused() {
            let reason =
                format_args!("operation {} saw it after {:?}", witness.id, append.reply.error);
            violations.add_operation(RefusedOperationApplied, append, reason);
        }
        let increment = compute_checksum_increment(position, value, first_counter, counter_count);
        let checksum = checksum.wrapping_add(increment);
        self.entries.insert(value, ListEntry { append, position, previous_value, checksum });
    }
}

/// An acknowledged append must directly follow the list that its transaction read.
fn list_links(witness: &Operation) -> Vec<Link<'_>> {
    let is_commit = witness.is_acknowledged() && matches!(witness.request, Request::Append { .. });
    let mut links = Vec::new();
    for snapshot in &witness.reply.snapshots {
        let prefix_length = snapshot.length.saturating_sub(snapshot.suffix.len() as u64);
        let mut previous_value = (prefix_length == 0).then_some(NO_VALUE);
        let values = snapshot.suffix.iter().copied().chain(is_commit.then_some(witness.id));
        for (value, offset) in values.zip(1..) {
            let position = prefix_length.saturating_add(offset);
            links.push(Link { position, value, previous_value, witness });
            previous_value = Some(value);
        }
    }
    links
}
