//! `pg_control`, the only file of a data directory whose content the postmaster keeps before recovery.

use std::{
    fs::{self, File},
    io::{self, Read},
    mem,
    path::Path,
    slice,
};

use super::confinement::DATA_DIRECTORY;
use crate::bindings::*;

const CONTROL_FILE_PATH: &str = "global/pg_control";
const CONTROL_BYTES: usize = size_of::<ControlFileData>();
const WAL_SEGMENT_BYTES: u32 = 16 << 20;
/// `TOAST_MAX_CHUNK_SIZE` for pages of 8 KiB.
const TOAST_CHUNK_BYTES: u32 = 1996;

/// Writes what the postmaster reads before its first `fork`. The server compares each parameter with
/// its own, so a build with other parameters does not start as a zygote.
pub unsafe fn create_placeholder() -> io::Result<()> {
    let directory = Path::new(DATA_DIRECTORY);
    for name in ["base", "global", "pg_notify", "pg_stat_tmp", "pg_tblspc"] {
        fs::create_dir(directory.join(name))?;
    }
    fs::write(directory.join("PG_VERSION"), format!("{PG_MAJORVERSION_NUM}\n"))?;
    let mut words = [0u64; CONTROL_BYTES.div_ceil(8)];
    let control = &mut *words.as_mut_ptr().cast::<ControlFileData>();
    control.pg_control_version = PG_CONTROL_VERSION;
    control.catalog_version_no = CATALOG_VERSION_NO;
    control.maxAlign = MAXIMUM_ALIGNOF;
    control.floatFormat = FLOATFORMAT_VALUE;
    control.blcksz = BLCKSZ;
    control.relseg_size = RELSEG_SIZE;
    control.xlog_blcksz = XLOG_BLCKSZ;
    control.xlog_seg_size = WAL_SEGMENT_BYTES;
    control.nameDataLen = NAMEDATALEN;
    control.indexMaxKeys = INDEX_MAX_KEYS;
    control.toast_max_chunk_size = TOAST_CHUNK_BYTES;
    control.loblksize = BLCKSZ / 4;
    control.float8ByVal = true;
    let bytes = slice::from_raw_parts_mut(words.as_mut_ptr().cast::<u8>(), CONTROL_BYTES);
    let (fields, checksum) = bytes.split_at_mut(mem::offset_of!(ControlFileData, crc));
    checksum[..4].copy_from_slice(&compute_crc32c(fields).to_ne_bytes());
    fs::write(directory.join(CONTROL_FILE_PATH), bytes)
}

/// The name of the server's own function depends on its build options.
fn compute_crc32c(bytes: &[u8]) -> u32 {
    const POLYNOMIAL: u32 = 0x82f6_3b78;
    let shift_bit = |crc: u32, _| (crc >> 1) ^ ((crc & 1) * POLYNOMIAL);
    !bytes.iter().fold(!0, |crc, &byte| (0..8).fold(crc ^ u32::from(byte), shift_bit))
}

/// Replaces the placeholder's copy in shared memory with the file in the working directory.
pub unsafe fn load_from_volume() -> io::Result<()> {
    // Validates the checksum and the parameters in a private copy, and exits if one is wrong.
    LocalProcessControlFile(true);
    if wal_segment_size as u32 != WAL_SEGMENT_BYTES {
        return Err(io::Error::other(format!("wal_segment_size is not {WAL_SEGMENT_BYTES}")));
    }
    // Finds that shared memory is initialized, and only switches back to the copy there.
    XLOGShmemInit();
    let copy = ShmemInitStruct(c"Control File".as_ptr(), CONTROL_BYTES, &mut false);
    File::open(CONTROL_FILE_PATH)?.read_exact(slice::from_raw_parts_mut(copy.cast(), CONTROL_BYTES))
}
