# An outage during `batch()` or `migrate()` terminated the Node.js process

**Found by** a model tester of the clients. The program caught `unavailable`, and Node.js then exited on an unhandled rejection.

**Cause.** `@libsql/client` creates a promise for each step, and handles only the first error. A speculative batch reported its error for every step, also
for those that a condition disables. In `migrate()`, a failed `BEGIN` or `ROLLBACK` also failed the final `PRAGMA foreign_keys=on`.

**Fix.** A speculative batch fails as one request. That pragma, which only restores a default, runs despite a failed prerequisite.

**Test.** `consecutive_writes::fail_no_step_that_an_earlier_failure_disables` in the Hrana tests failed without the fix.
