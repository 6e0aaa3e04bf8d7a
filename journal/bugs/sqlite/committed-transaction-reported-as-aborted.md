# The read that checks a lost `COMMIT` gets `TRANSACTION_ABORTED`

**Found by** a model tester of suspected bugs. Python's `libsql` lost the response to an applied `COMMIT`, and the query node restarted. The program's
next read got `TRANSACTION_ABORTED`, so it repeated its debit.

**Cause.** The client sends that read with the baton of its `COMMIT`. No node knows whether the baton was used, but only a request that could commit
got `outcome_unknown`.

**Fix.** The Rust, Python and Go clients, which repeat a baton without their program's knowledge, get `outcome_unknown` for every statement of such a
transaction. Any other client still gets `TRANSACTION_ABORTED`, which is right unless it has itself reused a baton. Storing each commit's outcome
would cost an idempotency key per transaction.

**Cost.** With those clients, a transaction that was merely open when its node failed gets `outcome_unknown` too.

**Test.** `aborts::report_an_unknown_outcome_to_a_libsql_read_after_a_lost_commit` in the Hrana tests failed without the fix.
