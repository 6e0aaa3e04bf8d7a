//! Follows both directions of a session, to decide which messages the proxy itself may send.
//!
//! Invariant: while a request may have been applied and the client lacks its result, the proxy's only
//! error is `08006`, which leaves the outcome open.

use std::sync::{Arc, atomic::AtomicBool};

use pagefork_types::{Error, Result, error};
use parking_lot::Mutex;
use tokio::io::AsyncWrite;

use crate::{
    message_types::{COMMAND_COMPLETE, COPY_IN_RESPONSE, EXECUTE, FUNCTION_CALL, QUERY, SYNC},
    wire::{self, ERROR_RESPONSE, MessageScanner, READY_FOR_QUERY},
};

/// Whether the backend is idle while the proxy holds its next request. The request is not passed on while
/// the lock is held.
pub type HeldRequestFlag = Arc<Mutex<bool>>;

#[derive(Default)]
pub struct ProtocolState {
    requests: Mutex<Requests>,
    responses: Mutex<Responses>,
    pub is_request_held: HeldRequestFlag,
    /// Set while a pooled client waits for a backend.
    pub is_queued: AtomicBool,
}

#[derive(Default)]
struct Requests {
    scanner: MessageScanner,
    /// The messages that ask for a `ReadyForQuery`. The server ignores a `Sync` during `COPY`, after which
    /// a request always seems to be in progress. That errs on the safe side.
    sync_count: u64,
    has_execute_without_sync: bool,
}

#[derive(Default)]
struct Responses {
    scanner: MessageScanner,
    /// The first `ReadyForQuery` belongs to the login.
    ready_count: u64,
    is_copying_in: bool,
    is_sending: bool,
}

impl ProtocolState {
    /// Must precede any wait between the arrival of a request and [`Self::record_request`].
    pub fn hold_request(&self) {
        *self.is_request_held.lock() = !self.has_request_in_progress();
    }

    /// Must precede passing `bytes` on.
    pub fn record_request(&self, bytes: &[u8]) {
        *self.is_request_held.lock() = false;
        let requests = &mut *self.requests.lock();
        requests.scanner.scan_bytes(bytes, |message_type| match message_type {
            EXECUTE => requests.has_execute_without_sync = true,
            FUNCTION_CALL | QUERY | SYNC => {
                requests.sync_count += 1;
                requests.has_execute_without_sync = false;
            }
            _ => {}
        });
    }

    pub async fn send_response(
        &self,
        client: &mut (impl AsyncWrite + Unpin),
        bytes: &[u8],
    ) -> Result<()> {
        {
            let responses = &mut *self.responses.lock();
            responses.scanner.scan_bytes(bytes, |message_type| match message_type {
                READY_FOR_QUERY => responses.ready_count += 1,
                COPY_IN_RESPONSE => responses.is_copying_in = true,
                COMMAND_COMPLETE | ERROR_RESPONSE => responses.is_copying_in = false,
                _ => {}
            });
            responses.is_sending = true;
        }
        wire::send_bytes(client, bytes).await?;
        self.responses.lock().is_sending = false;
        Ok(())
    }

    pub fn is_between_responses(&self) -> bool {
        self.responses.lock().scanner.is_between_messages()
    }

    pub fn is_logged_in(&self) -> bool {
        self.responses.lock().ready_count > 0
    }

    pub fn is_copying_in(&self) -> bool {
        self.responses.lock().is_copying_in
    }

    pub fn can_send_message(&self) -> bool {
        let responses = self.responses.lock();
        !responses.is_sending && responses.scanner.is_between_messages()
    }

    fn has_request_in_progress(&self) -> bool {
        let completed_count = self.responses.lock().ready_count.saturating_sub(1);
        let requests = self.requests.lock();
        requests.has_execute_without_sync || requests.sync_count != completed_count
    }

    /// Sends nothing if the client has received part of a message.
    pub async fn send_fatal_error(&self, client: &mut (impl AsyncWrite + Unpin), mut error: Error) {
        if self.has_request_in_progress() {
            error = error!(
                OutcomeUnknown,
                "{}; the statement in progress may have committed", error.message
            );
        }
        if self.can_send_message() {
            wire::send_fatal_error(client, &error).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn send_definite_errors_only_between_requests() {
        let encode_messages = |types: &str| {
            Vec::from_iter(types.bytes().flat_map(|it| wire::encode_message(it, b"QSZ")))
        };
        for (request_types, response_types, expected_sqlstate) in [
            ("", "", "28P01"),
            ("", "RZ", "28P01"),
            ("Q", "RZ", "08006"),
            ("Q", "RZC", "08006"),
            ("Q", "RZCZ", "28P01"),
            ("QQ", "RZCZ", "08006"),
            ("F", "RZ", "08006"),
            ("PDH", "RZ1", "28P01"),
            ("PBEH", "RZ12", "08006"),
            ("PBES", "RZ12CZ", "28P01"),
            ("Qddc", "RZGCZ", "28P01"),
        ] {
            let (state, mut output) = (ProtocolState::default(), Vec::new());
            state.record_request(&encode_messages(request_types));
            state.send_response(&mut output, &encode_messages(response_types)).await.unwrap();
            state.send_fatal_error(&mut output, error!(Unauthenticated, "expired")).await;
            let text = String::from_utf8_lossy(&output);
            assert!(text.contains(expected_sqlstate), "{request_types} {response_types}: {text:?}");
        }
    }
}
