//! Evidence, outside the data directory, of how far the WAL has been written in this boot.
//!
//! Format: `boot_token: u64, sequence: u64, crc32c: u32`, little-endian, in a file that is named after
//! the disk ID.
//!
//! Invariant: the mark is written after a batch is synced and before anything in it is acknowledged.
//! It is never synced, so its directory must not survive a reboot.

use std::{io, path::Path, sync::Arc};

use bytes::{Buf, BufMut};
use pagefork_platform::{Environment, File, IoMode};
use pagefork_types::Result;
use parking_lot::Mutex;

const MARK_BYTES: usize = 20;

pub(super) struct HighWaterMark {
    file: Arc<dyn File>,
    /// Stays the same while the mark vouches for the WAL, across restarts of the process.
    pub boot_token: u64,
    /// Replaces `boot_token` in the file during a suspension. No replica is verified under it.
    suspended_token: u64,
    state: Mutex<MarkState>,
}

#[derive(Default)]
struct MarkState {
    sequence: u64,
    suspension_count: usize,
}

impl HighWaterMark {
    /// Opens the mark of a WAL that ends at `sequence`, and returns whether it shows that the WAL was
    /// once longer. The file keeps that evidence until the next [`Self::write_sequence`]. Blocks.
    pub fn open(
        environment: &Environment,
        directory: &Path,
        disk_id: u64,
        sequence: u64,
    ) -> Result<(Self, bool)> {
        let file_system = &environment.file_system;
        let path = directory.join(format!("pagefork-{disk_id:016x}.mark"));
        file_system.create_directory(directory)?;
        let file = match file_system.open_file(&path, IoMode::Buffered) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                file_system.create_file(&path, IoMode::Buffered)?
            }
            result => result?,
        };
        let mut bytes = [0; MARK_BYTES];
        if file.get_length()? == MARK_BYTES as u64 {
            file.read_exact_at(&mut bytes, 0)?;
        }
        let mut fields = &bytes[..];
        let (marked_token, marked_sequence) = (fields.get_u64_le(), fields.get_u64_le());
        let is_valid = bytes == encode_mark(marked_token, marked_sequence);
        let is_rolled_back = is_valid && sequence < marked_sequence;
        let boot_token = match is_valid && !is_rolled_back {
            true => marked_token,
            false => environment.random.generate_u64(),
        };
        let (suspended_token, state) = (boot_token.wrapping_add(1), Mutex::default());
        Ok((Self { file, boot_token, suspended_token, state }, is_rolled_back))
    }

    pub fn write_sequence(&self, sequence: u64) -> io::Result<()> {
        self.update_state(|state| state.sequence = sequence)
    }

    /// Until [`Self::end_suspension`], which must follow an error too, a restart acts as a reboot.
    pub fn begin_suspension(&self) -> io::Result<()> {
        self.update_state(|state| state.suspension_count += 1)
    }

    pub fn end_suspension(&self) -> io::Result<()> {
        self.update_state(|state| state.suspension_count -= 1)
    }

    fn update_state(&self, update: impl FnOnce(&mut MarkState)) -> io::Result<()> {
        let mut state = self.state.lock();
        update(&mut state);
        let token = if state.suspension_count > 0 { self.suspended_token } else { self.boot_token };
        self.file.write_all_at(&encode_mark(token, state.sequence), 0)
    }
}

fn encode_mark(boot_token: u64, sequence: u64) -> [u8; MARK_BYTES] {
    let mut bytes = [0; MARK_BYTES];
    let (fields, checksum) = bytes.split_at_mut(16);
    let mut cursor = &mut *fields;
    cursor.put_u64_le(boot_token);
    cursor.put_u64_le(sequence);
    checksum.copy_from_slice(&crc_fast::crc32_iscsi(fields).to_le_bytes());
    bytes
}
