# A repeated COMMIT reported an abort after a read

**Found by** a model tester of [an earlier fix](described-commit-retry-reports-abort.md). A node died after a commit. After a `SELECT 1`,
the repeated `COMMIT` got `TRANSACTION_ABORTED`.

**Cause.** Any statement counted as evidence that the client had not sent a commit.

**Fix.** The outcome stays unknown until `COMMIT` or `ROLLBACK`. Other statements keep their code, and their message mentions the possible commit.

**Test.** `aborts::keep_an_outcome_unknown_across_a_description` in the Hrana tests.

**Cost.** Every `COMMIT` after a node's failure gets `outcome_unknown`.
