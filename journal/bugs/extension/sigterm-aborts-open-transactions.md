# A query node's stop aborted open transactions

**Found by** a model tester of a production deployment. A `COMMIT` 2 s after SIGTERM failed in the extension, and in a PostgreSQL session through another node.

**Cause.** The node waited only for Hrana's transactions and for its own client connections.

**Fix.** A transaction of the extension counts like one of Hrana. The node also waits for the sessions that others forward to it. Refusing new forwarded
sessions meanwhile lost, because their node would take the branch over, and so abort the open ones.

**Tests.** `finish_an_open_transaction_before_stopping` in the extension's tests, and `finish_a_forwarded_session_before_stopping` in PostgreSQL's.

**Cost.** An idle forwarded session delays a stop by the documented 15 s, as a direct one does. A drain still does not move a branch's owner.
