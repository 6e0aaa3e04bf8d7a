//! Splits a PostgreSQL script into statements as it is read, by the rules that `psql` uses.

use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use pagefork_sqlite_transfer::sql_splitter::{BYTE_ORDER_MARK, MAX_STATEMENT_BYTES};

/// A statement in the session's `client_encoding`.
pub struct EncodedStatement {
    pub bytes: Vec<u8>,
    pub line_number: usize,
}

#[derive(Default)]
pub struct PostgresSplitter {
    buffer: Vec<u8>,
    /// The index in `buffer` of the next token.
    offset: usize,
    /// The newlines before `offset`.
    newline_count: usize,
    scan: TokenScan,
    statement: Option<OpenStatement>,
    is_input_complete: bool,
    /// Whether `standard_conforming_strings` is off, if that is known for the current statement.
    has_backslash_escapes: Option<bool>,
    /// Whether the last chunk has a backslash before a quote or at its end.
    has_ambiguous_quote: bool,
}

/// Where the scan of an incomplete token continues, so that a literal of many chunks is read once.
#[derive(Default)]
struct TokenScan {
    length: usize,
    nested_comment_count: usize,
    /// The bytes that start a character whose next byte can equal a backslash.
    lead_bytes: &'static [RangeInclusive<u8>],
}

#[derive(Default)]
struct OpenStatement {
    start: usize,
    line_number: usize,
    parenthesis_depth: usize,
    /// Of `BEGIN ATOMIC` and the `CASE` expressions in it.
    block_depth: usize,
    follows_begin: bool,
}

impl PostgresSplitter {
    /// An empty `chunk` marks the end of the input.
    pub fn add_input(&mut self, chunk: &[u8]) {
        let start = self.statement.as_mut().map(|statement| std::mem::take(&mut statement.start));
        let consumed_bytes = start.unwrap_or(self.offset);
        self.buffer.drain(..consumed_bytes);
        self.offset -= consumed_bytes;
        self.buffer.extend_from_slice(chunk);
        self.is_input_complete = chunk.is_empty();
        self.has_ambiguous_quote =
            chunk.ends_with(b"\\") || chunk.windows(2).any(|bytes| bytes == b"\\'");
    }

    /// Returns whether [`Self::set_backslash_escapes`] must precede [`Self::take_statement`].
    pub fn needs_backslash_escapes(&self) -> bool {
        self.has_ambiguous_quote
            && self.has_backslash_escapes.is_none()
            && !self.buffer[self.offset..].trim_ascii_start().is_empty()
    }

    pub fn set_backslash_escapes(&mut self, has_backslash_escapes: bool) {
        self.has_backslash_escapes = Some(has_backslash_escapes);
    }

    /// Applies to the current statement.
    pub fn set_encoding(&mut self, encoding: &str) {
        self.scan.lead_bytes = match encoding {
            "SJIS" | "SHIFT_JIS_2004" => &[0x80..=0xa0, 0xe0..=0xff],
            "BIG5" | "GB18030" | "GBK" | "JOHAB" | "UHC" => &[0x80..=0xff],
            _ => &[],
        };
    }

    /// Returns whether all input so far has been scanned and belongs to no open statement.
    pub fn is_between_statements(&self) -> bool {
        self.statement.is_none() && self.offset == self.buffer.len()
    }

    /// Returns `None` if the next statement needs more input, or after the last one.
    pub fn take_statement(&mut self) -> Result<Option<EncodedStatement>> {
        while let rest @ [_, ..] = &self.buffer[self.offset..] {
            let length = match (rest[0], self.has_backslash_escapes) {
                (b'\'', Some(true)) => measure_escape_string(rest, 1, &mut self.scan),
                _ => measure_token(rest, &mut self.scan),
            };
            let length = match length {
                // A token that ends otherwise may continue in the next chunk.
                Some(length) if length < rest.len() || b";\n".contains(&rest[length - 1]) => length,
                _ if self.is_input_complete => rest.len(),
                _ => {
                    let size_bytes = self.buffer.len();
                    ensure!(
                        size_bytes <= MAX_STATEMENT_BYTES,
                        "a statement exceeds {MAX_STATEMENT_BYTES} bytes; a quote may be unterminated"
                    );
                    return Ok(None);
                }
            };
            let (token, start, line_number) =
                (&rest[..length], self.offset, self.newline_count + 1);
            self.offset += length;
            self.scan = TokenScan { lead_bytes: self.scan.lead_bytes, ..Default::default() };
            self.newline_count += token.iter().filter(|&&byte| byte == b'\n').count();
            if is_separator(token) || token == b";" && self.statement.is_none() {
                continue;
            }
            let open_statement = || OpenStatement { start, line_number, ..Default::default() };
            if self.statement.get_or_insert_with(open_statement).add_token(token) {
                return Ok(self.close_statement());
            }
        }
        Ok(if self.is_input_complete { self.close_statement() } else { None })
    }

    fn close_statement(&mut self) -> Option<EncodedStatement> {
        let OpenStatement { start, line_number, .. } = self.statement.take()?;
        (self.has_backslash_escapes, self.scan.lead_bytes) = (None, &[]);
        Some(EncodedStatement { bytes: self.buffer[start..self.offset].to_vec(), line_number })
    }
}

impl OpenStatement {
    /// Returns whether `token` ends the statement.
    fn add_token(&mut self, token: &[u8]) -> bool {
        let is_word = |word: &str| token.eq_ignore_ascii_case(word.as_bytes());
        let follows_begin = std::mem::replace(&mut self.follows_begin, is_word("begin"));
        match token {
            b";" => return self.parenthesis_depth == 0 && self.block_depth == 0,
            b"(" => self.parenthesis_depth += 1,
            b")" => self.parenthesis_depth = self.parenthesis_depth.saturating_sub(1),
            _ if follows_begin && is_word("atomic") || self.block_depth > 0 && is_word("case") => {
                self.block_depth += 1;
            }
            _ if is_word("end") => self.block_depth = self.block_depth.saturating_sub(1),
            _ => {}
        }
        false
    }
}

/// Returns the tokens of one statement, without white space and comments.
pub fn list_tokens(mut sql: &str) -> impl Iterator<Item = &str> {
    let take_token = move || {
        let text = Some(sql.as_bytes()).filter(|text| !text.is_empty())?;
        let token;
        (token, sql) =
            sql.split_at(measure_token(text, &mut TokenScan::default()).unwrap_or(text.len()));
        Some(token)
    };
    std::iter::from_fn(take_token).filter(|token| !is_separator(token.as_bytes()))
}

/// Returns the tokens before the final semicolon, with keywords and unquoted names in lower case.
pub fn split_keywords(sql: &str) -> Vec<String> {
    let fold_case = |token: &str| match token.ends_with(['\'', '"']) || token.starts_with('$') {
        true => token.to_owned(),
        false => token.to_ascii_lowercase(),
    };
    let mut tokens = Vec::from_iter(list_tokens(sql).map(fold_case));
    tokens.pop_if(|token| token == ";");
    tokens
}

/// An unterminated block comment is not one, so that the server reports it.
fn is_separator(token: &[u8]) -> bool {
    let is_comment = token.starts_with(b"--") || token.starts_with(b"/*") && token.ends_with(b"*/");
    // Since version 16, a vertical tab is white space too.
    is_comment || token[0].is_ascii_whitespace() || token == b"\x0b" || token == BYTE_ORDER_MARK
}

fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

/// Returns the length of the token that starts `text`, or `None` if it does not end there.
fn measure_token(text: &[u8], scan: &mut TokenScan) -> Option<usize> {
    let mut find_end = |start: usize, terminator: &[u8]| {
        let start = start.max(scan.length);
        let index = text[start..].windows(terminator.len()).position(|bytes| bytes == terminator);
        scan.length = index.map_or(text.len().saturating_sub(terminator.len()), |it| start + it);
        index.map(|_| scan.length + terminator.len())
    };
    match text {
        [b'-', b'-', ..] => text.iter().position(|byte| b"\r\n".contains(byte)),
        [b'/', b'*', ..] => measure_block_comment(text, scan),
        [b'e' | b'E', b'\'', ..] => measure_escape_string(text, 2, scan),
        // A doubled quote reads as two adjacent tokens.
        [b'\'' | b'"', ..] => find_end(1, &text[..1]),
        [b'$', b'0'..=b'9', ..] => Some(1),
        [b'$', rest @ ..] => {
            let tag_length = rest.iter().position(|&byte| !is_word_byte(byte))?;
            let delimiter = &text[..tag_length + 2];
            if rest[tag_length] == b'$' { find_end(delimiter.len(), delimiter) } else { Some(1) }
        }
        _ if text.starts_with(BYTE_ORDER_MARK) => Some(BYTE_ORDER_MARK.len()),
        _ if is_word_byte(text[0]) => {
            text.iter().position(|&byte| !is_word_byte(byte) && byte != b'$')
        }
        _ => Some(1),
    }
}

fn measure_block_comment(text: &[u8], scan: &mut TokenScan) -> Option<usize> {
    let TokenScan { length, nested_comment_count, .. } = scan;
    *length = (*length).max(2);
    loop {
        match text.get(*length..*length + 2)? {
            b"*/" if *nested_comment_count == 0 => return Some(*length + 2),
            b"*/" => (*length, *nested_comment_count) = (*length + 2, *nested_comment_count - 1),
            b"/*" => (*length, *nested_comment_count) = (*length + 2, *nested_comment_count + 1),
            _ => *length += 1,
        }
    }
}

fn measure_escape_string(
    text: &[u8],
    prefix_length: usize,
    TokenScan { length, lead_bytes, .. }: &mut TokenScan,
) -> Option<usize> {
    *length = (*length).max(prefix_length);
    loop {
        match text.get(*length..)? {
            [] => return None,
            [b'\\', ..] | [b'\'', b'\'', ..] => *length += 2,
            [b'\'', ..] => return Some(*length + 1),
            [byte, ..] if lead_bytes.iter().any(|range| range.contains(byte)) => *length += 2,
            _ => *length += 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn split_script_in_any_chunks() {
        let statements = [
            "SELECT 'a;''b', \"c;\", E'd''\\';', a$b$, $1;",
            "DO $tag$ BEGIN PERFORM $$;$$; END $tag$;",
            "CREATE RULE r AS ON INSERT TO t DO (NOTIFY a; NOTIFY b);",
            "CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; END;",
            "BEGIN;",
            "SELECT /* ; /* ; */ ; */ 1 -- ;\n;",
            "END",
        ];
        let script = format!("\u{feff}{}", statements.join(" ; -- comment\r\n"));
        for chunk_bytes in [1, 2, 3, 7, script.len()] {
            let (mut splitter, mut results) = (PostgresSplitter::default(), Vec::new());
            for chunk in script.as_bytes().chunks(chunk_bytes).chain([&[][..]]) {
                splitter.add_input(chunk);
                results.extend(std::iter::from_fn(|| splitter.take_statement().unwrap()));
            }
            assert_eq!(
                Vec::from_iter(results.iter().map(|result| &result.bytes)),
                statements.map(str::as_bytes)
            );
            assert_eq!(results[6].line_number, 8);
        }
    }

    #[test]
    fn follow_standard_conforming_strings() {
        // The setting is off for those with an odd index.
        let statements =
            [r"SELECT 'a\';", r"SELECT 'a\n\\\'; b', '\\';", r"SELECT '\';", r"SELECT '\'';"];
        let script = statements.concat();
        for chunk_bytes in 1..=script.len() {
            let (mut splitter, mut results) = (PostgresSplitter::default(), Vec::new());
            for chunk in script.as_bytes().chunks(chunk_bytes).chain([&[][..]]) {
                splitter.add_input(chunk);
                loop {
                    if splitter.needs_backslash_escapes() {
                        splitter.set_backslash_escapes(results.len() % 2 == 1);
                    }
                    let Some(statement) = splitter.take_statement().unwrap() else { break };
                    results.push(String::from_utf8(statement.bytes).unwrap());
                }
            }
            assert_eq!(results, statements, "chunk_bytes={chunk_bytes}");
        }
    }

    #[test]
    fn resume_the_scan_of_a_long_token() {
        const LINE: &[u8] = b"one line of a stored document\n";
        for opening in ["'", "E'", "$tag$", "/* /*"] {
            let mut splitter = PostgresSplitter::default();
            for chunk in [b"SELECT ", opening.as_bytes()].into_iter().chain([LINE; 100]) {
                splitter.add_input(chunk);
                assert!(splitter.take_statement().unwrap().is_none());
            }
            assert!(splitter.scan.length > 99 * LINE.len(), "opening={opening}");
        }
    }
}
