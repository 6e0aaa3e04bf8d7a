# PostgreSQL instances use full-page writes

## Problem

Instances ran with `full_page_writes = off`, because the page file system never tears a page. That reasoning was wrong. Each position is a base backup, and its replay
also needs the images to return a page to its state at the redo position. Model testers found three cases of plain use after which no fork started, and neither did
the branch after a crash: [a drop during a checkpoint](../bugs/postgres/truncate-during-checkpoint-breaks-recovery.md),
[a reused heap page](../bugs/postgres/reused-heap-page-breaks-recovery.md) and [a dropped BRIN index](../bugs/postgres/dropped-brin-index-breaks-recovery.md).

## Decision

The setting is on, with `wal_compression = lz4`. Delaying checkpoints during a drop, or storing an empty page as zeros, would each have fixed one case.

| Consequence | Response |
|---|---|
| More WAL. A model tester ran pgbench at scale 20 on a local 18.6, with a checkpoint every 5,000 transactions: 569 bytes per transaction without images, 11,828 with them, and 3,018 with LZ4 | Accepted |
| A scan that prunes a page logs its image, so a read would copy the parent's table into a fork | While a fork defers its persist, queries and `COPY` run with the process's pruning horizon at its minimum. At first only a `SELECT` did, and a model tester saw other scans write 10 MB of a 14 MB table. That cost remains for `ALTER TABLE`, index builds and `VACUUM`, which compute a new horizon, and for writes after a session's first 100 commits, so that repeated updates stay fast. `GlobalVisState` is private to `procarray.c`, but a lower horizon is always safe |
| A restarted throwaway persisted once it replayed 16 MiB, which the parent's images now reach much sooner. `stop_early_and_restart_without_copying` wrote 68 MB instead of under 1 MB | That limit is 64 MiB. The limit for one run's own WAL remains 16 MiB |

## Positions of earlier releases

| Option | Result |
|---|---|
| Retry with the files of an earlier persist, and all later WAL | Not built. A backup has no history, and that of a branch ends with its retention |
| `ignore_invalid_pages` | It covers none of these failures |
| Replay each truncation once more before the first record | Dropped. Older minor releases cache a wrong size when a replayed truncation exceeds the file (PostgreSQL's commit ef8465588c9) |
| Read the WAL in advance, and omit each page up to the record that discards it | Chosen |

All three failures concern a page that later WAL discards: by a commit or a rollback that drops its file, a truncation, or the invalidation of its database.
Omitting the earlier records of such a page changes nothing that can be read afterwards, unless `STRATEGY file_copy` copies it in between, so a template is exempt.

`tests/releases/add4b20/unrecoverable/` has 16 positions that add4b200 wrote and could not start, on versions 15 and 18. `former_recovery.rs` starts each,
and compares the rows of all logged tables with those before the fork.
