# The page cache after a large commit

## Problem

Four test workers that copied and dropped a PostgreSQL database of 300 tables caused 2,974 storage reads, and one worker 662. The guess was that a commit with discards leaves its own pages uncached.

The log's event for a commit with staged chunks, or with over 1,024 pages, has one range from its first page to its last. A persist begins with the superblock and ends with the newest file,
so it outdated every cached page of the branch, the template's included. A large SQLite transaction did the same.

## Options

| Option | Reads of one and four workers | Verdict |
|---|---|---|
| Exact events | Not built | They would enlarge the catalog's stages and every query node's feed |
| The committer replaces the event's range with the pages that it wrote | 196 and 1,276 | **Chosen.** Other nodes still lose their pages, but only the owner reads a running PostgreSQL branch |
| Also for a commit that only discards | 208 and 1,236 | Kept, because 64 ranges make the index forget a timeline |
| Also cache a staged page whose previous version is cached | 37 and 723 | **Chosen.** A bulk load adds none |

A model tester found that the first version omitted the pages that a commit truncates. No engine could read them, and the simulator now has that case.

## The backfill

An `UPDATE` of 300,000 rows with two indexes on random keys, on a fork, took 5.2 times a stock server's CPU before, 4.2 times with the first change and 4.7 with all, in one run each on a busy machine.
It still writes 216,000 pages out of its 32 MiB of shared buffers, and reads as many, each with a request to the node.

| Idea | Why it was not done |
|---|---|
| 128 MiB for every fork | By arithmetic, each start would copy 1.6 MB more, nearly twice as much. Copying those descriptors at their first access fails, because each checkpoint and `DROP` reads all of them |
| 128 MiB for forks without a TTL | A migration in CI has a TTL, and `branch instance --memory` already sets the size |
