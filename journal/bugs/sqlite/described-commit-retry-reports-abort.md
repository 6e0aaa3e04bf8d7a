# A repeated COMMIT reported an abort after a description

**Found by** a model tester of the Hrana fixes. A node died after a commit. Python's `libsql` repeated `execute("COMMIT")`, got
`TRANSACTION_ABORTED`, and ran the transaction twice.

**Cause.** The outcome counted as unknown for one request, and the client sends `describe` first.

**Fix.** A new kind of baton carries that state [until the transaction ends](read-before-commit-retry-reports-abort.md). A new field would have invalidated existing batons.

**Test.** `aborts::keep_an_outcome_unknown_across_a_description` in the Hrana tests. The fix has no cost.
