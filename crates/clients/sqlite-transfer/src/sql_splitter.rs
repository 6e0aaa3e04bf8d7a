//! Splits a script into statements as it is read, in time linear in its length.
//!
//! The scanner finds the semicolons outside quotes and comments. SQLite itself decides whether one
//! ends the statement or lies in the body of a trigger.

use std::ffi::CString;

use anyhow::{Result, anyhow, ensure};

/// How much of a script a caller reads at a time.
pub const INPUT_CHUNK_BYTES: usize = 256 * 1024;
pub const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// Stops an unterminated quote from loading the rest of the script into memory.
pub const MAX_STATEMENT_BYTES: usize = 64 * 1024 * 1024;
/// The prefix of a statement can be valid SQL with another effect.
pub const UNTERMINATED_STATEMENT_MESSAGE: &str =
    "the script may be truncated: its last statement has no semicolon; add one if it is complete";

#[derive(Debug, PartialEq, Eq)]
pub struct ScriptStatement {
    pub sql: String,
    /// The line of its first token, from 1.
    pub line_number: usize,
}

#[derive(Default)]
pub struct StatementSplitter {
    buffer: Vec<u8>,
    /// The index in `buffer` of the next byte to scan.
    offset: usize,
    /// The newlines before `offset`.
    newline_count: usize,
    /// What ends the quote or comment that `offset` lies in.
    terminator: Option<&'static [u8]>,
    /// The offset and line number of the current statement's first token.
    statement_start: Option<(usize, usize)>,
    is_input_complete: bool,
}

impl StatementSplitter {
    /// An empty `chunk` marks the end of the input.
    pub fn add_input(&mut self, chunk: &[u8]) {
        let start = self.statement_start.as_mut().map(|(start, _)| std::mem::take(start));
        let consumed_bytes = start.unwrap_or(self.offset);
        self.buffer.drain(..consumed_bytes);
        self.offset -= consumed_bytes;
        self.buffer.extend_from_slice(chunk);
        self.is_input_complete = chunk.is_empty();
    }

    pub(crate) fn get_unscanned_input(&self) -> &[u8] {
        &self.buffer[self.offset..]
    }

    /// Returns `None` if the next statement needs more input, or after the last one.
    pub fn take_statement(&mut self) -> Result<Option<ScriptStatement>> {
        while let Some(token_length) = self.scan_token()? {
            let is_semicolon = self.terminator.is_none() && self.buffer[self.offset] == b';';
            self.newline_count += usize::from(self.buffer[self.offset] == b'\n');
            self.offset += token_length;
            if is_semicolon && let Some(statement) = self.decode_statement()? {
                let sql = CString::new(statement.sql.as_str())?;
                // SAFETY: `sql` is a NUL-terminated string that outlives the call.
                if unsafe { rusqlite::ffi::sqlite3_complete(sql.as_ptr()) } != 0 {
                    self.statement_start = None;
                    return Ok(Some(statement));
                }
            }
        }
        if let Some((start, line_number)) = self.statement_start {
            ensure!(
                self.offset - start <= MAX_STATEMENT_BYTES,
                "line {line_number}: the statement exceeds {MAX_STATEMENT_BYTES} bytes"
            );
        }
        if !self.is_input_complete {
            return Ok(None);
        }
        let last_statement = self.decode_statement()?;
        self.statement_start = None;
        Ok(last_statement)
    }

    /// Updates the state for the token at `offset` and returns its length, or `None` if the input so
    /// far ends before or within it.
    fn scan_token(&mut self) -> Result<Option<usize>> {
        let remainder = &self.buffer[self.offset..];
        let is_partial_token =
            matches!(remainder, b"-" | b"/" | b"*" | b"\r" | b"\xef" | b"\xef\xbb");
        if remainder.is_empty() || (is_partial_token && !self.is_input_complete) {
            return Ok(None);
        }
        if let Some(terminator) = self.terminator {
            // SQLite would skip the rest of a script whose lines end in CR, and report nothing.
            ensure!(
                terminator != b"\n"
                    || !matches!(remainder, [b'\r', next, ..] if !b"\r\n".contains(next)),
                "line {}: a carriage return does not end a -- comment; convert the line endings to LF or CRLF",
                self.newline_count + 1
            );
            let closed = self.terminator.take_if(|_| remainder.starts_with(terminator));
            return Ok(Some(closed.map_or(1, <[u8]>::len)));
        }
        // A doubled quote inside a string scans as two adjacent strings.
        let (terminator, length): (Option<&[u8]>, _) = match remainder {
            [b'-', b'-', ..] => (Some(b"\n"), 2),
            [b'/', b'*', ..] => (Some(b"*/"), 2),
            [b' ' | b'\t' | b'\n' | b'\x0c' | b'\r' | b';', ..] => (None, 1),
            _ if remainder.starts_with(BYTE_ORDER_MARK) => (None, BYTE_ORDER_MARK.len()),
            _ => {
                self.statement_start.get_or_insert((self.offset, self.newline_count + 1));
                match remainder[0] {
                    b'\'' => (Some(b"'"), 1),
                    b'"' => (Some(b"\""), 1),
                    b'`' => (Some(b"`"), 1),
                    b'[' => (Some(b"]"), 1),
                    _ => (None, 1),
                }
            }
        };
        self.terminator = terminator;
        Ok(Some(length))
    }

    fn decode_statement(&self) -> Result<Option<ScriptStatement>> {
        let Some((start, line_number)) = self.statement_start else { return Ok(None) };
        let sql = (str::from_utf8(&self.buffer[start..self.offset]).ok())
            .filter(|sql| !sql.contains('\0'))
            .ok_or_else(|| {
                anyhow!("line {line_number}: the statement is not UTF-8 text; convert the input to UTF-8")
            })?;
        Ok(Some(ScriptStatement { sql: sql.to_owned(), line_number }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn split_script(script: &[u8], chunk_length: usize) -> Result<Vec<(usize, String)>> {
        let (mut splitter, mut statements) = (StatementSplitter::default(), Vec::new());
        for chunk in script.chunks(chunk_length).chain([&[][..]]) {
            splitter.add_input(chunk);
            while let Some(statement) = splitter.take_statement()? {
                statements.push((statement.line_number, statement.sql));
            }
        }
        Ok(statements)
    }

    #[test]
    fn split_script_at_every_chunk_length() {
        let trigger =
            "CREATE TRIGGER x AFTER INSERT ON t BEGIN\r\nSELECT CASE 1 WHEN 1 THEN 2 END; END;";
        let quotes = "SELECT 'it''s;\n--', \"a;\", `b;`, [c;], 6/2*1-1 /*;**/;";
        let script =
            format!("\u{feff}-- a;'\r\n;; /* ; */{quotes}\r\n{trigger}\nSELECT 'ü' -- end");
        let expected_statements = [(2, quotes), (4, trigger), (6, "SELECT 'ü' -- end")]
            .map(|(line_number, sql)| (line_number, sql.to_owned()));
        for chunk_length in 1..=script.len() {
            assert_eq!(split_script(script.as_bytes(), chunk_length).unwrap(), expected_statements);
        }
    }

    #[test]
    fn skip_script_without_statements() {
        assert_eq!(split_script(b" ;\n-- a\n/* b", 4).unwrap(), []);
    }

    #[test]
    fn reject_comment_that_ends_in_a_carriage_return() {
        for chunk_length in 1..8 {
            let error = split_script(b"-- a\rSELECT 1;\r", chunk_length).unwrap_err();
            assert!(error.to_string().contains("line endings"), "{error}");
        }
    }

    #[test]
    fn reject_input_that_is_not_utf8_text() {
        for script in [&b"\xff\xfeS\0E\0;\0"[..], b"SELECT '\xe4';", b"SELECT 1\0;"] {
            assert!(split_script(script, 3).unwrap_err().to_string().contains("UTF-8"));
        }
    }
}
