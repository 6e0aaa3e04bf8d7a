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
branch's sessions end and its unlogged tables are emptied.

## What remains, and why

| Script in `tests/known_issues/` | Reason |
|---|---|
| `commit_completes_after_token_expiry.py` | The commit began with a valid token, and its backend cannot abort. Discarding it means killing the instance, but unlogged rows are promised to survive an expiry and an outage. If the log failed after it had stored the commit, nothing can discard it |
| `revocation_during_commit_empties_unlogged_table.py` | The reverse choice: a revoked token must stop writing within 5 s. A revocation cannot wait for an owner that is cut off, because it must work during faults |

## Why these two cannot both be fixed

Take a backend that has inserted its commit record, on an owner that cannot reach the log, and let its token end. The owner has three choices.

| Choice | Result |
|---|---|
| It sends that WAL when the log returns | The commit applies after the token's end |
| It never sends that WAL | No later WAL can be sent either, because each record names its predecessor. `RecordTransactionCommit` flushes inside a critical section, so the backend cannot abort, and a shutdown checkpoint needs that flush too. Only a kill ends the server, and its buffers have the unlogged rows |
| It sends the WAL with an abort record in place of the commit | The running server marks the transaction committed and shows it, while every fork and recovery shows it aborted |

So an unmodified server loses the unlogged rows or applies the commit. An expiry chooses the second, and a revocation the first. Both choices were built for an expiry:
[the kill came first](../../decisions/postgres-outages-keep-unlogged-tables.md), and emptied the tables.

This holds only for a branch with an unlogged relation. On any other, a kill after an expiry would lose no rows, but would end every session of the branch whenever a token expires in an outage.
That part is a trade-off. Even the kill is not exact: the owner cannot tell whether the log stored the commit before the link failed.

## The delayed commit

A request that was already in a send queue or in the network could arrive at any later time. A model tester showed that with dropped packets and a paused owner.
The same held for a SQLite commit of a revoked admin token, because the catalog knows no keys.

| Design | Assessment |
|---|---|
| The leader refuses a commit after a deadline on its own clock | A leader whose queue exceeds that deadline would refuse every client's commit |
| The leader refuses a commit whose owner's node lease has expired | It covers the script's pause. A commit is late after 0.5 s in the network and a lease expires after 3 s, and a renewal can overtake a large commit on another connection, so the hole would stay |
| The leader releases the ownership of a silent owner after a revocation | Any revocation would empty the unlogged tables of a paused owner's other sessions |
| Each copy of a commit names a fence value, which the leader changes shortly before a revocation is 5 s old, and in each term. A refusal returns the new value, and the owner resends only with a valid token | It is exact for a tenant's tokens, but not for keys. If a tenant revokes tokens more often than a commit takes to pass the leader's queue, every copy names an outdated value, and valid commits starve |
| The request names the tokens, and the leader refuses it if one has been revoked for 4.75 s | Built. It refuses no valid commit, and changes neither a stored format nor the retry loop |

Naming the tokens had lost before, because the catalog would refuse at once. The leader can wait. Each replica keeps an O(1) copy of the tenant's tokens from before each revocation of the last 4.75 s,
by the log's time, so a restart neither ends nor extends that period. Each node also keeps the keys that it knew 4.75 s ago. The owner stops sending after 4.5 s, so an ordinary revocation still ends no other session.

The leader does not answer itself, because an earlier copy may have been applied. It replaces the record with one that stores the refusal, which the catalog deduplicates.
The first idea was to invalidate `base_lsn`, as a failed lock does. But an owner takes `HeadMoved` after an unknown outcome as proof that its commit was applied, and would have acknowledged a lost commit.

The tests are `revoked_commits` in the simulator's fault tests, and `tests/known_issues/fixed/refuse_delayed_commit_after_revocation.py`. A PostgreSQL commit's request grows by about 20 bytes for each token.

A SQLite commit names its token's signing key in the same field, also in a group, when it is forwarded, and from the extension or an upload. Without that, a delayed one followed the key's retirement.
`tests/known_issues/fixed/refuse_delayed_commit_after_key_retirement.py` tests it.

Two cases remain. A leader that is cut off from the controllers counts a key's 4.75 s from when it learns of the change.
And a commit that the leader has proposed in time applies even if replication then stalls.
