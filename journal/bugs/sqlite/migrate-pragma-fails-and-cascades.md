# A migration ran without its pragma, and deleted child rows

**Found by** a model tester of the clients. In a log outage of 12 s, the `PRAGMA foreign_keys=off` of `migrate()` failed. The rest of
the batch, which is not conditional on it, committed with cascades.

**Cause.** A pragma cannot fail in SQLite, so clients do not expect it to. Only an HTTP stream's first statement stopped its request.

**Fix.** If the system fails or refuses a setting, a `BEGIN` or a `SAVEPOINT` outside a transaction, the statements that the client has
already sent fail with the same error. Over WebSocket, a ping delimits them. [Setting flags without a lookup](long-pipeline-outruns-failed-pragma.md)
alone would have left the refusals by quotas.

**Test.** `control_statements::fail_the_statements_that_were_sent_behind_a_failed_pragma` in the Hrana tests.

**Cost.** Over WebSocket, that error takes one more round trip.
