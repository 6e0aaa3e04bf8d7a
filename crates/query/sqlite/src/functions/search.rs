//! The functions that search one argument for another. SQLite's versions take quadratic time and
//! cannot be interrupted. `instr` and `replace` are linear here, and the others yield.
//!
//! Invariant: the results equal SQLite's, also for NUL characters and malformed UTF-8.

use std::{ffi::c_int, mem::MaybeUninit, slice};

use memchr::memmem;
use rusqlite::ffi::{self, sqlite3_context, sqlite3_value};

use crate::{SqlResult, coroutine, value::MAX_VALUE_BYTES};

/// The bytes that a search compares between two checks of the time slice.
const CHECK_INTERVAL_BYTES: usize = 64 << 10;

#[derive(Default)]
struct WorkCounter {
    unchecked_bytes: usize,
}

impl WorkCounter {
    /// Fails if the statement was cancelled.
    fn add_bytes(&mut self, byte_count: usize) -> SqlResult<()> {
        self.unchecked_bytes += byte_count;
        if self.unchecked_bytes < CHECK_INTERVAL_BYTES {
            return Ok(());
        }
        self.unchecked_bytes = 0;
        coroutine::yield_if_due()
    }
}

/// Returns `None` for NULL, and after a failed allocation, which fails the statement. The bytes are
/// valid until `value` is converted or freed.
unsafe fn get_text<'a>(value: *mut sqlite3_value) -> Option<&'a [u8]> {
    // SAFETY: the caller passes a live value.
    unsafe {
        let text = ffi::sqlite3_value_text(value);
        (!text.is_null())
            .then(|| slice::from_raw_parts(text, ffi::sqlite3_value_bytes(value) as usize))
    }
}

/// Like [`get_text`], for a blob.
unsafe fn get_blob<'a>(value: *mut sqlite3_value) -> &'a [u8] {
    // SAFETY: the caller passes a live value.
    unsafe {
        let blob = ffi::sqlite3_value_blob(value).cast::<u8>();
        if blob.is_null() {
            return &[];
        }
        slice::from_raw_parts(blob, ffi::sqlite3_value_bytes(value) as usize)
    }
}

/// A result in SQLite's memory, so that it is charged to the connection.
struct ResultBuffer {
    block: *mut MaybeUninit<u8>,
    capacity: usize,
    length: usize,
}

impl ResultBuffer {
    /// Sets the error of `call` if it returns `None`.
    unsafe fn allocate(call: *mut sqlite3_context, capacity: usize) -> Option<Self> {
        // SAFETY: the caller passes the running call.
        unsafe {
            if capacity > MAX_VALUE_BYTES as usize {
                ffi::sqlite3_result_error_toobig(call);
                return None;
            }
            // SQLite adds a terminator to text, and refuses an allocation of 0 bytes.
            let block = ffi::sqlite3_malloc64(capacity as u64 + 2);
            if block.is_null() {
                ffi::sqlite3_result_error_nomem(call);
                return None;
            }
            Some(Self { block: block.cast(), capacity, length: 0 })
        }
    }

    fn append_bytes(&mut self, bytes: &[u8]) {
        // SAFETY: the block is owned, and has at least `capacity` bytes.
        let block = unsafe { slice::from_raw_parts_mut(self.block, self.capacity) };
        block[self.length..][..bytes.len()].write_copy_of_slice(bytes);
        self.length += bytes.len();
    }

    /// Returns the block, which the caller must free, and its initialized length.
    fn into_parts<T>(self) -> (*const T, c_int) {
        let buffer = std::mem::ManuallyDrop::new(self);
        (buffer.block.cast(), buffer.length as c_int)
    }
}

impl Drop for ResultBuffer {
    fn drop(&mut self) {
        // SAFETY: the block is owned.
        unsafe { ffi::sqlite3_free(self.block.cast()) }
    }
}

fn is_continuation(byte: u8) -> bool {
    byte & 0xc0 == 0x80
}

fn truncate_at_nul(text: &[u8]) -> &[u8] {
    &text[..memchr::memchr(0, text).unwrap_or(text.len())]
}

/// A lead byte takes all the continuation bytes that follow it. Any other byte stands alone.
fn split_characters(mut text: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (&first_byte, remainder) = text.split_first()?;
        let continuation_count = match first_byte {
            0xc0.. => remainder.iter().take_while(|&&byte| is_continuation(byte)).count(),
            _ => 0,
        };
        text.split_off(..1 + continuation_count)
    })
}

fn decode_character(character: &[u8]) -> u32 {
    let first_byte = character[0];
    if first_byte < 0xc0 {
        return first_byte.into();
    }
    let first_bits = u32::from(first_byte) & (0x7f >> first_byte.leading_ones());
    match character[1..].iter().fold(first_bits, |bits, &byte| bits << 6 | u32::from(byte & 0x3f)) {
        ..0x80 | 0xd800..0xe000 => char::REPLACEMENT_CHARACTER.into(),
        code_point => code_point,
    }
}

/// Returns the character position from 1, or 0 without a match.
fn find_text(haystack: &[u8], needle: &[u8]) -> usize {
    // Except at the start, no match begins inside a character.
    if needle.first().is_some_and(|&byte| is_continuation(byte)) {
        return haystack.starts_with(needle).into();
    }
    match memmem::find(haystack, needle) {
        None => 0,
        Some(0) => 1,
        Some(index) => {
            1 + haystack[1..=index].iter().filter(|&&byte| !is_continuation(byte)).count()
        }
    }
}

/// `instr(haystack, needle)`
pub(super) unsafe extern "C" fn return_position(
    call: *mut sqlite3_context,
    _argument_count: c_int,
    arguments: *mut *mut sqlite3_value,
) {
    // SAFETY: SQLite passes two arguments. Each copy is freed after its last use.
    unsafe {
        let values = [*arguments, *arguments.add(1)];
        let search_text = |[haystack, needle]: [*mut sqlite3_value; 2]| {
            Some(find_text(get_text(haystack)?, get_text(needle)?))
        };
        let position = match values.map(|value| ffi::sqlite3_value_type(value)) {
            [ffi::SQLITE_NULL, _] | [_, ffi::SQLITE_NULL] => return,
            [ffi::SQLITE_BLOB, ffi::SQLITE_BLOB] => {
                let index = memmem::find(get_blob(values[0]), get_blob(values[1]));
                Some(index.map_or(0, |index| index + 1))
            }
            // A conversion to text would change the blob for its next reader.
            [ffi::SQLITE_BLOB, _] | [_, ffi::SQLITE_BLOB] => {
                let copies = values.map(|value| ffi::sqlite3_value_dup(value));
                let position = search_text(copies);
                copies.into_iter().for_each(|copy| ffi::sqlite3_value_free(copy));
                position
            }
            _ => search_text(values),
        };
        match position {
            Some(position) => ffi::sqlite3_result_int64(call, position as i64),
            None => ffi::sqlite3_result_error_nomem(call),
        }
    }
}

/// `replace(text, pattern, replacement)`
pub(super) unsafe extern "C" fn return_replaced_text(
    call: *mut sqlite3_context,
    _argument_count: c_int,
    arguments: *mut *mut sqlite3_value,
) {
    // SAFETY: SQLite passes three arguments, and takes ownership of the block.
    unsafe {
        let Some(text) = get_text(*arguments) else { return };
        let Some(pattern) = get_text(*arguments.add(1)) else { return };
        if matches!(pattern, [] | [0, ..]) {
            return copy_text_to_result(call, text);
        }
        let Some(replacement) = get_text(*arguments.add(2)) else { return };
        let finder = memmem::Finder::new(pattern);
        let match_count = finder.find_iter(text).count();
        let length = text.len() - match_count * pattern.len() + match_count * replacement.len();
        let Some(mut buffer) = ResultBuffer::allocate(call, length) else { return };
        let mut copied_length = 0;
        for index in finder.find_iter(text).take(match_count) {
            buffer.append_bytes(&text[copied_length..index]);
            buffer.append_bytes(replacement);
            copied_length = index + pattern.len();
        }
        buffer.append_bytes(&text[copied_length..]);
        let (block, length) = buffer.into_parts();
        ffi::sqlite3_result_text(call, block, length, Some(ffi::sqlite3_free));
    }
}

unsafe fn copy_text_to_result(call: *mut sqlite3_context, text: &[u8]) {
    let (start, length) = (text.as_ptr().cast(), text.len() as c_int);
    // SAFETY: the caller passes the running call, and SQLite copies the text.
    unsafe { ffi::sqlite3_result_text(call, start, length, ffi::SQLITE_TRANSIENT()) }
}

/// Applies `strip` with the first of `characters` that it accepts, until it accepts none.
fn strip_characters<'a>(
    mut text: &'a [u8],
    characters: &[u8],
    strip: impl Fn(&'a [u8], &[u8]) -> Option<&'a [u8]>,
) -> SqlResult<&'a [u8]> {
    let mut work = WorkCounter::default();
    while let Some(remainder) =
        split_characters(characters).find_map(|character| strip(text, character))
    {
        text = remainder;
        work.add_bytes(characters.len())?;
    }
    Ok(text)
}

/// `ltrim`, `rtrim` and `trim`, each with the arguments `(text, characters)`.
pub(super) unsafe extern "C" fn return_trimmed_text<
    const TRIMS_START: bool,
    const TRIMS_END: bool,
>(
    call: *mut sqlite3_context,
    _argument_count: c_int,
    arguments: *mut *mut sqlite3_value,
) {
    // SAFETY: SQLite passes two arguments.
    unsafe {
        let Some(text) = get_text(*arguments) else { return };
        let Some(characters) = get_text(*arguments.add(1)).map(truncate_at_nul) else { return };
        let mut result = Ok(text);
        if TRIMS_START {
            result = strip_characters(text, characters, |text, prefix| text.strip_prefix(prefix));
        }
        if TRIMS_END && let Ok(text) = result {
            result = strip_characters(text, characters, |text, suffix| text.strip_suffix(suffix));
        }
        match result {
            Ok(text) => copy_text_to_result(call, text),
            Err(_) => ffi::sqlite3_result_error_code(call, ffi::SQLITE_INTERRUPT),
        }
    }
}

/// Returns whether `text` consists of pairs of digits and of `separators`.
fn decode_digits(text: &[u8], separators: &[u8], buffer: &mut ResultBuffer) -> SqlResult<bool> {
    let parse_digit = |character: &[u8]| char::from(character[0]).to_digit(16);
    let (mut characters, mut work) = (split_characters(text), WorkCounter::default());
    while let Some(character) = characters.next() {
        if let Some(high_digit) = parse_digit(character) {
            let Some(low_digit) = characters.next().and_then(parse_digit) else { return Ok(false) };
            buffer.append_bytes(&[(high_digit << 4 | low_digit) as u8]);
            continue;
        }
        let code_point = decode_character(character);
        if !split_characters(separators).any(|separator| decode_character(separator) == code_point)
        {
            return Ok(false);
        }
        work.add_bytes(separators.len())?;
    }
    Ok(true)
}

/// `unhex(text, separators)`
pub(super) unsafe extern "C" fn return_decoded_blob(
    call: *mut sqlite3_context,
    _argument_count: c_int,
    arguments: *mut *mut sqlite3_value,
) {
    // SAFETY: SQLite passes two arguments, and takes ownership of the block.
    unsafe {
        let Some(text) = get_text(*arguments).map(truncate_at_nul) else { return };
        let Some(separators) = get_text(*arguments.add(1)) else { return };
        let Some(mut buffer) = ResultBuffer::allocate(call, text.len() / 2) else { return };
        match decode_digits(text, separators, &mut buffer) {
            Ok(true) => {
                let (block, length) = buffer.into_parts();
                ffi::sqlite3_result_blob(call, block, length, Some(ffi::sqlite3_free));
            }
            Ok(false) => {}
            Err(_) => ffi::sqlite3_result_error_code(call, ffi::SQLITE_INTERRUPT),
        }
    }
}
