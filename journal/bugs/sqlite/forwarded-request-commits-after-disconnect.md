# A forwarded request committed after its client had left

**Found by** a model tester of the clients. A request waited for the lock on another query node, and committed 2 s after the disconnect.

**Cause.** The stream's node noticed only that the polls had stopped, after 3 to 4 s.

**Fix.** The forwarding node sends `CancelReply` when it drops an unfinished reply. The timeout remains for a node that fails. A shorter
one would have cancelled requests in short pauses.

**Tests.** `aborts::stop_a_forwarded_request_when_its_client_disconnects` in the Hrana tests, and
`drop_a_reply_that_is_cancelled_before_during_or_after_a_poll` in `crates/query/hrana/src/forwarding/mod.rs`.

**Cost.** A new message between query nodes, which also follows each forwarded cursor.
