//! The account of a node's disk space, which every decision about space consults.
//!
//! The available space goes to these uses, in descending priority:
//! 1. The output of flushes, which is reserved from the moment a record is in memory.
//! 2. The *reserve*, for the records in transit, for deletions and for garbage collection.
//! 3. New data. What remains for it is the *free* space.
//!
//! A merge borrows space, because it frees its input when it ends. Its output therefore still counts as
//! free, and it is cancelled before it takes the space of a flush. Only a collection on a disk without free
//! space is never cancelled. A flush that fails beside it is retried.

use std::{collections::BTreeMap, path::PathBuf, sync::Arc};

use pagefork_layers::{Job, Progress, Store};
use pagefork_platform::FileSystem;
use pagefork_types::{Result, ensure};
use parking_lot::Mutex;

/// Growth is limited while the free space is less than the used space divided by this.
pub(super) const RATIONED_SPACE_DIVISOR: u64 = 9;
/// The most space that is rationed on a disk of which a tenth is less.
pub(super) const MAX_SMALL_RATIONED_BYTES: u64 = 512 << 20;
/// On such a disk, this multiple of the reserve is rationed.
const SMALL_RATIONED_RESERVE_FACTOR: u64 = 8;
const MAX_RESERVE_BYTES: u64 = 256 << 20;
/// A collection leaves this fraction of the reserve, for the records that arrive during one of its steps.
const COLLECTION_MARGIN_DIVISOR: u64 = 16;
/// A compaction leaves this fraction of its size free, for the flushes beside it.
const COMPACTION_MARGIN_DIVISOR: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SpaceUse {
    /// A merge that frees nothing, and so runs only in free space.
    Compaction,
    /// A merge that frees space, and so may borrow the reserve. Its output can be far below its reservation.
    Collection,
    /// The copy of a segment that moves to this node, or is repaired.
    Move,
}

struct Entry {
    space_use: SpaceUse,
    reserved_bytes: u64,
    /// The output of a merge so far.
    borrowed_bytes: u64,
}

struct LedgerState {
    /// The last measurement of the file system. `u64::MAX` before the first.
    available_bytes: u64,
    /// By the ID of their [`Reservation`], oldest first.
    entries: BTreeMap<u64, Entry>,
}

/// The ledger's totals at one time.
#[derive(Clone, Copy)]
pub(crate) struct Balance {
    /// The data files, without the output of running merges.
    pub used_bytes: u64,
    /// What the file system would have available without running merges.
    pub available_bytes: u64,
    pub unflushed_bytes: u64,
    pub reserve_bytes: u64,
    pub free_bytes: u64,
}

impl Balance {
    /// Returns whether `added_bytes` of data would leave the last tenth of the space free.
    pub fn has_unrationed_space(&self, added_bytes: u64) -> bool {
        let rationed_bytes = self.used_bytes.saturating_add(added_bytes) / RATIONED_SPACE_DIVISOR;
        self.free_bytes >= added_bytes.saturating_add(rationed_bytes)
    }

    /// Returns the free space at which tenants' growth is limited.
    pub fn get_rationed_bytes(&self) -> u64 {
        // A bulk load would cross a tenth of a small disk before the log has received a report.
        let min_rationed_bytes = (SMALL_RATIONED_RESERVE_FACTOR * self.reserve_bytes)
            .min(MAX_SMALL_RATIONED_BYTES)
            .min(self.used_bytes);
        (self.used_bytes / RATIONED_SPACE_DIVISOR).max(min_rationed_bytes)
    }

    /// Returns whether writing `added_bytes` could begin or prolong that limit.
    pub fn is_short(&self, added_bytes: u64) -> bool {
        self.free_bytes.saturating_sub(added_bytes) <= 2 * self.get_rationed_bytes()
    }
}

pub(crate) struct SpaceLedger {
    store: Arc<Store>,
    file_system: Arc<dyn FileSystem>,
    directory: PathBuf,
    reserve_bytes: u64,
    state: Mutex<LedgerState>,
}

impl LedgerState {
    fn sum_borrowed_bytes(&self) -> u64 {
        self.entries.values().map(|entry| entry.borrowed_bytes).sum()
    }

    fn sum_reserved_bytes(&self, is_counted: impl Fn(u64, SpaceUse) -> bool) -> u64 {
        let entries = self.entries.iter().filter(|&(&id, entry)| is_counted(id, entry.space_use));
        entries.map(|(_, entry)| entry.reserved_bytes).fold(0, u64::saturating_add)
    }
}

impl SpaceLedger {
    pub fn new(
        store: Arc<Store>,
        file_system: Arc<dyn FileSystem>,
        directory: PathBuf,
        max_unflushed_bytes: u64,
    ) -> Self {
        let reserve_bytes = (max_unflushed_bytes / 4).min(MAX_RESERVE_BYTES);
        let state = Mutex::new(LedgerState { available_bytes: u64::MAX, entries: BTreeMap::new() });
        Self { store, file_system, directory, reserve_bytes, state }
    }

    /// Blocks. The last measurement stays after an error, which the flushes get and report too.
    fn measure_disk(&self) {
        if let Ok(available_bytes) = self.file_system.get_available_bytes(&self.directory) {
            self.state.lock().available_bytes = available_bytes;
        }
    }

    /// Returns what the file system would have available without running merges.
    pub fn get_available_bytes(&self) -> u64 {
        let state = self.state.lock();
        state.available_bytes.saturating_add(state.sum_borrowed_bytes())
    }

    pub fn get_free_bytes(&self) -> u64 {
        self.get_available_bytes()
            .saturating_sub(self.store.get_unflushed_bytes() + self.reserve_bytes)
    }

    /// Visits every data file.
    pub fn compute_balance(&self) -> Balance {
        let borrowed_bytes = self.state.lock().sum_borrowed_bytes();
        Balance {
            used_bytes: self.store.get_disk_bytes().saturating_sub(borrowed_bytes),
            available_bytes: self.get_available_bytes(),
            unflushed_bytes: self.store.get_unflushed_bytes(),
            reserve_bytes: self.reserve_bytes,
            free_bytes: self.get_free_bytes(),
        }
    }

    /// Like [`Self::compute_balance`], after a new measurement. Blocks.
    pub fn measure_balance(&self) -> Balance {
        self.measure_disk();
        self.compute_balance()
    }

    /// Returns the input size below which a compaction fits beside all reservations.
    pub fn get_compaction_limit_bytes(&self) -> u64 {
        let reserved_bytes = self.state.lock().sum_reserved_bytes(|_, _| true);
        let free_bytes = self.get_free_bytes().saturating_sub(reserved_bytes);
        free_bytes - free_bytes / COMPACTION_MARGIN_DIVISOR
    }

    /// Returns the largest output that a job can write if it frees its input, and so may borrow the reserve.
    pub fn get_collection_limit_bytes(&self) -> u64 {
        let margin_bytes = self.store.get_unflushed_bytes() + self.get_collection_margin_bytes();
        self.state.lock().available_bytes.saturating_sub(margin_bytes)
    }

    /// Without free space, no write depends on the margin, and only a collection can end that state.
    fn get_collection_margin_bytes(&self) -> u64 {
        (self.reserve_bytes / COLLECTION_MARGIN_DIVISOR).min(self.get_free_bytes())
    }

    /// The reservation may exceed the space; see [`Reservation::get_cumulative_bytes`].
    pub fn reserve_space(
        self: &Arc<Self>,
        space_use: SpaceUse,
        reserved_bytes: u64,
    ) -> Reservation {
        let entries = &mut self.state.lock().entries;
        let id = entries.last_key_value().map_or(0, |(id, _)| id + 1);
        entries.insert(id, Entry { space_use, reserved_bytes, borrowed_bytes: 0 });
        Reservation { ledger: self.clone(), id, space_use, reserved_bytes }
    }
}

/// The space for one job's output. A merge must delete its input, or its output, before it drops this.
pub(crate) struct Reservation {
    ledger: Arc<SpaceLedger>,
    id: u64,
    space_use: SpaceUse,
    reserved_bytes: u64,
}

impl Reservation {
    /// Returns the size of this reservation and of the older ones, either of merges or of moves.
    pub fn get_cumulative_bytes(&self) -> u64 {
        let is_move = self.space_use == SpaceUse::Move;
        (self.ledger.state.lock()).sum_reserved_bytes(|id, space_use| {
            id <= self.id && (space_use == SpaceUse::Move) == is_move
        })
    }

    /// Returns whether the merge fits in the free space beside the older ones, or is the oldest.
    pub fn can_start_merge(&self) -> bool {
        let cumulative_bytes = self.get_cumulative_bytes();
        cumulative_bytes == self.reserved_bytes || cumulative_bytes < self.ledger.get_free_bytes()
    }

    /// Fails with `StorageFull` if the merge, which has written `output_bytes`, must end. Blocks.
    fn record_output(&self, output_bytes: u64) -> Result<()> {
        let Self { ledger, id, space_use, reserved_bytes } = self;
        ledger
            .state
            .lock()
            .entries
            .entry(*id)
            .and_modify(|entry| entry.borrowed_bytes = output_bytes);
        ledger.measure_disk();
        let required_bytes = if *space_use == SpaceUse::Compaction {
            let total_bytes = reserved_bytes + reserved_bytes / COMPACTION_MARGIN_DIVISOR;
            ledger.reserve_bytes + total_bytes.saturating_sub(output_bytes)
        } else {
            ledger.get_collection_margin_bytes()
        };
        let spare_bytes =
            ledger.state.lock().available_bytes.saturating_sub(ledger.store.get_unflushed_bytes());
        ensure!(
            spare_bytes >= required_bytes,
            StorageFull,
            "cancelled a merge after output_bytes={output_bytes}, because the disk has \
             spare_bytes={spare_bytes}, expected at least {required_bytes}"
        );
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut state = self.ledger.state.lock();
        let entry = state.entries.remove(&self.id).expect("a reservation has an entry");
        state.available_bytes = state.available_bytes.saturating_add(entry.borrowed_bytes);
    }
}

/// A merge that enters its output in the ledger after each step, and fails once it has no space.
pub(crate) struct SpaceLimitedJob<J> {
    pub job: J,
    pub get_output_bytes: fn(&J) -> u64,
    pub reservation: Arc<Reservation>,
}

impl<J: Job> Job for SpaceLimitedJob<J> {
    fn run_step(&mut self) -> Result<Progress> {
        let progress = self.job.run_step()?;
        if !progress.is_finished {
            self.reservation.record_output((self.get_output_bytes)(&self.job))?;
        }
        Ok(progress)
    }
}
