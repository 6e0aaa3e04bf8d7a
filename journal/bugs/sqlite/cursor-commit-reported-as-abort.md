# A transaction that its cursor committed was reported as aborted

**Found by** a model tester of the Hrana fixes. `pagefork sql` ran a long query and `COMMIT` in one cursor. After a restart of the
node, it reported a rollback.

**Cause.** The baton is issued with the first chunk, and described the open transaction.

**Fix.** It has no recovery state if a later step may commit.

**Test.** `aborts::report_no_abort_for_a_transaction_that_its_cursor_committed` in the Hrana tests.

**Cost.** Such a stream gets `STREAM_EXPIRED` if its node fails before its next request.
