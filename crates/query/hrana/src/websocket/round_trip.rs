//! Waits until the messages that a client has already sent have been dispatched.

use bytes::Bytes;
use tokio::{
    sync::watch,
    time::{self, Duration},
};

/// Bounds the wait for a client that does not answer pings.
const PONG_TIMEOUT: Duration = Duration::from_secs(5);

/// Numbers the pings of one socket. A pong follows every message that the client sent before it
/// received the ping.
#[derive(Default)]
pub struct RoundTrips {
    pub ping_number: watch::Sender<u64>,
    pong_number: watch::Sender<u64>,
}

impl RoundTrips {
    /// Returns the number of the ping, whose pong is still missing after a timeout.
    pub async fn wait_for_pong(&self) -> u64 {
        self.ping_number.send_modify(|number| *number += 1);
        let ping_number = *self.ping_number.borrow();
        let mut pongs = self.pong_number.subscribe();
        let _ = time::timeout(PONG_TIMEOUT, pongs.wait_for(|&number| number >= ping_number)).await;
        ping_number
    }

    pub fn get_pong_number(&self) -> u64 {
        *self.pong_number.borrow()
    }

    pub fn create_ping_payload(&self) -> Bytes {
        Bytes::copy_from_slice(&self.ping_number.borrow().to_be_bytes())
    }

    pub fn record_pong(&self, payload: &[u8]) {
        if let Ok(bytes) = payload.try_into() {
            self.pong_number.send_replace(u64::from_be_bytes(bytes));
        }
    }
}
