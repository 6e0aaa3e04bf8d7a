# Half of a failed nested transaction committed

**Found by** a model tester of the clients. Drizzle's `ROLLBACK TO` failed with `unavailable` or `SQLITE_BUSY`. The outer transaction
caught the error, and committed a debit without its credit.

**Cause.** `ROLLBACK TO` waited for a lookup and for the lock, and its failure left the transaction open.

**Fix.** It needs neither. If the system fails it anyway, or fails a `SAVEPOINT` or a setting, the transaction is aborted.

**Tests.** `control_statements::roll_back_to_a_savepoint_without_the_lock` and `abort_a_transaction_whose_savepoint_fails` in the Hrana tests.

**Cost.** Such a `SAVEPOINT` or pragma cannot be retried within its transaction.
