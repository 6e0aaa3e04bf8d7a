//! Combines consecutive writes to a relation file, and the pages of zeros that extend it, into one FUSE
//! request each. A batch is in shared memory, so that any process can flush it.
//!
//! Invariants:
//! - A file's batch is flushed before any other access to the file, except a query of its size and a read
//!   of other pages.
//! - All batches are flushed before `pg_control` is written. A crash thus loses only what WAL restores.

use std::{
    cell::UnsafeCell,
    ffi::OsStr,
    fs::File,
    io, mem,
    ops::Range,
    os::{
        fd::{AsRawFd, RawFd},
        unix::{ffi::OsStrExt, fs::FileExt},
    },
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

use super::{file_key::FileKey, libc};
use crate::global::Global;

const SLOT_COUNT: usize = 16;
/// A write at a multiple of this offset is not deferred, so the storage quota can refuse a file's growth.
const BATCH_BYTES: u64 = 512 << 10;
const NO_FILE: u64 = 0;

static SLOTS: Global<&[Slot]> = Global::new(&[]);

struct Slot {
    /// The hash of `batch.file`. An access to another file does not wait for `lock`.
    file_hash: AtomicU64,
    lock: libc::ProcessMutex,
    batch: UnsafeCell<Option<Batch>>,
    buffer: &'static UnsafeCell<Buffer>,
}

type Buffer = [u8; BATCH_BYTES as usize];

struct Batch {
    file: FileKey,
    /// The file's size in the volume, and with the batch.
    stored_size: u64,
    size: u64,
    /// The part of the file that is in the buffer.
    range: Range<u64>,
}

struct LockedSlot(&'static Slot);

/// Runs in the postmaster, before it has a child.
pub unsafe fn create_slots() -> io::Result<()> {
    let buffers: &[UnsafeCell<Buffer>; SLOT_COUNT] = libc::map_shared_memory(None)?;
    let slots: &UnsafeCell<[mem::MaybeUninit<Slot>; SLOT_COUNT]> = libc::map_shared_memory(None)?;
    for (slot, buffer) in (*slots.get()).iter_mut().zip(buffers) {
        let (file_hash, batch) = (NO_FILE.into(), None.into());
        slot.write(Slot { file_hash, lock: mem::zeroed(), batch, buffer }).lock.initialize();
    }
    SLOTS.set((*slots.get()).assume_init_ref());
    Ok(())
}

fn find_slot(file: FileKey) -> Option<&'static Slot> {
    SLOTS.get().get((file.compute_hash() >> 32) as usize % SLOT_COUNT)
}

/// Returns `None` if `file` has no batch.
unsafe fn lock_batch(file: FileKey) -> Option<LockedSlot> {
    let slot = find_slot(file).filter(|it| it.file_hash.load(SeqCst) == file.compute_hash())?;
    let mut slot = LockedSlot::acquire_lock(slot);
    (slot.get_batch().as_ref()?.file == file).then_some(slot)
}

pub unsafe fn find_size(file: FileKey) -> Option<u64> {
    lock_batch(file)?.get_batch().as_ref().map(|batch| batch.size)
}

pub unsafe fn flush_file(file: FileKey) -> io::Result<()> {
    lock_batch(file).map_or(Ok(()), |mut slot| slot.flush_batch())
}

/// Flushes the file's batch unless the volume has the current content of `range`.
pub unsafe fn flush_range(file: FileKey, range: Range<u64>) -> io::Result<()> {
    let Some(mut slot) = lock_batch(file) else { return Ok(()) };
    let has_overlap = slot.get_batch().as_ref().is_some_and(|batch| {
        range.end > batch.stored_size
            || (range.start < batch.range.end && batch.range.start < range.end)
    });
    if has_overlap { slot.flush_batch() } else { Ok(()) }
}

/// Also frees the buffers' memory.
pub unsafe fn flush_all_files() -> io::Result<()> {
    SLOTS.get().iter().try_for_each(|slot| {
        let mut locked_slot = LockedSlot::acquire_lock(slot);
        locked_slot.flush_batch()?;
        libc::madvise(slot.buffer.get().cast(), size_of::<Buffer>(), libc::MADV_REMOVE);
        Ok(())
    })
}

/// Returns false if the caller must write `page` itself.
pub unsafe fn defer_write(
    descriptor: RawFd,
    file: FileKey,
    offset: u64,
    page: &[u8],
    is_zero: bool,
) -> bool {
    let slot = find_slot(file).filter(|_| !offset.is_multiple_of(BATCH_BYTES));
    let Some(mut slot) = slot.and_then(|slot| LockedSlot::try_lock(slot)) else { return false };
    let buffer = &mut *slot.0.buffer.get();
    let Ok(batch) = slot.get_or_begin_batch(descriptor, file) else { return false };
    let end = offset + page.len() as u64;
    if !(is_zero && offset == batch.size) {
        let start = if batch.range.is_empty() { offset } else { batch.range.start };
        if offset > batch.size || (!batch.range.is_empty() && offset != batch.range.end) {
            return false;
        }
        buffer[(offset - start) as usize..][..page.len()].copy_from_slice(page);
        batch.range = start..end;
    }
    batch.size = batch.size.max(end);
    true
}

impl LockedSlot {
    unsafe fn acquire_lock(slot: &'static Slot) -> Self {
        libc::pthread_mutex_lock(slot.lock.get_pointer());
        Self(slot)
    }

    unsafe fn try_lock(slot: &'static Slot) -> Option<Self> {
        (libc::pthread_mutex_trylock(slot.lock.get_pointer()) == 0).then(|| Self(slot))
    }

    unsafe fn get_batch(&mut self) -> &mut Option<Batch> {
        &mut *self.0.batch.get()
    }

    unsafe fn get_or_begin_batch(
        &mut self,
        descriptor: RawFd,
        file: FileKey,
    ) -> io::Result<&mut Batch> {
        if self.get_batch().as_ref().is_none_or(|batch| batch.file != file) {
            self.flush_batch()?;
            // A concurrent change of the size either precedes `lseek`, or finds the hash and ends the batch.
            self.0.file_hash.store(file.compute_hash(), SeqCst);
            let size = u64::try_from(libc::lseek64(descriptor, 0, libc::SEEK_END));
            let size = size.map_err(|_| io::Error::last_os_error())?;
            *self.get_batch() = Some(Batch { file, stored_size: size, size, range: 0..0 });
        }
        Ok(self.get_batch().as_mut().expect("it has begun"))
    }

    /// After an error, the batch remains.
    unsafe fn flush_batch(&mut self) -> io::Result<()> {
        let buffer = &*self.0.buffer.get();
        if let Some(Batch { file, stored_size, size, range }) = self.get_batch() {
            let file = File::options()
                .write(true)
                .open(OsStr::from_bytes(file.format_path().as_bytes()))?;
            // The storage quota refuses neither call. The second drops the kernel's cached pages of the
            // file, but FUSE has the first only since Linux 5.14.
            if size > stored_size
                && libc::fallocate64(
                    file.as_raw_fd(),
                    libc::FALLOC_FL_ZERO_RANGE,
                    *stored_size,
                    *size - *stored_size,
                ) != 0
            {
                file.set_len(*size)?;
            }
            file.write_all_at(&buffer[..(range.end - range.start) as usize], range.start)?;
        }
        *self.get_batch() = None;
        self.0.file_hash.store(NO_FILE, SeqCst);
        Ok(())
    }
}

impl Drop for LockedSlot {
    fn drop(&mut self) {
        // SAFETY: this process holds the lock.
        unsafe { libc::pthread_mutex_unlock(self.0.lock.get_pointer()) };
    }
}
