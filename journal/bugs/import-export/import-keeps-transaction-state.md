# The import's emulation of a commit was inexact

**Found by** model testers of imports, after each of four fixes to the emulation. They had one cause, and share this entry.

| Script | How it showed |
|---|---|
| `import_keeps_transaction_state` | A local setting with a computed name lasted, and a deferred trigger that shared its name fired late |
| `import_misses_session_assignment` | A session's value of a setting was reset |
| `import_refuses_unrelated_statements` | A literal `'Set '`, or `TRUNCATE` beside a deferred trigger, was refused |
| `import_refuses_deferred_keys_and_grants` | `CREATE INDEX` after an `INSERT` with a deferred key was refused, as was a key that shared its name |

**Cause.** An import is one transaction. The client inferred from SQL text what each of the script's commits would have ended.

**Fix.** That code is deleted. The server's `CommitTransaction` has separate steps that fire deferred triggers, close cursors and large
objects, run `ON COMMIT` actions and pop local settings. The preloaded library calls them when the import asks, which it does after each
transaction of the script. It permits that only as a top-level statement outside savepoints, where a real commit runs them too.

Deferred keys of consecutive `INSERT` and `COPY` statements are checked together, because data-only dumps have circular references.
A check writes nothing, so that changes no result. It does not apply if the database has a deferred trigger.

The fourth script also had a redundant `GRANT` in a `DO` block. The import now takes that statement from the warning's context.
Tests of the fix showed two older defects, which are fixed too: `RESET ALL` made `RESET ROLE` forget the session authorization, and
`SET TRANSACTION ISOLATION LEVEL` was refused.

| Option | Why it lost |
|---|---|
| Real transactions on a fork that replaces the branch | A write token may import, but can neither fork nor reset. A fork has no unlogged rows, and a reset ends every session |
| Refuse whatever the client cannot prove | The server does not list custom settings, so that would refuse every call of a function |
| Also clear the list of uncommitted enum values | A failed import could leave index entries with a value that does not exist |

**Cost.** Each statement outside a block has a second request, in the same round trip. In one run on a busy machine, 20,000 `INSERT`
statements took 20.5 s instead of 14.3 s, and 500 tables 8.9 s instead of 9.5 s. With a deferred trigger in the database, circular
references need `BEGIN` and `COMMIT`, as they do in `psql`. The library depends on more of the server's exported functions.

New enum values and statement names such as `s1` needed [a later fix](import-differs-from-psql.md).

**Tests.** `imports::match_psql` compares these cases with `psql -f`. The scripts that `imports::leave_nothing_after_failure`
expected to be refused for the emulation's sake have their counterparts there.
