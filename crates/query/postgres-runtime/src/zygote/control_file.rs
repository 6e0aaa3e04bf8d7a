//! `pg_control`, the only file of a data directory whose content the postmaster keeps before recovery.

use std::{
    fs::{self, File},
    io::{self, Read},
    mem,
    path::Path,
};

use crate::{bindings::*, files::DATA_DIRECTORY};

const CONTROL_FILE_PATH: &str = "global/pg_control";
const CONTROL_BYTES: usize = size_of::<ControlFileData>();
const WAL_SEGMENT_BYTES: u32 = 16 << 20;
/// `TOAST_MAX_CHUNK_SIZE` for pages of 8 KiB.
const TOAST_CHUNK_BYTES: u32 = 1996;

/// Writes what the postmaster reads before its first `fork`. The server compares each parameter with
/// its own, so a build with other parameters does not start as a zygote.
pub unsafe fn create_placeholder() -> io::Result<()> {
    let directory = Path::new(DATA_DIRECTORY.to_str().expect("the path is ASCII"));
    for name in ["base", "global", "pg_notify", "pg_stat_tmp", "pg_tblspc"] {
        fs::create_dir(directory.join(name))?;
    }
    fs::write(directory.join("PG_VERSION"), format!("{PG_MAJORVERSION_NUM}\n"))?;
    fs::write(directory.join(CONTROL_FILE_PATH), set_parameters_and_checksum([0; CONTROL_BYTES]))
}

unsafe fn set_parameters_and_checksum(bytes: [u8; CONTROL_BYTES]) -> [u8; CONTROL_BYTES] {
    #[repr(align(8))]
    struct AlignedBytes([u8; CONTROL_BYTES]);
    let bytes = &mut AlignedBytes(bytes).0;
    let control = &mut *bytes.as_mut_ptr().cast::<ControlFileData>();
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
    let (fields, checksum) = bytes.split_at_mut(mem::offset_of!(ControlFileData, crc));
    checksum[..4].copy_from_slice(&compute_crc32c(fields).to_ne_bytes());
    *bytes
}

/// The name of the server's own function depends on its build options.
fn compute_crc32c(bytes: &[u8]) -> u32 {
    const POLYNOMIAL: u32 = 0x82f6_3b78;
    let shift_bit = |crc: u32, _| (crc >> 1) ^ ((crc & 1) * POLYNOMIAL);
    !bytes.iter().fold(!0, |crc, &byte| (0..8).fold(crc ^ u32::from(byte), shift_bit))
}

/// Replaces the placeholder's copy in shared memory with the file in the working directory. Returns its state.
pub unsafe fn load_from_volume() -> io::Result<DBState> {
    // Derives settings from a private copy. It exits with the server's own message if that is invalid.
    LocalProcessControlFile(true);
    // Finds that shared memory is initialized, and only switches back to the copy there.
    XLOGShmemInit();
    let mut bytes = [0; CONTROL_BYTES];
    File::open(CONTROL_FILE_PATH)?.read_exact(&mut bytes)?;
    if set_parameters_and_checksum(bytes) != bytes {
        return Err(io::Error::other(
            "pg_control has an invalid checksum, or other parameters than the zygote",
        ));
    }
    let mut is_found = false;
    // The server checks the size of an existing structure.
    let copy = ShmemInitStruct(c"Control File".as_ptr(), CONTROL_BYTES, &mut is_found);
    if !is_found {
        return Err(io::Error::other("shared memory has no structure named \"Control File\""));
    }
    copy.cast::<[u8; CONTROL_BYTES]>().write(bytes);
    Ok((*copy.cast::<ControlFileData>()).state)
}
