# An authorized commit outlasted its token's revocation

**Found by** a model, as a limit of [an earlier fix](paused-owner-commits-after-revocation.md).

**Symptom.** A commit waited behind another one when its owner paused. A fork 6 s after the revocation lacked it, and the branch had it later.

**Cause.** The token was confirmed once, before the commit record. That record could reach the log any time later.

**Fix.** A backend now also reports the end of its commit. Until then, WAL that can contain its record is sent or resent only within 4.5 s of a
check of its token, and the node renews that check. If the token has become invalid, the commit skips the write quota's delay, so that it
normally arrives in time. Otherwise the WAL is held. Unless the backend ends its commit within 5 s without that WAL, the instance is killed.

| Option | Why it lost |
|---|---|
| Omit the record, or turn it into an abort | WAL is shared, and the backend is past the point at which it can abort |
| Kill the instance as soon as the token is invalid | Each revocation of a busy token would end the branch's other sessions |
| Name the tokens in the log record | The catalog would refuse commits that were authorized milliseconds earlier, with the same effect. It knows neither keys nor expiry |

**Tests.** `sessions::discard_authorized_commit_after_a_pause_of_the_owner` and `sessions::keep_the_instance_after_revoking_a_throttled_writer`
in `tests/system/postgres`.

**Cost and limits.** One more FUSE request for each writing transaction. If a token ends while a pause or a log outage holds its commit, the
branch's sessions end and its unlogged tables are emptied. A request that is already in a connection's send queue or in the network can still arrive late.

## Stock PostgreSQL

On 18.6, a preloaded library stalled the writes to `pg_wal` during one session's `INSERT`. The writes resumed 6 to 7 s after each attempt to stop it.

| Attempt | The commit | An unlogged table with one row |
|---|---|---|
| `pg_cancel_backend` and `pg_terminate_backend` | Applied | 1 row |
| `SIGKILL` of the backend | Discarded | 0 rows |

No attempt gives both. Pagefork keeps the promise that a revocation takes effect within 5 s, because unlogged rows do not survive a crash in any case.
