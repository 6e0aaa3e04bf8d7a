# Pauses and outages that emptied unlogged tables

PostgreSQL cannot continue after a failed write, so each error that the volume treats as final kills the instance. The recovery then empties
its unlogged tables. Three such errors were not final.

| Trigger | Cause | Change |
|---|---|---|
| A pause of over 60 s during a large commit | The stage expired, and its error was `InvalidArgument` | The client reports `Unavailable`, and the volume stages the commit again |
| An outage of over 120 s | Reads, commits, token checks and the stop had timeouts | They wait while the log or storage is unavailable or full. Other errors keep the 120 s |
| A token expires while its commit is held | Expiry was treated as a revocation | A commit that began with a valid token only needs that token not to be revoked |

A longer stage timeout lost, because it would only move the limit. The catalog's error is unchanged, because it is stored as a request's outcome.

## A pause of over ten minutes

The log forgets an outcome after some generations of client sessions. An owner that was paused for that long, with an applied but unacknowledged commit, got `HeadMoved` from its
repetition and restarted. Keeping outcomes longer would only move the limit. Instead, `OwnerWriter` sends no other change while one has an unknown outcome. Only the owner commits to its
branch, so a head that has moved under a claim that is still valid is that change. `recognize_the_owners_commit_after_a_long_pause` simulates it, with and without a takeover.

## What remains

A commit whose token is *revoked* while it is held is still discarded with its instance. WAL cannot omit a record, so the choice is between the
unlogged rows and the promise that a revoked token stops writing. Keeping the unlogged files through the recovery is no remedy:
their rows name transaction IDs that the discarded WAL never recorded, and which the server would assign again.

## Tests

`unlogged::keep_rows_during_a_long_log_outage` and `unlogged::keep_rows_when_a_token_expires_during_its_commit` in `tests/system/postgres`,
and `report_an_expired_stage_as_retryable` in `crates/testing/simulator/tests/faults`.
