//! Decides when the `Data` domain is persisted, that is, committed.
//!
//! WAL alone makes a transaction durable, so persisting only shortens the next recovery and lets old WAL
//! go. A new fork's dirty pages are mostly its parent's WAL, replayed. It defers persisting them until it
//! has written much of its own, and a throwaway also does so after a restart, so it never copies them.
//!
//! A recovery is persisted only once the server is in production, unless its pages have no space. The replay of
//! `CREATE DATABASE ... STRATEGY file_copy` reads the template, so it is wrong from a partly replayed state.
//! Its closing checkpoint records a clean shutdown, whose persist the start would have to wait for.

use pagefork_pagefs::{ControlState, Domain, FileSystem};

/// A new fork stops deferring once it has written this much WAL.
const MAX_DEFERRED_WAL_BYTES: u64 = 16 << 20;
/// A restarted throwaway stops once a recovery would replay this much, or else many short runs would lengthen
/// it without a limit. That WAL includes the parent's, with an image of each page that the parent has changed.
const MAX_DEFERRED_REDO_BYTES: u64 = 64 << 20;
/// Either also stops once it has extended relations by this much. Their WAL can be much smaller, and the
/// storage quota counts only what is committed.
const MAX_DEFERRED_ADDED_BYTES: u64 = 32 << 20;
/// Dirty pages of this size are persisted without waiting for a checkpoint, and so are relations that have grown by it.
const PERSIST_DIRTY_BYTES: u64 = 32 << 20;
/// The limit for dirty pages that the server keeps overwriting, as it does with an index that exceeds its buffers.
/// Each earlier persist would store the same pages again. See journal/decisions/postgres-write-queue.md.
const PERSIST_OVERWRITTEN_BYTES: u64 = 512 << 20;
/// That limit applies from one overwrite for this many dirty pages on. Random writes to 2 GiB of pages reach it.
const PAGES_PER_OVERWRITE: u64 = 128;
/// This far beyond a limit, a write waits until the pages are persisted.
const MAX_EXCESS_BYTES: u64 = 96 << 20;
/// What a deferring fork may persist when it stops: this, plus a multiple of its own WAL.
const MIN_STOP_BYTES: u64 = 256 << 10;
const STOP_BYTES_PER_WAL_BYTE: u64 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    /// Nothing has been persisted. The first persist must be explicit, so that it is a whole database.
    Initializing,
    Deferring,
    Persisting,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Urgency {
    NotDue,
    Due,
    /// The write waits until it is persisted, or until storage nodes have no space for a persist.
    Throttling,
    /// The write must not return before it is persisted.
    Blocking,
}

pub(crate) struct PersistPolicy {
    pub phase: Phase,
    /// `pg_control` as of the last persist that began, and as of the last one that ended.
    pub frozen_control: ControlState,
    pub committed_control: ControlState,
    /// [`FileSystem::get_added_bytes`] as of the last persist that began.
    frozen_added_bytes: u64,
    history: BranchHistory,
    pub is_recovering: bool,
}

/// What happened to a timeline before it was attached.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum BranchHistory {
    /// It has no commit.
    NewFork,
    RestartedThrowaway,
    Restarted,
}

fn get_written_wal_bytes(file_system: &FileSystem) -> u64 {
    let positions = file_system.get_written_wal();
    positions.end.saturating_sub(positions.start)
}

impl PersistPolicy {
    pub fn new(file_system: &FileSystem, history: BranchHistory) -> Self {
        let phase = match history {
            _ if file_system.is_new() => Phase::Initializing,
            BranchHistory::NewFork | BranchHistory::RestartedThrowaway => Phase::Deferring,
            BranchHistory::Restarted => Phase::Persisting,
        };
        let control = file_system.get_control_state();
        Self {
            phase,
            frozen_control: control,
            committed_control: control,
            frozen_added_bytes: 0,
            history,
            is_recovering: false,
        }
    }

    /// Call this when a persist begins.
    pub fn record_freeze(&mut self, file_system: &FileSystem) {
        self.frozen_control = file_system.get_control_state();
        self.frozen_added_bytes = file_system.get_added_bytes();
    }

    /// Returns by how much the changes since the last persist exceed a limit, if they have reached one.
    fn find_excess_bytes(&self, file_system: &FileSystem) -> Option<u64> {
        let pages = file_system.get_dirty_pages(Domain::Data);
        let dirty_bytes = pages.get_size_bytes();
        let max_dirty_bytes =
            match pages.get_overwritten_bytes() * PAGES_PER_OVERWRITE >= dirty_bytes {
                true => PERSIST_OVERWRITTEN_BYTES,
                false => PERSIST_DIRTY_BYTES,
            };
        // A removed relation has no dirty pages left.
        let added_bytes =
            (file_system.get_added_bytes() - self.frozen_added_bytes).min(dirty_bytes);
        dirty_bytes.checked_sub(max_dirty_bytes).max(added_bytes.checked_sub(PERSIST_DIRTY_BYTES))
    }

    /// Call this after each write.
    pub fn assess_urgency(&mut self, file_system: &FileSystem) -> Urgency {
        let control = file_system.get_control_state();
        self.is_recovering =
            control.is_in_recovery || (self.is_recovering && !control.is_in_production);
        // PostgreSQL would ignore the WAL that follows a committed clean shutdown.
        if (self.frozen_control.is_shut_down || self.committed_control.is_shut_down)
            && !control.is_shut_down
        {
            return Urgency::Blocking;
        }
        if self.phase == Phase::Deferring
            && (get_written_wal_bytes(file_system) >= MAX_DEFERRED_WAL_BYTES
                || (self.history == BranchHistory::RestartedThrowaway
                    && self.get_redo_bytes(file_system) >= MAX_DEFERRED_REDO_BYTES)
                || file_system.get_added_bytes() >= MAX_DEFERRED_ADDED_BYTES)
        {
            self.phase = Phase::Persisting;
        }
        let excess_bytes = self.find_excess_bytes(file_system);
        if self.phase != Phase::Initializing && file_system.requires_commit(Domain::Data) {
            Urgency::Blocking
        } else if self.phase != Phase::Persisting || self.is_recovering {
            Urgency::NotDue
        } else if excess_bytes >= Some(MAX_EXCESS_BYTES) {
            Urgency::Throttling
        } else if excess_bytes.is_some()
            || control.redo_position != self.frozen_control.redo_position
        {
            Urgency::Due
        } else {
            Urgency::NotDue
        }
    }

    /// Returns the largest encoded size that is persisted after a clean stop, or `None` for any size.
    pub fn get_stop_limit(&self, file_system: &FileSystem) -> Option<u64> {
        match self.phase {
            Phase::Initializing => Some(0),
            Phase::Deferring => {
                Some(MIN_STOP_BYTES + STOP_BYTES_PER_WAL_BYTE * get_written_wal_bytes(file_system))
            }
            Phase::Persisting => None,
        }
    }

    /// Returns how much WAL a fork of the head would replay.
    pub fn get_redo_bytes(&self, file_system: &FileSystem) -> u64 {
        file_system.get_written_wal().end.saturating_sub(self.committed_control.redo_position)
    }
}

#[cfg(test)]
mod tests {
    use pagefork_pagefs::{InodeId, MemoryBudget, PAGE_SIZE, Transaction};

    use super::*;

    const STATE_OFFSET: usize = 16;
    const IN_PRODUCTION: u8 = 6;

    fn read_zero_page(_: u32) -> Option<bytes::Bytes> {
        Some(vec![0; PAGE_SIZE].into())
    }

    /// Also returns the IDs of `pg_control` and of a table.
    fn create_file_system() -> (FileSystem, PersistPolicy, [InodeId; 2]) {
        let source = &read_zero_page;
        let budget = MemoryBudget::new(1 << 30, std::env::temp_dir());
        let mut file_system = FileSystem::open(budget.into(), &Default::default(), source).unwrap();
        let mut policy = PersistPolicy::new(&file_system, BranchHistory::Restarted);
        policy.phase = Phase::Persisting;
        let ids = ["pg_control", "16384"].map(|name| {
            let file = file_system.run_transaction(source, |files| {
                files.create_file(InodeId::ROOT, name.as_bytes(), false)
            });
            file.unwrap().inode_id
        });
        (file_system, policy, ids)
    }

    #[test]
    fn persist_overwritten_pages_later_unless_relations_grow() {
        let (mut file_system, mut policy, [control_id, table_id]) = create_file_system();
        let source = &read_zero_page;
        let (mut control, rows) = ([0; PAGE_SIZE], vec![1; PERSIST_DIRTY_BYTES as usize]);
        control[STATE_OFFSET] = IN_PRODUCTION;
        let write_control = |files: &mut Transaction<'_>| files.write_file(control_id, 0, &control);
        file_system.run_transaction(source, write_control).unwrap();
        for (follows_persist, offset, is_due) in [
            (false, 0, true),
            (true, 0, true),
            (false, 0, false),
            (false, PERSIST_DIRTY_BYTES, true),
        ] {
            if follows_persist {
                file_system.freeze_changes(Domain::Data, source).unwrap();
                policy.record_freeze(&file_system);
            }
            let write_rows =
                |files: &mut Transaction<'_>| files.write_file(table_id, offset, &rows);
            file_system.run_transaction(source, write_rows).unwrap();
            assert_eq!(
                policy.assess_urgency(&file_system) == Urgency::Due,
                is_due,
                "follows_persist={follows_persist}, offset={offset}"
            );
        }
    }

    #[test]
    fn persist_a_recovery_only_after_its_checkpoint() {
        const SHUT_DOWN: u8 = 1;
        const SHUTTING_DOWN: u8 = 3;
        const IN_RECOVERY: u8 = 4;
        let (mut file_system, mut policy, [control_id, table_id]) = create_file_system();
        let source = &read_zero_page;
        let rows = vec![1; PERSIST_DIRTY_BYTES as usize];
        file_system.run_transaction(source, |files| files.write_file(table_id, 0, &rows)).unwrap();
        for (state, is_due) in [
            (IN_RECOVERY, false),
            (SHUTTING_DOWN, false),
            (SHUT_DOWN, false),
            (IN_PRODUCTION, true),
        ] {
            let mut page = [0; PAGE_SIZE];
            page[STATE_OFFSET] = state;
            file_system
                .run_transaction(source, |files| files.write_file(control_id, 0, &page))
                .unwrap();
            assert_eq!(
                policy.assess_urgency(&file_system) != Urgency::NotDue,
                is_due,
                "state={state}"
            );
        }
    }
}
