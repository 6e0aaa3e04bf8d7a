# A long pipeline ran without its failed pragma

**Found by** a model tester of [an earlier fix](migrate-pragma-fails-and-cascades.md). In a log outage, `PRAGMA foreign_keys = OFF` and
255 statements behind it failed. The remaining 46 committed, and a `DELETE` cascaded.

**Cause.** The pragma needed a lookup. A socket with 256 unanswered requests is not read, so the pong that delimits the dependent
statements timed out, and the timeout counted as a pong.

**Fix.** A session outside a transaction and without a connection assigns a boolean to a flag without a lookup. Quotas can still refuse it,
so each request records the last pong before it, and fails unless that pong followed the error.

**Tests.** `set_flags_and_describe_control_statements_without_the_log` and `fail_the_statements_that_were_sent_behind_a_failed_pragma`
in the Hrana tests.

**Cost.** Like a deferred `BEGIN`, such a pragma succeeds on a missing branch. A client that answers no pings needs a new stream after the error.
