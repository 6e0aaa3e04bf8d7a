# Group commit

A SQLite writer held the branch lock until its record was durable, so a branch took 150 to 400 commits a second with any number of clients.

## Options

| Option | Result |
|---|---|
| Merge a group's pages into one commit | A prototype reached 8,835 commits/s, but its transactions shared one LSN and one token check |
| Send each commit as a record without waiting | Not built. A successor cannot name its base, because only the catalog assigns LSNs |
| One `CommitGroup` record with a principal and an LSN for each commit | Chosen. Its request ID makes a retry apply once |
| Keep the lock until another node asks for it | Not built. Each group releases the lock, so the leader's queue stays fair without a new message |

A result without a commit, such as a constraint error, is confirmed by a lookup. Running it again under the lock would fail the groups behind it.

## Results that depend on a failed predecessor

The first version ended the speculation at an error such as `outcome_unknown`, because that error reveals nothing. That held for one statement, but a batch had already
computed rows from its predecessors' pages. An abort ended the speculation too, so a batch that outlasted its 10 ms could fail with `SQLITE_INTERRUPT`.

| Option | Result |
|---|---|
| Run the batch again | Impossible after `outcome_unknown`, and it doubles the timeout of an outage |
| Confirm the snapshot, and keep each step's result | Chosen for a quota or a full disk, because the log still answers |
| Fail every step with that error | Chosen for an outage, and if the confirmation fails |

## Measurements

`pagefork bench hot-branch --duration 2` ran three times on an idle 32-core machine. It alternated with runs of 1 s, at 1 and 64 clients, of the same commit
with `begin_speculation` disabled. The figures are the best rate with a p99 under 20 ms.

| Commits/s | Without speculation | With group commit |
|---|---|---|
| HTTP, one query node | 605, 591, 548 | 20,693, 21,439, 21,676 |
| HTTP, two query nodes | 662, 503, 609 | 18,178, 21,064, 21,404 |
| WebSocket, one query node | 635, 633, 557 | 17,676, 16,946, 18,144 |
| WebSocket, two query nodes | 692, 415, 559 | 4,964, 5,463, 5,489 |

Without speculation, 64 clients reached 335 to 744 commits/s, at a p99 of 121 to 226 ms. Over WebSocket on one node, 256 clients are no faster than 128.

In these runs a node forwarded HTTP requests to the branch's home, but not WebSockets. Two nodes then alternated with the lock, so their SQL and their appends did not overlap.
[Contended writes](contended-writes.md) describes what has replaced that.
Before home nodes, that limited HTTP too: one run on a busy machine gave 10,112 commits/s through one node and 6,066 through two.
