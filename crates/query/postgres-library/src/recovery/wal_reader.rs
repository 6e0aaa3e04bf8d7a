//! Reads the WAL ahead of the replay, with the server's own decoder and validation.

use std::{
    ffi::{c_char, c_int},
    fs::File,
    os::unix::fs::FileExt,
    ptr, slice,
};

use crate::{
    bindings::*,
    server::{IO_ERROR, raise_error},
};

/// Only an archive recovery would begin another timeline.
const TIMELINE_ID: TimeLineID = 1;

/// Calls `visit` for each record from `start_position` up to the first invalid one.
pub unsafe fn visit_records(
    start_position: XLogRecPtr,
    visit: impl Fn(*const DecodedXLogRecord) + Copy,
) {
    let mut routine =
        XLogReaderRoutine { page_read: Some(read_page), segment_open: None, segment_close: None };
    let reader = XLogReaderAllocate(wal_segment_size, ptr::null(), &mut routine, ptr::null_mut());
    if reader.is_null() {
        raise_error(IO_ERROR, "cannot allocate a WAL reader");
    }
    XLogBeginRead(reader, start_position);
    while !XLogReadRecord(reader, &mut ptr::null_mut()).is_null() {
        visit((*reader).record);
    }
    XLogReaderFree(reader);
}

/// Returns the number of bytes read, or -1.
unsafe extern "C" fn read_page(
    _: *mut XLogReaderState,
    position: XLogRecPtr,
    _: c_int,
    _: XLogRecPtr,
    buffer: *mut c_char,
) -> c_int {
    let segment_bytes = wal_segment_size as u32;
    let (high_bits, low_bits) = (position >> 32, position as u32);
    let path = format!("pg_wal/{TIMELINE_ID:08X}{high_bits:08X}{:08X}", low_bits / segment_bytes);
    let page = slice::from_raw_parts_mut(buffer.cast(), XLOG_BLCKSZ as usize);
    let read = |file: File| file.read_exact_at(page, (low_bits % segment_bytes).into());
    File::open(path).and_then(read).map_or(-1, |()| XLOG_BLCKSZ as c_int)
}
