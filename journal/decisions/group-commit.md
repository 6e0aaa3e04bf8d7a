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

## Measurements

`pagefork bench hot-branch --clients 1,64,128,256 --duration 1` ran once over HTTP, on a shared and busy 32-core machine, without LTO.

| Clients | 1 | 64 | 128 | 256 |
|---|---|---|---|---|
| One query node: commits/s (p99 ms) | 166 (25) | 7,129 (14) | 10,112 (20.2) | 9,756 (40) |
| Two query nodes | 173 (12) | 4,002 (38) | 6,066 (55) | 5,952 (81) |

Two nodes alternate with the lock, so their SQL and their appends do not overlap.
