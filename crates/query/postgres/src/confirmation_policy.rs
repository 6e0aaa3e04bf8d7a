//! Decides which responses need a confirmation of the ownership, and predicts that from their requests.
//!
//! Invariant: only a response decides whether it needs one. After a wrong prediction, the confirmation follows the
//! statement instead of running beside it.

use crate::wire::HEADER_BYTES;

/// The command tags that say nothing about the data.
const CONTROL_TAGS: [&[u8]; 5] =
    [b"BEGIN\0", b"START TRANSACTION\0", b"SAVEPOINT\0", b"RELEASE\0", b"ROLLBACK\0"];
const COMMIT_TAG: &[u8] = b"COMMIT\0";
/// Their responses are exempt, or follow a commit, which is a confirmation.
const CONTROL_KEYWORDS: [&str; 7] =
    ["BEGIN", "START", "SAVEPOINT", "RELEASE", "ROLLBACK", "COMMIT", "END"];
/// Outside a transaction block, these usually commit.
const WRITE_KEYWORDS: [&str; 3] = ["INSERT", "UPDATE", "DELETE"];
const MAX_REMEMBERED_REQUEST_BYTES: usize = 128;
const MAX_REMEMBERED_REQUEST_COUNT: usize = 4;

#[derive(Default)]
pub struct ConfirmationPolicy {
    /// The last request, if it was short.
    last_request: Vec<u8>,
    /// Requests that were answered with a control tag or `COMMIT`. That of a prepared statement has no SQL.
    control_requests: Vec<Vec<u8>>,
    is_in_transaction_block: bool,
}

/// Returns the types and bodies of the messages, unless `bytes` end within one.
fn split_messages(mut bytes: &[u8]) -> impl Iterator<Item = Option<(u8, &[u8])>> {
    std::iter::from_fn(move || {
        let remainder = Some(std::mem::take(&mut bytes)).filter(|it| !it.is_empty())?;
        Some(remainder.split_first_chunk::<HEADER_BYTES>().and_then(
            |(&[message_type, ref length @ ..], rest)| {
                let body;
                (body, bytes) =
                    rest.split_at_checked((u32::from_be_bytes(*length) as usize).checked_sub(4)?)?;
                Some((message_type, body))
            },
        ))
    })
}

/// Returns the SQL of a request that runs one statement and prepares no other.
fn find_single_statement(request: &[u8]) -> Option<&[u8]> {
    let mut statement = None;
    for message in split_messages(request) {
        let sql = match message? {
            (b'Q', body) => body,
            (b'P', body) => body.splitn(2, |&byte| byte == 0).nth(1)?,
            _ => continue,
        };
        let sql = sql.split(|&byte| byte == 0).next()?.trim_ascii();
        if statement.replace(sql).is_some() || sql.split_last()?.1.contains(&b';') {
            return None;
        }
    }
    statement
}

/// Returns the tag of a response that completes one statement, and has no row, notice or error.
fn find_command_tag(response: &[u8]) -> Option<&[u8]> {
    // ParseComplete, BindComplete, CloseComplete and NoData have no body.
    let mut messages =
        split_messages(response).skip_while(|it| matches!(it, Some((b'1'..=b'3' | b'n', []))));
    match [messages.next()?, messages.next()?] {
        [Some((b'C', tag)), Some((b'Z', [_]))] if messages.next().is_none() => Some(tag),
        _ => None,
    }
}

impl ConfirmationPolicy {
    /// Returns whether the response will probably wait for a confirmation.
    pub fn record_request(&mut self, request: &[u8]) -> bool {
        self.last_request.clear();
        if request.len() <= MAX_REMEMBERED_REQUEST_BYTES {
            self.last_request.extend_from_slice(request);
        }
        let Some(sql) = find_single_statement(request) else {
            return !self.control_requests.iter().any(|it| it == request);
        };
        let keyword = sql.split(|byte| !byte.is_ascii_alphabetic()).next().unwrap_or_default();
        let is_among = |keywords: &[&str]| {
            keywords.iter().any(|it| it.as_bytes().eq_ignore_ascii_case(keyword))
        };
        !is_among(&CONTROL_KEYWORDS) && (self.is_in_transaction_block || !is_among(&WRITE_KEYWORDS))
    }

    /// Returns whether `response` needs a confirmation. `is_aligned` says that it begins with a message.
    pub fn record_response(&mut self, response: &[u8], is_aligned: bool) -> bool {
        if let [.., b'Z', 0, 0, 0, 5, status] = response {
            self.is_in_transaction_block = *status != b'I';
        }
        let Some(tag) = find_command_tag(response).filter(|_| is_aligned) else { return true };
        let is_exempt = CONTROL_TAGS.contains(&tag);
        if (is_exempt || tag == COMMIT_TAG)
            && find_single_statement(&self.last_request).is_none()
            && !self.control_requests.contains(&self.last_request)
        {
            self.control_requests.truncate(MAX_REMEMBERED_REQUEST_COUNT - 1);
            self.control_requests.insert(0, self.last_request.clone());
        }
        !is_exempt
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{encode_message, encode_query};

    fn encode_response(tag: &str, status: &str) -> Vec<u8> {
        [
            encode_message(b'C', format!("{tag}\0").as_bytes()),
            encode_message(b'Z', status.as_bytes()),
        ]
        .concat()
    }

    #[test]
    fn exempt_only_the_responses_that_say_nothing_about_the_data() {
        let (begin, row) = (encode_response("BEGIN", "T"), encode_message(b'D', b"value"));
        for (response, is_aligned, needs_confirmation) in [
            (begin.clone(), true, false),
            ([&encode_message(b'2', b""), &begin[..]].concat(), true, false),
            (encode_response("ROLLBACK", "I"), true, false),
            (encode_response("RELEASE", "T"), true, false),
            (begin.clone(), false, true),
            ([&row, &begin[..]].concat(), true, true),
            ([&begin[..], &row].concat(), true, true),
            ([&begin[..], &row[..3]].concat(), true, true),
            (begin[..begin.len() - 1].to_vec(), true, true),
            (encode_response("COMMIT", "I"), true, true),
            (encode_response("UPDATE 0", "T"), true, true),
            (encode_response("ROLLBACK PREPARED", "I"), true, true),
        ] {
            let result = ConfirmationPolicy::default().record_response(&response, is_aligned);
            assert_eq!(result, needs_confirmation, "response={response:?}");
        }
    }

    #[test]
    fn predict_from_the_keyword_and_from_earlier_responses() {
        let mut policy = ConfirmationPolicy::default();
        let parse = |sql: &str| encode_message(b'P', format!("name\0{sql}\0\0\0").as_bytes());
        let bind = |name: &str| encode_message(b'B', format!("\0{name}\0").as_bytes());
        for (request, is_needed, tag, status) in [
            (encode_query(b"update t SET a = 1"), false, "UPDATE 1", "I"),
            (encode_query(b" begin;"), false, "BEGIN", "T"),
            (parse("UPDATE t SET a = 1"), true, "UPDATE 1", "T"),
            (parse("SAVEPOINT a"), false, "SAVEPOINT", "T"),
            (encode_query(b"COMMIT; SELECT 1"), true, "SELECT 1", "I"),
            ([parse("BEGIN"), parse("SELECT 1")].concat(), true, "SELECT 1", "T"),
            (bind("end"), true, "COMMIT", "I"),
            (bind("end"), false, "COMMIT", "I"),
            (bind("read"), true, "SELECT 0", "I"),
            (bind("read"), true, "SELECT 0", "I"),
        ] {
            assert_eq!(policy.record_request(&request), is_needed, "request={request:?}");
            policy.record_response(&encode_response(tag, status), true);
        }
    }
}
