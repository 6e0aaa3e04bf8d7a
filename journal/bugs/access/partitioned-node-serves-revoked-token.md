# A node that was cut from the log served a revoked token

**Found by** a model tester of production deployments. An open transaction of the extension read a new table 20 s after the revocation.

**Cause.** The watcher took an unreachable catalog for a valid token, and reads had no check of their own.

**Fix.** Page reads of the extension, rows of a running statement, cursor fetches and the chunks of a transfer need a revocation check
that began within 4.5 s. They wait 10 s for one, and then fail. Stopping all work after 5 s would have turned the commits that wait
through an election into unknown outcomes.

**Test.** `tokens::withhold_rows_while_the_token_cannot_be_confirmed` in the Hrana tests.

**Cost.** Long queries, exports and the extension's reads no longer continue through a log outage.
