# Audit log

## Problem

Operators need to know who deleted a branch or created a token, but query nodes keep nothing, and 1.5 million forks and
deletions a day would bury those events.

## Options

All were reasoned about, not measured.

| Option | Verdict |
|---|---|
| Log lines only | Needs a log collector before the first question can be answered |
| In each tenant's catalog, atomically with the action | Exact, but purging a tenant purges its trail, and refused requests and key changes have no record |
| A SQLite database in a reserved tenant | Unbounded and queryable, but it appears in every count of tenants and segments, and fails together with the storage that one is investigating |
| The controller, before the response | Puts the controller on the path of token and branch changes |
| The controller in the background, and a log line at once | **Chosen** |

The cost is that a query node that dies loses the events of its last 100 ms, or of a whole controller outage, from the stored
log. Its log file has them. [A later fix](../bugs/access/audit-log-misses-deletion.md) ended that.

A single ring would let one tenant erase everyone's events by creating 50,000 tokens. Eviction therefore takes the oldest event
of whoever has the most. Requests without a genuine token are not stored, because anyone could send them; the count of status 401
shows them.

Recording is a middleware, so a new route is audited unless it opts out. It records when its guard is dropped, so a client cannot
hide an action by disconnecting. Request bodies are recorded only where a handler says so, because one may hold a secret.

Exempting all deletions would have lost the most common question. The catalog now reports whether the deleted branch had a TTL,
and only those deletions are exempt. Giving a permanent branch a TTL is itself an event.

## Measured

On a development build and a busy machine, four clients created 60,000 tokens at 2,700 a second through one query node, and no
event was dropped. A query node can store at most 5,120 a second. With the log full, a controller process had 82 MB resident, a
page of 1,000 events took 20 ms, and a filter that scanned all 50,000 took 3 ms.
