//! Replaces the built-in functions through which one connection could affect another.

mod math;
mod search;

use std::{ffi::c_int, ptr, slice};

use rusqlite::ffi;

pub use self::math::provide_math_functions;
use crate::{coroutine, value::MAX_VALUE_BYTES};

const RANDOM_CHUNK_BYTES: usize = 64 << 10;

/// # Safety
///
/// `database` must be open. A failure is an allocation failure, which its context records.
pub(crate) unsafe fn replace_functions(database: *mut ffi::sqlite3) {
    type Function =
        unsafe extern "C" fn(*mut ffi::sqlite3_context, c_int, *mut *mut ffi::sqlite3_value);
    // `fts3_tokenizer` returns and accepts memory addresses. The authorizer alone cannot refuse it,
    // because it does not see the expressions of a schema.
    let functions: [(_, c_int, c_int, Option<Function>); 11] = [
        (c"load_extension", 1, 0, None),
        (c"load_extension", 2, 0, None),
        (c"fts3_tokenizer", 1, 0, None),
        (c"fts3_tokenizer", 2, 0, None),
        (c"randomblob", 1, 0, Some(return_random_blob)),
        (c"instr", 2, ffi::SQLITE_DETERMINISTIC, Some(search::return_position)),
        (c"replace", 3, ffi::SQLITE_DETERMINISTIC, Some(search::return_replaced_text)),
        (c"ltrim", 2, ffi::SQLITE_DETERMINISTIC, Some(search::return_trimmed_text::<true, false>)),
        (c"rtrim", 2, ffi::SQLITE_DETERMINISTIC, Some(search::return_trimmed_text::<false, true>)),
        (c"trim", 2, ffi::SQLITE_DETERMINISTIC, Some(search::return_trimmed_text::<true, true>)),
        (c"unhex", 2, ffi::SQLITE_DETERMINISTIC, Some(search::return_decoded_blob)),
    ];
    for (name, argument_count, flags, function) in functions {
        let flags = flags | ffi::SQLITE_UTF8 | ffi::SQLITE_INNOCUOUS;
        // SAFETY: by this function's contract.
        unsafe {
            ffi::sqlite3_create_function_v2(
                database,
                name.as_ptr(),
                argument_count,
                flags,
                ptr::null_mut(),
                function,
                None,
                None,
                None,
            )
        };
    }
}

/// SQLite's own version holds a process-wide mutex, which every write transaction needs, until it has
/// filled the blob.
unsafe extern "C" fn return_random_blob(
    call: *mut ffi::sqlite3_context,
    _argument_count: c_int,
    arguments: *mut *mut ffi::sqlite3_value,
) {
    // SAFETY: SQLite passes one argument, and takes ownership of the initialized block.
    unsafe {
        let length = ffi::sqlite3_value_int64(*arguments).max(1);
        if length > MAX_VALUE_BYTES.into() {
            return ffi::sqlite3_result_error_toobig(call);
        }
        let block = ffi::sqlite3_malloc64(length as u64);
        if block.is_null() {
            return ffi::sqlite3_result_error_nomem(call);
        }
        for start in (0..length as usize).step_by(RANDOM_CHUNK_BYTES) {
            if start > 0 && coroutine::yield_if_due().is_err() {
                ffi::sqlite3_free(block);
                return ffi::sqlite3_result_error_code(call, ffi::SQLITE_INTERRUPT);
            }
            let chunk_bytes = RANDOM_CHUNK_BYTES.min(length as usize - start);
            let chunk = block.cast::<u8>().add(start);
            chunk.write_bytes(0, chunk_bytes);
            fill_randomly(slice::from_raw_parts_mut(chunk, chunk_bytes));
        }
        ffi::sqlite3_result_blob64(call, block, length as u64, Some(ffi::sqlite3_free));
    }
}

// Never inlined: the generator is thread-local.
#[inline(never)]
fn fill_randomly(bytes: &mut [u8]) {
    // `rand::fill` copies four bytes at a time.
    let (mut random, (words, rest)) = (rand::rng(), bytes.as_chunks_mut());
    words.fill_with(|| rand::Rng::next_u64(&mut random).to_le_bytes());
    rand::fill(rest);
}
