# After a lost response, Python's `rollback()` kept failing

**Found by** a model reviewer of the session URLs. A proxy replaced the response to an `INSERT` with status 502, and every later `rollback()` got
`BATON_REUSED`.

**Cause.** The client had only the used baton, which was accepted for a rollback only after its stream had ended.

**Fix.** A live stream accepts any of its earlier batons for a request of the Rust, Python or Go client whose only statement is `ROLLBACK`.

**Cost.** A delayed copy of such a request can roll back a later transaction. That makes the client's baton outdated, so its next statement fails.

**Test.** `session_urls::roll_back_with_the_baton_of_a_request_whose_response_was_lost` in the Hrana tests failed without the fix.
