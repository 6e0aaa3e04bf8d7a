# A transaction committed a part of a cursor's batch

**Found by** a model tester of the clients. A client left a cursor during a long query, and its `COMMIT` lacked the batch's later writes.

**Cause.** The cursor skipped its remaining steps, and left the transaction open.

**Fix.** Skipping a step that is not a query aborts the transaction. Aborting for every abandoned cursor would have broken clients that
read only a first row.

**Test.** `control_statements::abort_a_transaction_with_a_part_of_a_cursor_batch` in the Hrana tests. The fix has no cost.
