# Which panics end a query node

A query node once survived every panic, so it could keep serving without its refresh of token keys or its renewal of leases.
Aborting on every panic fixed that, but let one tenant's request that reaches a bug stop each query node in turn.

| Option (the first two were built) | Verdict |
|---|---|
| Abort on every panic | One request ends every tenant's sessions |
| Abort unless the thread is polling a request | Chosen. It costs one thread-local write per poll |
| Mark the background tasks as fatal | A task that someone forgets to mark would die unnoticed, which was the original fault |

`RequestScope` wraps the HTTP handlers, the WebSockets, PostgreSQL's connections and every SQL task. A SQL task's panic is caught
inside the scheduler and resumed in its caller, because resuming does not run the hook. A panic in a callback of SQLite cannot
unwind through C, and still aborts.
