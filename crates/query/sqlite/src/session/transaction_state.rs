//! The states of a session's transaction, and the one function that changes them. It performs no I/O.
//!
//! Invariant: only the client's `COMMIT` or `ROLLBACK` ends an abort, so no later statement of an aborted
//! transaction runs in autocommit mode.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AccessMode {
    ReadWrite,
    /// The transaction began with libSQL's `BEGIN READONLY`.
    ReadOnly,
}

/// Describes a transaction that the system has ended without a request of the client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Abort {
    pub reason: String,
    /// Whether a request may have committed the transaction before it was lost.
    pub is_outcome_unknown: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum TransactionState {
    #[default]
    Autocommit,
    /// A deferred `BEGIN` reaches SQLite with the next statement, which decides the kind of lookup.
    Deferred(AccessMode),
    Open(AccessMode),
    /// The transaction is open, and must take the branch lock again before its next statement.
    Unlocked(AccessMode),
    /// The future of a statement was dropped, which rolled back the transaction. An `Abort` event follows.
    Dropped,
    /// The transaction is aborted, and SQLite has not rolled it back yet.
    Aborting(AccessMode, Abort),
    /// The transaction is rolled back, and still appears open to the client.
    Aborted(Abort),
}

#[derive(Clone, Debug)]
pub enum TransactionEvent {
    BeginDeferred(AccessMode),
    /// SQLite is in a transaction after a statement.
    SqliteInTransaction,
    /// SQLite is in autocommit mode after a statement.
    SqliteInAutocommit,
    /// The client's `COMMIT` of a deferred or aborted transaction. SQLite ends any other transaction.
    ClientCommit,
    /// Like `ClientCommit`, for `ROLLBACK`.
    ClientRollback,
    ReleaseLock,
    RestoreLock,
    DropStatement,
    /// The session discards its connection and continues from an exported state.
    RestoreSession,
    Abort(Abort),
}

impl TransactionState {
    /// Returns the next state. An event that does not apply to a state leaves it unchanged.
    #[must_use]
    pub fn apply_event(self, event: TransactionEvent) -> Self {
        use TransactionEvent as Event;
        use TransactionState::*;
        match (self, event) {
            (Autocommit, Event::BeginDeferred(mode)) => Deferred(mode),
            (Autocommit, Event::SqliteInTransaction) => Open(AccessMode::ReadWrite),
            (Deferred(mode), Event::SqliteInTransaction)
            | (Unlocked(mode), Event::RestoreLock)
            | (Aborting(mode, _), Event::ClientRollback) => Open(mode),
            (Open(mode), Event::ReleaseLock) => Unlocked(mode),
            (Open(_) | Unlocked(_), Event::SqliteInAutocommit)
            | (Deferred(_) | Aborted(_), Event::ClientCommit | Event::ClientRollback)
            | (Deferred(_) | Open(_) | Unlocked(_) | Dropped, Event::RestoreSession) => Autocommit,
            (Deferred(_) | Open(_) | Unlocked(_), Event::DropStatement) => Dropped,
            (Open(mode) | Unlocked(mode), Event::Abort(abort)) => Aborting(mode, abort),
            (Autocommit | Deferred(_) | Dropped, Event::Abort(abort))
            | (
                Aborting(_, abort),
                Event::SqliteInAutocommit | Event::DropStatement | Event::RestoreSession,
            ) => Aborted(abort),
            (state, _) => state,
        }
    }

    /// Returns `None` unless the session has a transaction that is not rolled back.
    pub fn get_access_mode(&self) -> Option<AccessMode> {
        match *self {
            Self::Deferred(mode)
            | Self::Open(mode)
            | Self::Unlocked(mode)
            | Self::Aborting(mode, _) => Some(mode),
            Self::Autocommit | Self::Dropped | Self::Aborted(_) => None,
        }
    }

    pub fn get_abort(&self) -> Option<&Abort> {
        match self {
            Self::Aborting(_, abort) | Self::Aborted(abort) => Some(abort),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{AccessMode::*, TransactionEvent as Event, TransactionState::*, *};

    #[test]
    fn apply_every_event_to_every_state() {
        let first_abort = Abort { reason: "first".into(), is_outcome_unknown: true };
        let new_abort = Abort { reason: "new".into(), is_outcome_unknown: false };
        let (auto, dropped, writable) = (&Autocommit, &Dropped, &Open(ReadWrite));
        for mode in [ReadWrite, ReadOnly] {
            let (deferred, open, unlocked) = (&Deferred(mode), &Open(mode), &Unlocked(mode));
            let (aborting, aborted) =
                (&Aborting(mode, first_abort.clone()), &Aborted(first_abort.clone()));
            let (new_aborting, new_aborted) =
                (&Aborting(mode, new_abort.clone()), &Aborted(new_abort.clone()));
            let states = [auto, deferred, open, unlocked, dropped, aborting, aborted];
            #[rustfmt::skip]
            let transitions = [
                (Event::BeginDeferred(mode), [deferred, deferred, open, unlocked, dropped, aborting, aborted]),
                (Event::SqliteInTransaction, [writable, open, open, unlocked, dropped, aborting, aborted]),
                (Event::SqliteInAutocommit, [auto, deferred, auto, auto, dropped, aborted, aborted]),
                (Event::ClientCommit, [auto, auto, open, unlocked, dropped, aborting, auto]),
                (Event::ClientRollback, [auto, auto, open, unlocked, dropped, open, auto]),
                (Event::ReleaseLock, [auto, deferred, unlocked, unlocked, dropped, aborting, aborted]),
                (Event::RestoreLock, [auto, deferred, open, open, dropped, aborting, aborted]),
                (Event::DropStatement, [auto, dropped, dropped, dropped, dropped, aborted, aborted]),
                (Event::RestoreSession, [auto, auto, auto, auto, auto, aborted, aborted]),
                (
                    Event::Abort(new_abort.clone()),
                    [new_aborted, new_aborted, new_aborting, new_aborting, new_aborted, aborting, aborted],
                ),
            ];
            for (event, expected_states) in transitions {
                for (state, expected_state) in states.into_iter().zip(expected_states) {
                    let next_state = state.clone().apply_event(event.clone());
                    assert_eq!(&next_state, expected_state, "state={state:?}, event={event:?}");
                }
            }
        }
    }
}
