//! The space for one request and its reply.
//!
//! | State | Set by | Meaning |
//! |---|---|---|
//! | `FREE` | The process | Any process may claim the slot |
//! | `CLAIMED` | The process | It writes the request |
//! | `REQUESTED` | The process | The node may take the request |
//! | `RUNNING` | The node | It executes its copy of the request |
//! | `DONE` | The node | The process reads the reply, and frees the slot or uses it again |
//!
//! Invariant: the node never waits for a state. A process that dies in any of them only keeps its slot.

use std::sync::atomic::{
    AtomicU32, AtomicU64,
    Ordering::{Acquire, Relaxed, Release, SeqCst},
};

use rustix::{
    io::Errno,
    thread::futex::{self, Timespec},
};

use crate::{
    atomic_bytes::{WORD_BYTES, read_bytes, write_bytes},
    messages::{Reply, Request, Words},
};

/// The server's largest read of consecutive pages by default.
pub const DATA_BYTES: usize = 128 << 10;

const FREE: u32 = 0;
const CLAIMED: u32 = 1;
const REQUESTED: u32 = 2;
const RUNNING: u32 = 3;
const DONE: u32 = 4;
/// Added to `REQUESTED` or `RUNNING` by a process that waits on the state's futex.
const WAITING_BIT: u32 = 8;

#[repr(C, align(64))]
#[derive(Default)]
pub(crate) struct SlotHeader {
    state: AtomicU32,
    words: [AtomicU64; 4],
}

/// It consists of atomic words, because the other side can write it during a copy.
#[repr(C, align(4096))]
pub(crate) struct SlotData(pub [AtomicU64; DATA_BYTES / WORD_BYTES]);

#[derive(Clone, Copy)]
pub struct Slot<'a> {
    pub(crate) header: &'a SlotHeader,
    pub(crate) data: &'a [AtomicU64],
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Progress {
    Requested,
    Running,
    Done,
}

impl Slot<'_> {
    /// The range must be within [`DATA_BYTES`].
    pub fn read_data(self, offset: usize, output: &mut [u8]) {
        read_bytes(self.data, offset, output);
    }

    /// The range must be within [`DATA_BYTES`].
    pub fn write_data(self, offset: usize, input: &[u8]) {
        write_bytes(self.data, offset, input);
    }

    fn read_words(self) -> Words {
        self.header.words.each_ref().map(|word| word.load(Relaxed))
    }

    fn write_words(self, words: Words) {
        self.header.words.iter().zip(words).for_each(|(target, word)| target.store(word, Relaxed));
    }

    /// Returns a copy of the slot's request, or `None` if it has no new one. The inner result fails if the request
    /// is malformed. The caller must then call [`Self::send_reply`].
    pub fn take_request(self) -> Option<Result<Request, Errno>> {
        let start =
            |state| (state & !WAITING_BIT == REQUESTED).then_some(state & WAITING_BIT | RUNNING);
        self.header.state.try_update(SeqCst, SeqCst, start).ok()?;
        Some(Request::decode(self.read_words()).ok_or(Errno::INVAL))
    }

    pub fn send_reply(self, result: Result<Reply, Errno>) {
        self.write_words(Reply::encode(result));
        if self.header.state.swap(DONE, Release) & WAITING_BIT != 0 {
            // It fails only for an invalid address.
            let _ = futex::wake(&self.header.state, futex::Flags::empty(), 1);
        }
    }

    pub(crate) fn try_claim(self) -> bool {
        let state = &self.header.state;
        state.load(Relaxed) == FREE
            && state.compare_exchange(FREE, CLAIMED, Acquire, Relaxed).is_ok()
    }

    pub(crate) fn publish_request(self, request: Request) {
        self.write_words(request.encode());
        self.header.state.store(REQUESTED, SeqCst);
    }

    pub(crate) fn get_progress(self) -> Progress {
        match self.header.state.load(Acquire) & !WAITING_BIT {
            REQUESTED => Progress::Requested,
            RUNNING => Progress::Running,
            _ => Progress::Done,
        }
    }

    /// Can return before the reply. Returns false only after `timeout`.
    pub(crate) fn wait_for_reply(self, timeout: Option<&Timespec>) -> bool {
        let add_bit = |state| {
            matches!(state & !WAITING_BIT, REQUESTED | RUNNING).then_some(state | WAITING_BIT)
        };
        let Ok(state) = self.header.state.try_update(Relaxed, Relaxed, add_bit) else {
            return true;
        };
        futex::wait(&self.header.state, futex::Flags::empty(), state | WAITING_BIT, timeout)
            != Err(Errno::TIMEDOUT)
    }

    pub(crate) fn read_reply(self) -> Result<Reply, Errno> {
        Reply::decode(self.read_words())
    }

    pub(crate) fn release_claim(self) {
        self.header.state.store(FREE, Release);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Operation;

    #[test]
    fn copy_every_range_and_keep_its_neighbors() {
        const SIZE_BYTES: usize = 4 * WORD_BYTES;
        let (header, data) = (&SlotHeader::default(), &<[AtomicU64; 4]>::default());
        let slot = Slot { header, data };
        for (start, end) in
            (0..=SIZE_BYTES).flat_map(|end| (0..=end).map(move |start| (start, end)))
        {
            let (mut expected_bytes, mut bytes) = ([0xff; SIZE_BYTES], [0; SIZE_BYTES]);
            slot.write_data(0, &expected_bytes);
            let input = Vec::from_iter(start as u8..end as u8);
            slot.write_data(start, &input);
            expected_bytes[start..end].copy_from_slice(&input);
            slot.read_data(0, &mut bytes);
            assert_eq!(bytes, expected_bytes);
            slot.read_data(start, &mut bytes[..input.len()]);
            assert_eq!(bytes[..input.len()], input);
        }
    }

    #[test]
    fn take_each_request_once() {
        let slot = Slot { header: &SlotHeader::default(), data: &[] };
        assert!(slot.try_claim() && !slot.try_claim());
        assert_eq!(slot.take_request(), None);
        let request = Request::new(Operation::Read, 1, 2);
        slot.publish_request(request);
        assert!(!slot.wait_for_reply(Some(&Timespec::default())));
        assert_eq!([slot.take_request(), slot.take_request()], [Some(Ok(request)), None]);
        slot.send_reply(Err(Errno::NOENT));
        assert!(slot.take_request().is_none() && slot.wait_for_reply(None) && !slot.try_claim());
        assert_eq!(slot.read_reply(), Err(Errno::NOENT));

        slot.publish_request(request);
        slot.write_words([u64::MAX; _]);
        assert_eq!(slot.take_request(), Some(Err(Errno::INVAL)));
    }
}
