# Forks of a running PostgreSQL server

## Problem

A fork is one log record, so the child sees its parent's files as after a crash. PostgreSQL then replays
WAL and ends recovery with a checkpoint, which writes every page that the replay touched. On a file
system that makes each `fsync` durable, that is a copy in disguise: a prototype wrote 154 MB in each child
for 10 MB of WAL. The goal is under 1 MB for a fork and its first query, at any position, and a first row
within 250 ms.

All times here were taken with PostgreSQL 15 and pgbench at scale 10, on a 32-core virtual machine with a
load average of 50 to 150 from other work. Byte and request counts do not depend on that; times do.

## Options

| Option | Result |
|---|---|
| Every `fsync` commits all earlier writes, with deltas | After 20,000 updated rows, committing the child's recovered pages took 13.7 MB. Measured by forcing that commit in the final design |
| Checkpoint the parent before every fork, and nothing else | Does nothing for a fork at an old LSN, which then costs the 13.7 MB. Adds 20 to 25 ms to each fork. Not built alone |
| Recover once, and share that state among the forks of one position | Only reasoned about. A parent that takes a commit per job gives each fork its own position, so nothing is shared, and it needs hidden timelines |
| Commit only WAL at once, and keep the rest on the query node | The same fork and its first query wrote 981 bytes. With nothing to replay, 102 bytes |
| That, plus a shared checkpoint of a parent that is being forked | Chosen. The first part bounds the bytes, and the second the time |

## Why committing only WAL is safe

The committed files are a copy from one instant, and all WAL since that instant's checkpoint is kept.
That is a base backup with its archive, and recovery from it is what point-in-time recovery does. The
argument rests on these cases. The tests fork at every LSN of a history that has `CREATE DATABASE ...
STRATEGY file_copy`, `DROP DATABASE`, `TRUNCATE` and `VACUUM FULL pg_class`, on versions 15 and 18.

- **A clean shutdown is the exception.** If `pg_control` says "shut down", PostgreSQL replays nothing and
  overwrites later WAL. A fork of a stopped parent would have lost every commit at its next crash. So the
  write that changes that state waits until it is committed.
- `wal_level=minimal` skips WAL for new tables and syncs them instead. Any session can lower
  `wal_skip_threshold`, so the level must be `replica`.
- PostgreSQL removes WAL after a checkpoint that may not be committed. The removal only hides the segment
  until it is. Recycling would overwrite it, so renaming a segment is refused.
- Committing the files in several records would keep each record small, but replaying a `file_copy`
  from a partly newer source is wrong, and so is a `pg_twophase` file without its content. One staged
  commit is used instead.

## The cost of replay

Each row is the mean of 12 forks at one LSN (3 for the last), with no checkpoint for them. The updates are
of random rows. The checkpoint is one run on the parent, at the same point.

| Updates | WAL | First row, median | CPU of PostgreSQL + query node | Own bytes | Checkpoint: time, CPU |
|---|---|---|---|---|---|
| 0 | 0 | 116 ms | 78 + 25 ms | 102 | 25 ms, 11 + 10 ms |
| 30 | 6 KB | 122 ms | 76 + 22 ms | 102 | 22 ms, 10 + 6 ms |
| 100 | 20 KB | 143 ms | 92 + 37 ms | 102 | 19 ms, 10 + 10 ms |
| 300 | 60 KB | 145 ms | 91 + 35 ms | 102 | 40 ms, 14 + 13 ms |
| 1,000 | 200 KB | 255 ms | 174 + 169 ms | 102 | 69 ms, 32 + 45 ms |
| 10,000 | 1.9 MB | 1,115 ms | 741 + 970 ms | 245 | 614 ms, 268 + 460 ms |

An update costs each later fork about 0.2 ms of CPU, and a checkpoint costs about 20 ms once. With one
update per fork, the sum is least at a checkpoint every 15 updates or so, which is 3 to 5 KB. The first
guess, 128 KiB, was far too high, and it is now 8 KiB. That checkpoint runs in the background. From 128 KiB
on, a fork waits for it, because it is then faster than the replay. The first guess for that was 1 MiB.

The distance is read from the page address in each WAL write and from `pg_control`, so it needs no query.

## When a fork does commit its files

A branch that never did so would keep all its WAL, and replay more at each level of a chain. A new fork
starts to commit them after 16 MiB of its own WAL, when it is forked, or when it runs a second time. A
lower WAL threshold was rejected because a `SELECT` also writes WAL when it prunes pages. At a clean
stop, it commits them only if their encoded size is small.

## Result

A closed loop of: commit on the parent, fork, first row, 20 reads, 5 commits, delete. One run each.

| Parent | Clients | Jobs/s | First row, p50 and p99 | CPU per job: PostgreSQL, query, log, storage | Log bytes per job |
|---|---|---|---|---|---|
| Depth 0 | 8 | 45 | 101, 143 ms | 97, 52, 32, 14 ms | 3,086 |
| Depth 30 | 8 | 47 | 99, 209 ms | 98, 49, 28, 9 ms | 5,937 |
| Depth 30 | 24 | 106 | 120, 193 ms | 87, 31, 14, 4 ms | 3,163 |

The bytes include the parent's checkpoints.

## Checkpoints ahead of forks

With only the above, the first fork after a large write waited for its checkpoint, and a fork at an old
LSN replayed up to `max_wal_size`: 3.7 s after the 20,000 updates. A branch that persists now also takes a
checkpoint when it is idle, and every 10 s under load, once it has 128 KiB to replay.

| Case | Result |
|---|---|
| The fork call at once after 20,000 updates, three runs | 598, 1,294 and 895 ms |
| The same 4 s later, alternating with those | 17, 26 and 45 ms |
| First row of forks at six LSNs of a `pgbench -N` run at 870 transactions a second | 0.5 to 1.7 s. Five wrote 102 bytes, and one 249 KB |

The periodic checkpoint costs a busy branch: that run fell from about 1,000 to between 590 and 740
transactions a second around each one. It had no control run, and no other interval was measured.

A fork's second start still commits its recovered pages. Deferring again was only reasoned about: every
start would repeat the replay, and short sessions would lengthen it without bound.

## Unlogged tables

A fork of a cleanly stopped parent kept their rows, and a fork of a running one did not. Never committing a
clean shutdown would be consistent too, but every idle stop would lose those rows and autovacuum's counters.
Instead a new fork's `pg_control` is set to "in production", which is what a crash just after a start leaves.

A new fork that skipped the persist at its idle stop recovered at its next start, which emptied the unlogged tables that it had
filled: they write no WAL, so they always exceeded the size limit. It now persists if any main fork differs from its init fork. Always
persisting would bring back the 13.7 MB copy, and asking the server would take a connection to each database.

## Not done

Rebuilding `pg_internal.init` took about 17 of the 110 ms of one traced start. Inheriting the file is
unsafe: PostgreSQL removes it only after the commit that outdates it is durable, so a fork between the two
would load a stale catalog cache.
