//! Applies the writes in an instance's [`pagefork_instance_memory::WriteQueue`].
//!
//! Invariant: such a write has returned, so it can neither fail nor wait. The queue is open only while a write would
//! do neither, which lets an instance exceed a limit by at most the queue's size.

use std::sync::atomic::Ordering::SeqCst;

use pagefork_instance_memory::{Errno, FileKind, MAX_QUEUED_WRITE_COUNT, PAGE_BYTES};
use pagefork_pagefs::{Domain, FileError, FileResult, Transaction};
use pagefork_types::error;

use super::channel::Channel;
use crate::commits::Flush;

impl Channel {
    pub fn has_queued_writes(&self) -> bool {
        self.memory.get_write_queue().get_added_count() != self.applied_write_count.load(SeqCst)
    }

    /// Returns once every write that is in the queue now has been applied, by this call or by a concurrent one.
    pub async fn apply_queued_writes(&self) -> Result<(), Errno> {
        let branch = &self.branch;
        let added_count = self.memory.get_write_queue().get_added_count();
        let queued_count = added_count.saturating_sub(self.applied_write_count.load(SeqCst));
        if queued_count > MAX_QUEUED_WRITE_COUNT {
            let cause =
                error!(Unavailable, "the instance has queued over {MAX_QUEUED_WRITE_COUNT} writes");
            branch.fence_branch(cause);
            return Err(Errno::IO);
        }
        while self.applied_write_count.load(SeqCst) < added_count {
            let apply = branch.run_transaction(|files| self.apply_next_write(files, added_count));
            match apply.await.or(Err(Errno::IO))? {
                Ok(Some((domain, flush, process_id))) => {
                    if domain == Domain::Wal {
                        branch.record_wal_write(process_id, PAGE_BYTES as u64);
                    }
                    let must_wait = branch.handle_write(domain, flush).is_some();
                    self.update_write_queue(domain, must_wait);
                }
                Ok(None) => {}
                Err(cause) => {
                    branch.fence_branch(error!(Unavailable, "a queued write has failed: {cause}"));
                    return Err(Errno::IO);
                }
            }
        }
        Ok(())
    }

    /// Returns `None` if `added_count` writes have been applied. The lock of the branch's state orders the calls.
    fn apply_next_write(
        &self,
        files: &mut Transaction<'_>,
        added_count: u64,
    ) -> FileResult<Option<(Domain, Flush, u32)>> {
        let write_number = self.applied_write_count.load(SeqCst);
        if write_number >= added_count {
            return Ok(None);
        }
        let (queue, mut page) = (self.memory.get_write_queue(), [0; PAGE_BYTES]);
        let request = queue.read_write(write_number, &mut page).ok_or(FileError::NotPermitted)?;
        let id = self.get_writable_file(&request).or(Err(FileError::NotPermitted))?.id;
        files.write_file(id, request.argument, &page)?;
        self.applied_write_count.store(write_number + 1, SeqCst);
        queue.set_applied_count(write_number + 1);
        Ok(Some((id.domain, Flush::from_write(&page, false), request.process_id)))
    }

    /// Follows each write to `domain`. `must_wait` says that its writes wait for a commit.
    pub fn update_write_queue(&self, domain: Domain, must_wait: bool) {
        let kind = match domain {
            Domain::Wal => FileKind::Wal,
            Domain::Data => FileKind::Other,
            Domain::Local => return,
        };
        let is_open = !must_wait && self.branch.has_space_for_writes();
        self.memory.get_write_queue().set_is_open(kind, is_open);
    }
}
