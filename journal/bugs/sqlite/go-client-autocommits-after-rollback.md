# The Go client's writes after `RAISE(ROLLBACK)` committed at once

**Found by** a model tester of [the same fix for JavaScript](javascript-transaction-autocommits-after-rollback.md).

**Cause.** `libsql-client-go` posts to `/v2/pipeline` with the version `libsql-remote-go-HASH`. By that prefix, the node classified it as the Rust client,
which uses `/v3/pipeline` and `get_autocommit`.

**Fix.** That prefix on the `v2` endpoint gets the rule of Hrana 2, with its cost. The rest of its handling is unchanged.

**Test.** `aborts::abort_a_go_client_transaction_that_a_constraint_rolls_back` in the Hrana tests failed without the fix. It sends the header and
path of that client's source. The client itself was not run.
