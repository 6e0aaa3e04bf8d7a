//! Filters the commands of a replication connection. The server has no hook for them, and permits physical
//! replication to every role that may use a logical slot.
//!
//! Invariant: no command reaches the server that sends files or raw WAL, which contain password verifiers.

use std::io;

use bytes::Bytes;
use futures_util::stream;
use pagefork_platform::Stream;
use tokio_util::io::StreamReader;

use crate::wire::{encode_message, encode_query, read_bounded_message};

const QUERY: u8 = b'Q';
/// The longest messages are the queries with which a subscriber lists its publications' tables.
const MAX_MESSAGE_BYTES: u32 = 256 << 10;
/// It replaces a refused command, so that the error has its place among the server's responses.
const REFUSAL: &[u8] = b"DO $$ BEGIN RAISE feature_not_supported USING MESSAGE =
    'physical replication and base backups are not supported; use a logical slot, or fork the branch'; END $$";

/// Returns `client` without its refused commands. A longer message than [`MAX_MESSAGE_BYTES`] ends it.
pub fn filter_commands(client: Box<dyn Stream>) -> Box<dyn Stream> {
    let (reader, writer) = tokio::io::split(client);
    let messages = stream::unfold(reader, async |mut reader| {
        let (message_type, body) =
            read_bounded_message(&mut reader, MAX_MESSAGE_BYTES).await.ok()?;
        let message = match message_type {
            QUERY if !is_permitted(&body) => encode_query(REFUSAL),
            _ => encode_message(message_type, &body),
        };
        Some((io::Result::Ok(Bytes::from(message)), reader))
    });
    let messages = Box::pin(futures_util::StreamExt::fuse(messages));
    Box::new(tokio::io::join(StreamReader::new(messages), writer))
}

/// The server selects a command by its first token. repl_scanner.l has no comments, and its keywords are in upper case.
fn is_permitted(query: &[u8]) -> bool {
    // Unlike the server, `u8::is_ascii_whitespace` omits the vertical tab.
    let words = query.split(|&byte| byte <= b' ').filter(|word| !word.is_empty());
    let words = Vec::from_iter(words.take(4));
    let Some(first_word) = words.first() else { return true };
    let length = first_word.iter().take_while(|&&byte| is_name_byte(byte)).count();
    let (keyword, suffix) = first_word.split_at(length);
    match (keyword, &words[1..]) {
        // The server converts the query from the client's encoding before it scans it.
        _ if suffix.first().is_some_and(|byte| !byte.is_ascii()) => false,
        (b"BASE_BACKUP" | b"UPLOAD_MANIFEST", _) => false,
        (b"START_REPLICATION", [b"SLOT", name, b"LOGICAL", ..])
        | (b"CREATE_REPLICATION_SLOT", [name, b"LOGICAL", ..] | [name, b"TEMPORARY", b"LOGICAL"]) => {
            suffix.is_empty() && is_slot_name(name)
        }
        (b"START_REPLICATION" | b"CREATE_REPLICATION_SLOT", _) => false,
        _ => true,
    }
}

fn is_name_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_'
}

fn is_slot_name(word: &[u8]) -> bool {
    let name = word.strip_prefix(b"\"").and_then(|rest| rest.strip_suffix(b"\"")).unwrap_or(word);
    name.iter().all(|&byte| byte.is_ascii() && byte != b'"')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn permit_only_logical_replication() {
        for (query, expected_result) in [
            ("", true),
            ("IDENTIFY_SYSTEM", true),
            ("SELECT 'BASE_BACKUP', 'é'", true),
            ("DROP_REPLICATION_SLOT a WAIT", true),
            ("CREATE_REPLICATION_SLOT \"a\" LOGICAL pgoutput (SNAPSHOT 'use')", true),
            ("CREATE_REPLICATION_SLOT a TEMPORARY LOGICAL pgoutput", true),
            ("START_REPLICATION SLOT \"a\" LOGICAL 0/0 (proto_version '1')", true),
            ("BASE_BACKUP", false),
            ("\x0b\n BASE_BACKUP(WAL)", false),
            ("BASE_BACKUP;", false),
            ("BASE\u{ff3f}BACKUP", false),
            ("UPLOAD_MANIFEST", false),
            ("CREATE_REPLICATION_SLOT a PHYSICAL", false),
            ("CREATE_REPLICATION_SLOT\"a\" b LOGICAL", false),
            ("START_REPLICATION 0/1000000", false),
            ("START_REPLICATION SLOT a PHYSICAL 0/1000000", false),
            ("START_REPLICATION SLOT \"a LOGICAL \" 0/1000000", false),
        ] {
            let body = format!("{query}\0");
            assert_eq!(is_permitted(body.as_bytes()), expected_result, "query={query:?}");
        }
    }
}
