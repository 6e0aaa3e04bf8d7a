//! Remembers the outcomes of requests that a client may still retry.
//!
//! Invariant: a request applies once, however late a copy of it arrives. A request of generation `g` is
//! first applied in `g` or later, so its session lasts through `g + 1`. After that, it is refused.

use imbl::OrdMap;
use pagefork_protocol::record::{
    MIN_GENERATION_DURATION, RecordOutcome, RequestId, SessionGeneration,
};
use pagefork_types::{Result, Timestamp, error};
use serde::{Deserialize, Serialize};

use crate::RulesVersion;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ClientSessions {
    /// The sessions that were used since `rotated_at`, by client ID.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    active: OrdMap<u64, ClientSession>,
    /// The sessions that were last used in the generation before.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    idle: OrdMap<u64, ClientSession>,
    rotated_at: Timestamp,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    pub generation: SessionGeneration,
    /// Caches [`Self::count_result_bytes`].
    #[serde(skip)]
    result_bytes: Option<u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct ClientSession {
    acknowledged_below: u64,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    outcomes: OrdMap<u64, Result<RecordOutcome>>,
}

fn get_result_bytes(outcome: &Result<RecordOutcome>) -> u64 {
    match outcome {
        Ok(RecordOutcome::ForwardedWriteCommitted(write)) => write.result.len() as u64,
        _ => 0,
    }
}

impl ClientSessions {
    /// Returns the response to a request that has been applied before, or may have been.
    pub fn get_outcome(&self, request_id: &RequestId) -> Option<Result<RecordOutcome>> {
        self.get_stored_outcome(request_id).or_else(|| {
            // A later generation than the log's comes from entries that a forced recovery lost.
            let age = self.generation.checked_sub(request_id.generation);
            age.is_none_or(|age| age > 1).then(|| {
                Err(error!(
                    OutcomeUnknown,
                    "the request of generation={} has expired; the log is at generation={}",
                    request_id.generation,
                    self.generation
                ))
            })
        })
    }

    /// Returns the size of all stored results of forwarded writes.
    pub fn count_result_bytes(&mut self) -> u64 {
        *self.result_bytes.get_or_insert_with(|| {
            let sessions = self.active.values().chain(self.idle.values());
            sessions.flat_map(|session| session.outcomes.values()).map(get_result_bytes).sum()
        })
    }

    /// Makes every earlier request expire, so that no retry reports a commit that a recovery has dropped.
    pub fn discard_outcomes(&mut self) {
        *self = Self {
            generation: self.generation + 2,
            rotated_at: self.rotated_at,
            ..Self::default()
        };
    }

    fn get_stored_outcome(&self, request_id: &RequestId) -> Option<Result<RecordOutcome>> {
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
        rules_version: RulesVersion,
    ) {
        if now.get_duration_since(self.rotated_at) >= MIN_GENERATION_DURATION {
            self.result_bytes = None;
            self.idle = std::mem::take(&mut self.active);
            self.rotated_at = now;
            self.generation += u64::from(rules_version.expires_requests());
        }
        let client_id = request_id.client_id;
        let session = self
            .active
            .entry(client_id)
            .or_insert_with(|| self.idle.remove(&client_id).unwrap_or_default());
        session.acknowledged_below = session.acknowledged_below.max(request_id.acknowledged_below);
        let mut removed_bytes = 0;
        while let Some(&sequence_number) = session.outcomes.keys().next()
            && sequence_number < session.acknowledged_below
        {
            let removed_outcome = session.outcomes.remove(&sequence_number);
            removed_bytes += removed_outcome.as_ref().map_or(0, get_result_bytes);
        }
        self.result_bytes =
            self.result_bytes.map(|bytes| bytes + get_result_bytes(&outcome) - removed_bytes);
        session.outcomes.insert(request_id.sequence_number, outcome);
    }
}
