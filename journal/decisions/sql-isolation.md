# Isolating tenants on a query node

## Problem

Long statements queued for a core first come, first served, so a tenant's share grew with its number of
statements. Each also ran its first millisecond on a runtime thread with no order at all. The mechanism
was `block_in_place`, which needs Tokio's multi-threaded runtime. Memory had limits per connection and per
node, but none per tenant.

## CPU

| Option | Result |
|---|---|
| Keep `block_in_place`, and order its permits by tenant | Reasoned only. Excludes one runtime per core, and leaves JSON and short statements unordered |
| Lend the statement's future to another thread | Reasoned only. It borrows the request, so cancelling it must wait for the slice, and one slice can be an hour-long `LIKE` |
| Move the whole request, as an owned future | Chosen. It needs no unsafe code, covers decoding and encoding, and the SQL thread drops a cancelled task |

A gate on each runtime thread orders the short polls. My first design gave each tenant its own budget per
round of the runtime. On paper, twenty heavy tenants make a round 20 ms long, and a light request needs
three rounds. The gate has one budget of 0.5 ms for all, and queues by cost only past it.

Latency in ms of one light tenant's sequential queries beside each load, for 3 s each. The whole cluster
ran on four cores, in the dev profile, on a machine at a load average of 35 to 75, with a throwaway
driver. "Fair" has two runs. "First in, first out" is one run of the same code with `--no-isolation`.

| Load | Query | Fair, p50 | Fair, p99 | First in, first out, p50 | First in, first out, slowest |
|---|---|---|---|---|---|
| None | Short | 1.6 | 6.3 to 6.7 | 1.9 | 15 |
| 1,000 endless queries of one tenant | Short | 1.7 to 2.5 | 29 to 39 | 1.7 | 625 |
| The same | With `LIKE` | 2.5 to 3.9 | 15 to 19 | 1,379 | 1,453 |
| 50 endless queries of each of 20 tenants | Short | 2.0 to 2.2 | 17 to 23 | 2.9 | 1,394 |
| The same | With `LIKE` | 2.9 to 4.0 | 13 to 14 | 1,527 | 1,527 |
| 500 pipelines of 300 short statements | Short | 1.4 to 1.8 | 5.8 to 6.9 | 1.8 | 110 |
| The same | With `LIKE` | 1.5 to 1.8 | 5.7 to 7.0 | 110 | 144 |
| 64 quadratic `LIKE` calls | With `LIKE` | 1.1 to 1.5 | 7.1 to 9.7 | 9.6 | 30 |

The short query's 3 s begin while the node still accepts the load's connections and reads their headers.
That work precedes authentication and is not scheduled, which probably explains its p99; I did not
profile it. The tenant's memory limit refused about 225 of the 1,000 queries. The gate and the order of
the SQL threads were not measured apart.

## Work that skips the progress handler

The allocator is now a yield point, which covers compilation, JSON, full-text queries and large values.
The authorizer does not see functions in constraints, defaults, indexes and generated columns. Running
`EXPLAIN` on each new statement, or scanning each new schema, would cost every branch job. Two bits of the
engine tag cost nothing, but are never cleared.

One call of a quadratic function could not be stopped: in the run above, the `LIKE` calls kept three or four
cores busy at low priority after their clients had left. `instr` and `replace` now use `memchr`'s linear
search, and `trim` and `unhex` yield. Random arguments compare them with stock SQLite in all three encodings.
For `LIKE` and `GLOB`, the options were reasoned about:

| Option | Why, or why not |
|---|---|
| Replace them | SQLite uses an index only for its own function, and no API sets that flag |
| Patch the function pointer in SQLite's private structure | Breaks silently with a new version |
| Lower the pattern limit while the connection holds a large value | The same statement would fail depending on unrelated values |
| Limit patterns to 1,024 bytes instead of 50,000 | Chosen. The worst call is 49 times shorter, and a `GLOB` that checks 64 hexadecimal digits, 704 bytes, still fits |

This does not close the whole kind. `json_patch` is quadratic too, and SQLite calls the progress handler only
at jumps, so one row's expressions can repeat a linear function thousands of times. With a value just
under 128 KiB, such a statement was not even moved off the runtime's thread. Now every program over 64 KiB is.

Reading the source for shared state found two more problems. `randomblob` holds the mutex of SQLite's
generator for the whole blob, and every journal header needs that mutex. `fts3_tokenizer` was refused only
by the authorizer, which a default expression bypasses. The first is replaced and the second removed.

## Idle locks

A client that lost the response to `BEGIN IMMEDIATE` held its branch's lock for 90 s. The options were
only reasoned about:

| Option | Why, or why not |
|---|---|
| Abort the holder when a writer waits | The holder must learn of waiters from the log, and is aborted even if the waiter writes nothing |
| Release the lock after 3 s | A waiter would always displace a client that pauses, instead of getting `SQLITE_BUSY` after 5 s |
| Release it after 10 s, and take it again at the next statement | Chosen. The commit's base LSN fences the holder, which continues if nobody has committed |

## Connections and memory

A full listener left new connections in the backlog, so idle unauthenticated sockets could lock everyone
out for 120 s. A separate cap on those would refuse new clients of every tenant during a flood. Displacing
the largest owner's oldest connection lets a new client authenticate first.

A fixed share of memory per tenant lets two heavy tenants fill a node. They now stop at three quarters.
A WebSocket is charged for its longest message until it closes, because tungstenite may keep that buffer.

Accepting is not scheduled by tenant, because the token follows it. One tenant opened 12,000 plaintext connections in 0.4 to
1.3 s, each with one query, on a node with 16 threads (dev profile, load average about 70, two runs, 48 to 138 samples each).
A light tenant's slowest query took 13 and 46 ms on an open connection, against 6 and 8 ms without the flood, and 40 and 194 ms
on new connections, against 21 and 7 ms. Pacing the accept loop was only reasoned about: it would help open connections, and
lengthen the backlog in which a light tenant's new connection waits.

The gate later proved to cap a node's throughput, and a run queue replaced it; see [the request path](request-path.md#the-two-ceilings).
[Preemption](sql-threads.md) then replaced the list of functions.
