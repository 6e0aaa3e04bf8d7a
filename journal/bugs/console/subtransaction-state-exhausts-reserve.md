# `pg_subtrans` exhausted the reserve of a full disk

**Found by** a model, as a limit of [an earlier fix](../postgres/full-query-disk-exhausts-reserve.md).

**Symptom.** With a full disk on the query node, a transaction that stayed open across 12 million others made the branch's writes fail.

**Cause.** `pg_subtrans` was local, so it had only 64 MiB of memory. `pg_serial` grows in the same way.

**Fix.** Both are in the `Data` domain, whose pages are committed when they cannot spill. Existing directories keep their stored role, which
is ignored for these two names. A local server also keeps these files across a crash. A larger reserve lost, because any bound ends alike.

**Test.** `commit_subtransaction_state_when_pages_cannot_spill` in `crates/query/pagefs`.

**Cost.** These files are persisted and count in `logical_bytes`: 4 bytes for each transaction since the oldest open one, and at least one page.
