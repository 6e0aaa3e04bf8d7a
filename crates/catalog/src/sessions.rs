//! Remembers the outcomes of requests that a client may still retry.

use std::time::Duration;

use imbl::OrdMap;
use pagefork_protocol::record::{RecordOutcome, RequestId};
use pagefork_types::{Result, Timestamp, error};
use serde::{Deserialize, Serialize};

/// Clients retry a request for seconds. A session is forgotten after one to two of these periods.
const SESSION_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ClientSessions {
    /// The sessions that were used since `rotated_at`, by client ID.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    active: OrdMap<u64, ClientSession>,
    /// The sessions that were last used in the period before.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    idle: OrdMap<u64, ClientSession>,
    rotated_at: Timestamp,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct ClientSession {
    acknowledged_below: u64,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    outcomes: OrdMap<u64, Result<RecordOutcome>>,
}

impl ClientSessions {
    /// Returns the response to a request that has been applied before.
    pub fn get_outcome(&self, request_id: &RequestId) -> Option<Result<RecordOutcome>> {
        let RequestId { client_id, sequence_number, .. } = request_id;
        let session = self.active.get(client_id).or_else(|| self.idle.get(client_id))?;
        if *sequence_number < session.acknowledged_below {
            return Some(Err(error!(
                OutcomeUnknown,
                "the outcome of sequence_number={sequence_number} was discarded"
            )));
        }
        session.outcomes.get(sequence_number).cloned()
    }

    pub fn add_outcome(
        &mut self,
        request_id: &RequestId,
        outcome: Result<RecordOutcome>,
        now: Timestamp,
    ) {
        if now.get_duration_since(self.rotated_at) >= SESSION_TIMEOUT {
            self.idle = std::mem::take(&mut self.active);
            self.rotated_at = now;
        }
        let client_id = request_id.client_id;
        let session = self
            .active
            .entry(client_id)
            .or_insert_with(|| self.idle.remove(&client_id).unwrap_or_default());
        session.acknowledged_below = session.acknowledged_below.max(request_id.acknowledged_below);
        while let Some(&sequence_number) = session.outcomes.keys().next()
            && sequence_number < session.acknowledged_below
        {
            session.outcomes.remove(&sequence_number);
        }
        session.outcomes.insert(request_id.sequence_number, outcome);
    }
}
