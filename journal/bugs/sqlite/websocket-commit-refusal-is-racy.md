# The refusal of a final `COMMIT` was a race over WebSocket

**Found by** a model tester of [that refusal](committing-batch-loses-temporary-table.md). Of 200 commits that should fail, 13 succeeded.

**Cause.** Only a stream's first request waited for the requests that the client had already sent, so `close_stream` could arrive too late.

**Fix.** Every request whose result depends on `close_stream` waits for a pong, if no request follows it yet.

**Test.** `control_statements::refuse_a_final_commit_whose_close_request_is_delayed` in the Hrana tests.

**Cost.** One more round trip for a `BEGIN` or a result-changing pragma that is sent alone, later in a stream.
