//! What a stopping query node waits for, and what it refuses meanwhile.
//!
//! Invariant: no transaction begins after the node has stopped waiting for it. Its client could not end it, and
//! its write lock would block the branch on every node.

use std::time::Duration;

use pagefork_types::{Error, Result, error};
use tokio_util::task::{TaskTracker, task_tracker::TaskTrackerToken};

const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Default)]
pub struct WorkTracker {
    /// The streams that run a statement or have an open transaction, and the unsent forwarded replies.
    all_work: TaskTracker,
    /// The HTTP streams that have an open transaction, or whose current request may leave one.
    http_transactions: TaskTracker,
}

impl WorkTracker {
    pub fn track_work(&self) -> TaskTrackerToken {
        self.all_work.token()
    }

    pub(crate) fn admit_http_transaction(&self) -> Result<TaskTrackerToken> {
        // The token precedes the check, so a concurrent `finish_http_transactions` waits or causes a refusal.
        let token = self.http_transactions.token();
        check_is_open(&self.http_transactions).map(|()| token)
    }

    /// For a request outside a transaction.
    pub(crate) fn admit_websocket_request(&self) -> Result<()> {
        check_is_open(&self.all_work)
    }

    pub fn get_work_count(&self) -> usize {
        self.all_work.len()
    }

    /// Refuses nothing, so new work may begin at once.
    pub async fn wait_until_idle(&self) {
        while !self.all_work.is_empty() {
            tokio::time::sleep(IDLE_POLL_INTERVAL).await;
        }
    }

    /// Refuses the HTTP requests that could leave a new transaction open, and waits for the open ones. Their next
    /// request may arrive on a new connection, so the listener must stay open until this returns.
    pub async fn finish_http_transactions(&self) {
        self.http_transactions.close();
        self.http_transactions.wait().await;
    }

    /// Refuses the WebSocket requests outside a transaction, and waits for all work.
    pub async fn finish_all_work(&self) {
        self.all_work.close();
        self.all_work.wait().await;
    }
}

fn check_is_open(tracker: &TaskTracker) -> Result<()> {
    if tracker.is_closed() { Err(create_stopping_error()) } else { Ok(()) }
}

/// No part of a request that gets it has run.
pub(crate) fn create_stopping_error() -> Error {
    error!(Unavailable, "this query node is stopping; send the request to another one")
}
