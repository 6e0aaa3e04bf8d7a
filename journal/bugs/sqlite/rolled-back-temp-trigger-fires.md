# A temporary trigger fired after its rollback

**Found by** a model tester of the [pooling fix](stale-view-statement-cache.md). A deferred transaction created a trigger, another
client committed, and after `ROLLBACK TO` the trigger still deleted rows. A temporary FTS5 table lost rows in the same way.

**Cause.** The move to the new head reset the parsed schema inside the transaction. SQLite then forgets that a rollback must reload it.
The pooling fix caused that reset after any temporary schema change; before, it took another client's schema change.

**Fix.** A schema change discards the tag only when its transaction ends. A transaction that has written to `temp` is never reset: if the
head has another tag, its write fails with `SQLITE_BUSY`.

**Test.** `deferred_transactions::undo_a_temporary_trigger_after_another_commit` in the Hrana tests.

**Cost.** That conflict, which any commit of the extension also causes.
