//! Classifies the result of an attempt to apply a change at a leader.

use std::time::Duration;

use pagefork_types::{Error, ErrorCode, Result};
use tokio::time::Instant;

/// How long a request to a leader is retried, beyond any wait that the request itself asks for.
const LEADER_TIMEOUT: Duration = Duration::from_secs(10);

/// The state that all attempts of one request share.
#[derive(Clone, Copy, Debug)]
pub struct Attempts {
    pub start_time: Instant,
    pub timeout: Duration,
    /// Whether an attempt without a definite response may be applied.
    pub may_be_applied: bool,
}

impl Default for Attempts {
    fn default() -> Self {
        Self::new(Duration::ZERO)
    }
}

impl Attempts {
    /// The leader may delay the request by `wait_duration`.
    pub fn new(wait_duration: Duration) -> Self {
        let timeout = LEADER_TIMEOUT.saturating_add(wait_duration);
        Self { start_time: Instant::now(), timeout, may_be_applied: false }
    }

    pub fn has_timed_out(&self) -> bool {
        self.start_time.elapsed() >= self.timeout
    }

    pub fn restart_timeout(&mut self) {
        self.start_time = Instant::now();
    }
}

/// What is known of a change after all of its attempts so far.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome<T> {
    Applied(T),
    /// No attempt was or will be applied, and an immediate retry would fail too.
    Rejected(Error),
    /// No attempt was or will be applied, and another one can succeed.
    Retry(Error),
    /// An attempt may be applied. Only a retry with the same request ID can tell.
    Unknown(Error),
}

impl<T> Outcome<T> {
    /// `may_be_applied` says whether another attempt than the one of `result` may be applied.
    pub fn classify_result(result: Result<T>, may_be_applied: bool) -> Self {
        use ErrorCode::*;
        let error = match result {
            Ok(response) => return Self::Applied(response),
            Err(error) => error,
        };
        match error.code {
            OutcomeUnknown => Self::Unknown(error),
            // These errors precede the leader's deduplication, so they describe only one attempt.
            NotLeader { .. } | Unavailable | StorageFull | Overloaded | Internal
                if may_be_applied =>
            {
                Self::Unknown(error)
            }
            NotLeader { .. } | Unavailable => Self::Retry(error),
            Overloaded => Self::Rejected(Error::new(Unavailable, error.message)),
            _ => Self::Rejected(error),
        }
    }

    /// Separates the response from the other outcomes, which hold for a response of any type.
    pub fn into_response<U>(self) -> Result<T, Outcome<U>> {
        match self {
            Self::Applied(response) => Ok(response),
            Self::Rejected(error) => Err(Outcome::Rejected(error)),
            Self::Retry(error) => Err(Outcome::Retry(error)),
            Self::Unknown(error) => Err(Outcome::Unknown(error)),
        }
    }

    /// After any error except `OutcomeUnknown`, the change is not applied.
    pub fn into_result(self) -> Result<T> {
        match self {
            Self::Applied(response) => Ok(response),
            Self::Rejected(error) => Err(error),
            Self::Retry(error) => Err(Error::new(ErrorCode::Unavailable, error.message)),
            Self::Unknown(error) => Err(Error::new(ErrorCode::OutcomeUnknown, error.message)),
        }
    }

    /// A read changes nothing, so it never fails with `OutcomeUnknown`.
    pub fn into_read_result(self) -> Result<T> {
        match self {
            Self::Unknown(error) => Self::Retry(error).into_result(),
            outcome => outcome.into_result(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_a_refusal_as_definite_only_if_no_other_attempt_may_be_applied() {
        use ErrorCode::*;
        for (code, expected_codes) in [
            (NotLeader { leader_address: None }, [Unavailable, OutcomeUnknown]),
            (Unavailable, [Unavailable, OutcomeUnknown]),
            (Overloaded, [Unavailable, OutcomeUnknown]),
            (StorageFull, [StorageFull, OutcomeUnknown]),
            (Internal, [Internal, OutcomeUnknown]),
            (OutcomeUnknown, [OutcomeUnknown, OutcomeUnknown]),
            (HeadMoved, [HeadMoved, HeadMoved]),
        ] {
            let codes = [false, true].map(|may_be_applied| {
                let result: Result<()> = Err(Error::new(code.clone(), ""));
                Outcome::classify_result(result, may_be_applied).into_result().unwrap_err().code
            });
            assert_eq!(codes, expected_codes, "code={code:?}");
        }
    }
}
