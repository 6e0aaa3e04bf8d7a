//! What the file system knows about PostgreSQL's data directory. It holds for versions 15 to 18.

use std::ops::Range;

use bytes::Buf;

use crate::format::{PAGE_BYTES, PAGE_SIZE, Role};

pub(crate) const WAL_DIRECTORY: &[u8] = b"pg_wal";
pub(crate) const NOTIFY_DIRECTORY: &[u8] = b"pg_notify";
pub(crate) const CONTROL_PATH: [&[u8]; 2] = [b"global", b"pg_control"];
pub(crate) const STATISTICS_PATH: [&[u8]; 2] = [b"pg_stat", b"pgstat.stat"];

/// These files and directory contents are also left out of a base backup.
const LOCAL_NAME_PREFIXES: [&[u8]; 2] = [b"postmaster.", b"pg_internal.init"];
const LOCAL_PARENTS: [&[u8]; 4] =
    [b"pg_dynshmem", NOTIFY_DIRECTORY, b"pg_snapshots", b"pg_stat_tmp"];
/// Earlier releases gave these `Role::LocalParent`. One open transaction lets them grow without a limit,
/// and the server cannot work without them, so their files must be able to leave a full disk.
pub(crate) const FORMER_LOCAL_PARENTS: [&[u8]; 2] = [b"pg_serial", b"pg_subtrans"];

/// The only segment that `initdb` writes.
pub(crate) const FIRST_WAL_SEGMENT: &[u8] = b"000000010000000000000001";

/// Offsets in `ControlFileData` and in `XLogLongPageHeaderData`.
pub(crate) const CONTROL_IDENTIFIER_OFFSET: usize = 0;
pub(crate) const WAL_IDENTIFIER_OFFSET: u64 = 24;
const CONTROL_STATE_OFFSET: usize = 16;
const CONTROL_REDO_OFFSET: usize = 40;
pub(crate) const CONTROL_UNLOGGED_LSN_OFFSET: usize = 128;
const WAL_PAGE_ADDRESS_OFFSET: usize = 8;
/// `PG_CONTROL_MAX_SAFE_SIZE`
const MAX_CONTROL_BYTES: usize = 512;
const DB_SHUTDOWNED: u32 = 1;
const DB_SHUTDOWNING: u32 = 3;
const DB_IN_CRASH_RECOVERY: u32 = 4;
const DB_IN_PRODUCTION: u32 = 6;

pub(crate) fn is_temporary_name(name: &[u8]) -> bool {
    matches!(name, [b't', b'0'..=b'9', ..]) || name.starts_with(b"pgsql_tmp")
}

pub(crate) fn is_local_name(name: &[u8]) -> bool {
    is_temporary_name(name) || LOCAL_NAME_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
}

pub(crate) fn is_wal_segment_name(name: &[u8]) -> bool {
    name.len() == 24 && name.iter().all(u8::is_ascii_hexdigit)
}

/// Returns the role of a new file in the `Data` domain.
pub(crate) fn get_role(name: &[u8], is_directory: bool) -> Role {
    match name {
        _ if is_directory && LOCAL_PARENTS.contains(&name) => Role::LocalParent,
        _ if is_directory => Role::Other,
        [b'1'..=b'9', ..] => Role::Relation,
        _ if name == CONTROL_PATH[1] => Role::Control,
        _ => Role::Other,
    }
}

/// Returns the WAL positions that a write to a segment covers, if it consists of whole WAL pages. The
/// zeros that fill the last page are left out.
pub(crate) fn find_wal_positions(offset: u64, data: &[u8]) -> Option<Range<u64>> {
    let is_aligned = offset.is_multiple_of(PAGE_BYTES) && data.len().is_multiple_of(PAGE_SIZE);
    let start = data.get(WAL_PAGE_ADDRESS_OFFSET..).filter(|_| is_aligned)?.get_u64_le();
    let word_count = data.as_chunks().0.iter().rposition(|word| *word != [0; 8])? + 1;
    (start != 0).then(|| start..start.saturating_add(word_count as u64 * 8))
}

/// Returns `None` if the checksum of `page`, which is `pg_control`, is invalid.
pub(crate) fn set_control_field(page: &[u8], offset: usize, value: &[u8]) -> Option<Vec<u8>> {
    let compute_checksum = |bytes: &[u8]| crc_fast::crc32_iscsi(bytes).to_le_bytes();
    // The checksum follows the fields, whose size depends on the version.
    let checksum_offset = (CONTROL_REDO_OFFSET..MAX_CONTROL_BYTES)
        .step_by(4)
        .find(|&offset| page[offset..].starts_with(&compute_checksum(&page[..offset])))?;
    let mut page = page.to_vec();
    page[offset..][..value.len()].copy_from_slice(value);
    let checksum = compute_checksum(&page[..checksum_offset]);
    page[checksum_offset..][..4].copy_from_slice(&checksum);
    Some(page)
}

/// The fields of `pg_control` that decide which WAL a start replays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ControlState {
    /// A start replays nothing, and overwrites any WAL after the last checkpoint.
    pub is_shut_down: bool,
    /// The shutdown checkpoint is running.
    pub is_shutting_down: bool,
    /// WAL is being replayed. The checkpoint that follows is a shutdown checkpoint.
    pub is_in_recovery: bool,
    /// Recovery has ended, and no shutdown has begun.
    pub is_in_production: bool,
    pub redo_position: u64,
}

impl ControlState {
    pub(crate) fn decode(page: &[u8]) -> Self {
        let state = (&page[CONTROL_STATE_OFFSET..]).get_u32_le();
        Self {
            is_shut_down: state == DB_SHUTDOWNED,
            is_shutting_down: state == DB_SHUTDOWNING,
            is_in_recovery: state == DB_IN_CRASH_RECOVERY,
            is_in_production: state == DB_IN_PRODUCTION,
            redo_position: (&page[CONTROL_REDO_OFFSET..]).get_u64_le(),
        }
    }
}
