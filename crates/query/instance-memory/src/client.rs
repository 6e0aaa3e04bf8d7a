//! The instance's side of a request.

use std::{
    io::{IoSlice, IoSliceMut},
    ops::Range,
    thread,
    time::Duration,
};

use rustix::{io::Errno, thread::futex::Timespec};

use crate::{
    DATA_BYTES, DoorbellMessage, FileId, FileStatus, InstanceMemory, MAX_PATH_BYTES,
    MAX_QUEUED_WRITE_COUNT, OpenFlags, Operation, PAGE_BYTES, PreloadKey, Reply, Request, Slot,
    slot::Progress,
};

/// The node's thread normally preempts the process that wakes it. Otherwise a yield is cheaper than a wait,
/// after which the kernel would wake the process on another CPU.
const MAX_YIELD_COUNT: u32 = 2;
/// A request that the thread of its CPU has not taken by then goes to the node's other threads.
const FALLBACK_TIMEOUT: Timespec = Timespec { tv_sec: 0, tv_nsec: 20_000_000 };
const CLAIM_RETRY_DELAY: Duration = Duration::from_millis(1);

/// Neither method may block.
pub trait Doorbells {
    /// Writes to the FIFO of the caller's CPU. Returns false if that is full or absent.
    fn ring_local_doorbell(&self, message: DoorbellMessage) -> bool;

    fn ring_fallback_doorbell(&self);
}

/// Sends requests, and blocks until their replies. A signal does not interrupt one.
pub struct Client<'a, D> {
    pub memory: &'a InstanceMemory,
    pub doorbells: D,
    pub process_id: u32,
}

struct ClaimedSlot<'a> {
    index: u8,
    slot: Slot<'a>,
}

impl Drop for ClaimedSlot<'_> {
    fn drop(&mut self) {
        self.slot.release_claim();
    }
}

/// Returns the part of a buffer at `start` that is within `chunk`, and that part's offset in `chunk`.
fn find_overlap(start: usize, length: usize, chunk: &Range<usize>) -> (Range<usize>, usize) {
    let clamp = |position: usize| position.saturating_sub(start).min(length);
    (clamp(chunk.start)..clamp(chunk.end), start.saturating_sub(chunk.start).min(chunk.len()))
}

/// Calls `transfer` with consecutive chunks of `0..length` until one is short. Returns the sum of the results.
/// Like a system call, it fails only if it has transferred nothing.
fn transfer_chunks(
    length: usize,
    mut transfer: impl FnMut(Range<usize>) -> Result<usize, Errno>,
) -> Result<usize, Errno> {
    let mut start = 0;
    while start < length {
        let end = length.min(start + DATA_BYTES);
        match transfer(start..end) {
            Ok(transferred_bytes) => start += transferred_bytes,
            Err(errno) if start == 0 => return Err(errno),
            Err(_) => {}
        }
        if start < end {
            break;
        }
    }
    Ok(start)
}

impl<'a, D: Doorbells> Client<'a, D> {
    /// Prefers the first slots, so that the others take no memory.
    fn claim_slot(&self) -> ClaimedSlot<'a> {
        loop {
            if let Some(index) = (0..=u8::MAX).find(|&it| self.memory.get_slot(it).try_claim()) {
                return ClaimedSlot { index, slot: self.memory.get_slot(index) };
            }
            thread::sleep(CLAIM_RETRY_DELAY);
        }
    }

    fn exchange_messages(&self, claim: &ClaimedSlot, request: Request) -> Result<Reply, Errno> {
        let ClaimedSlot { index: slot_index, slot } = *claim;
        slot.publish_request(Request { process_id: self.process_id, ..request });
        self.memory.fail_request_if_closed(slot_index);
        let instance_key = self.memory.instance_key.load(std::sync::atomic::Ordering::Relaxed);
        let mut is_local =
            self.doorbells.ring_local_doorbell(DoorbellMessage { instance_key, slot_index });
        if !is_local {
            self.doorbells.ring_fallback_doorbell();
        }
        let mut yield_count = 0;
        loop {
            match slot.get_progress() {
                Progress::Done => return slot.read_reply(),
                Progress::Requested if is_local && yield_count < MAX_YIELD_COUNT => {
                    yield_count += 1;
                    thread::yield_now();
                }
                Progress::Requested if is_local => {
                    is_local = slot.wait_for_reply(Some(&FALLBACK_TIMEOUT));
                    if !is_local && slot.get_progress() == Progress::Requested {
                        self.doorbells.ring_fallback_doorbell();
                    }
                }
                Progress::Requested | Progress::Running => _ = slot.wait_for_reply(None),
            }
        }
    }

    /// Sends a request that has no data.
    pub fn send_request(&self, request: Request) -> Result<Reply, Errno> {
        self.exchange_messages(&self.claim_slot(), request)
    }

    fn send_paths(
        &self,
        claim: &ClaimedSlot,
        request: Request,
        paths: &[&[u8]],
    ) -> Result<Reply, Errno> {
        let mut length = 0;
        for path in paths {
            if path.len() > MAX_PATH_BYTES {
                return Err(Errno::NAMETOOLONG);
            }
            claim.slot.write_data(length, path);
            length += path.len();
        }
        self.exchange_messages(claim, Request { length: length as u32, ..request })
    }

    pub fn send_path_request(&self, request: Request, path: &[u8]) -> Result<Reply, Errno> {
        self.send_paths(&self.claim_slot(), request, &[path])
    }

    pub fn rename_file(&self, path: &[u8], new_path: &[u8]) -> Result<(), Errno> {
        let request = Request::new(Operation::Rename, 0, path.len() as u64);
        self.send_paths(&self.claim_slot(), request, &[path, new_path]).map(drop)
    }

    /// Returns encoded entries, and the position of the next ones if there can be any.
    pub fn list_directory(
        &self,
        path: &[u8],
        position: u64,
    ) -> Result<(Vec<u8>, Option<u64>), Errno> {
        let claim = self.claim_slot();
        let reply =
            self.send_paths(&claim, Request::new(Operation::ListDirectory, 0, position), &[path])?;
        let mut entries = vec![0; reply.length as usize];
        claim.slot.read_data(0, &mut entries);
        Ok((entries, Some(reply.next_position).filter(|&position| position != 0)))
    }

    /// Like `preadv`.
    pub fn read_file(
        &self,
        handle: u8,
        buffers: &mut [IoSliceMut],
        offset: u64,
    ) -> Result<usize, Errno> {
        let request = Request::new(Operation::Read, handle, offset);
        Ok(self.read_chunks(&self.claim_slot(), request, buffers)?.0)
    }

    /// Like [`Self::read_file`], and opens the file as `handle` in the same request. Also returns its status, unless
    /// `buffers` have no space, which opens nothing.
    pub fn open_and_read(
        &self,
        handle: u8,
        (file_id, flags): (FileId, OpenFlags),
        buffers: &mut [IoSliceMut],
        offset: u64,
    ) -> Result<(usize, Option<FileStatus>), Errno> {
        let (claim, path) = (self.claim_slot(), file_id.format_path());
        let data = [&flags.bits().to_le_bytes()[..], &[path.len() as u8], path.as_bytes()].concat();
        claim.slot.write_data(0, &data);
        self.read_chunks(&claim, Request::new(Operation::OpenAndRead, handle, offset), buffers)
    }

    /// Also returns the status in the first reply.
    fn read_chunks(
        &self,
        claim: &ClaimedSlot,
        first_request: Request,
        buffers: &mut [IoSliceMut],
    ) -> Result<(usize, Option<FileStatus>), Errno> {
        let mut status = None;
        let length = transfer_chunks(buffers.iter().map(|buffer| buffer.len()).sum(), |chunk| {
            let Request { operation, handle, argument: offset, .. } = first_request;
            let operation = if chunk.start == 0 { operation } else { Operation::Read };
            let request =
                Request::new(operation, handle, offset.saturating_add(chunk.start as u64));
            let reply =
                self.exchange_messages(claim, Request { length: chunk.len() as u32, ..request })?;
            status.get_or_insert(reply.status);
            let (chunk, mut start) = (chunk.start..chunk.start + reply.length as usize, 0);
            for buffer in buffers.iter_mut() {
                let (part, slot_offset) = find_overlap(start, buffer.len(), &chunk);
                claim.slot.read_data(slot_offset, &mut buffer[part]);
                start += buffer.len();
            }
            Ok(chunk.len())
        })?;
        Ok((length, status))
    }

    /// Like `pwritev`. It updates `status`.
    pub fn write_file(
        &self,
        handle: u8,
        buffers: &[IoSlice],
        offset: u64,
        status: &mut FileStatus,
    ) -> Result<usize, Errno> {
        let claim = self.claim_slot();
        transfer_chunks(buffers.iter().map(|buffer| buffer.len()).sum(), |chunk| {
            let mut start = 0;
            for buffer in buffers {
                let (part, slot_offset) = find_overlap(start, buffer.len(), &chunk);
                claim.slot.write_data(slot_offset, &buffer[part]);
                start += buffer.len();
            }
            let request =
                Request::new(Operation::Write, handle, offset.saturating_add(chunk.start as u64));
            *status = self
                .exchange_messages(&claim, Request { length: chunk.len() as u32, ..request })?
                .status;
            Ok(chunk.len())
        })
    }

    /// Like [`Self::write_file`], without a request. Returns false if the caller must send one. The file is a writable
    /// file of a relation or of WAL, and `file_id` is that of its path.
    pub fn try_queue_write(
        &self,
        (handle, file_id): (u8, Option<FileId>),
        page: &[u8; PAGE_BYTES],
        offset: u64,
        status: &mut FileStatus,
    ) -> bool {
        let (memory, FileStatus { kind, inode_number, size, size_version }) =
            (self.memory, *status);
        let page_index = u32::try_from(offset / PAGE_BYTES as u64).ok();
        if page_index.is_none()
            || !offset.is_multiple_of(PAGE_BYTES as u64)
            || memory.get_size_version(inode_number) != size_version
        {
            return false;
        }
        if let Some(file_id) = file_id {
            memory.preload_table.mark_as_changed(PreloadKey { file_id, page_index });
        }
        let (process_id, end_offset) = (self.process_id, offset + PAGE_BYTES as u64);
        let request = Request { process_id, ..Request::new(Operation::Write, handle, offset) };
        let extended_inode_number = (end_offset > size).then_some(inode_number);
        let queue = memory.get_write_queue();
        let Some(queued_count) = queue.try_add_write(kind, request, extended_inode_number, page)
        else {
            return false;
        };
        memory.record_content_change(inode_number, offset..end_offset);
        if end_offset > size && memory.record_size_change(inode_number) == size_version {
            (status.size, status.size_version) = (end_offset, size_version.wrapping_add(1));
        }
        // Another of the node's threads applies the writes while this process continues.
        if queued_count.is_multiple_of(MAX_QUEUED_WRITE_COUNT / 2) {
            self.doorbells.ring_fallback_doorbell();
        }
        true
    }

    /// Updates `status`, which is from a reply for `handle`. That needs no request unless a size has changed.
    pub fn refresh_status(&self, handle: u8, status: &mut FileStatus) -> Result<(), Errno> {
        if self.memory.get_size_version(status.inode_number) != status.size_version {
            *status = self.send_request(Request::new(Operation::GetStatus, handle, 0))?.status;
        }
        Ok(())
    }
}
