# SIGTERM of a query node left a write lock behind

**Found by** a model tester who audited the manual's promises.

**Symptom.** After SIGTERM of a query node under load, writers on the healthy nodes committed nothing for 10.3 to 10.9 s, in 13 of 18 rounds. After SIGKILL they waited at most 3.1 s.

**Cause.** The node waited for one moment without work, and then closed its port. A `BEGIN IMMEDIATE` could follow that moment, or arrive on a connection that was still open.
Its `COMMIT` then found no port, and the running node held the lock until the transaction's idle timeout.

**Fix.** The node stops admitting before it waits. It refuses the HTTP requests that could leave a new transaction open, waits for the open ones, and only then closes its port.
WebSockets need no port, so their turn comes before the exit. A request that closes its stream is served throughout.

**Rejected.**

| Option | Why not |
|---|---|
| Wait after the announcement instead of beside it | It narrows the race. Several writers never leave an idle moment, so one was stranded at the timeout |
| Roll the open transactions back when the port closes | It fails a `COMMIT` instead of a `BEGIN` |
| Forward new transactions to another node | A client that knows only this node cannot end them, so the lock is stranded there |

**Tests.** `hrana::shutdown` in the SQLite tests.
