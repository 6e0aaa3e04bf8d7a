# Checking a backup against its source, at a cost that follows change

All times are from release builds on a machine with a load of 50 to 140 on 32 cores, with the data on a tmpfs. Trust the byte counts more.

## The problem

After a forced recovery, `create`, `verify` and `restore` succeeded, and the restored tenant had lost its earlier pages. The recovery replays
its last commits on a new timeline whose `page_count` is 0. The restore took that for the parent's size at the fork point, and truncated to it.
No check noticed, because each compared the backup with itself.

## The cause

| Option | Result |
|---|---|
| Give the replay's timeline its true size | Not built. It repairs no existing backup, catalogs need a migration, and `list_replay_bases` recognizes these timelines by their empty attributes |
| **Take sizes only from live branches** | Chosen. Every truncation is also stored as a discard, so a position that nobody can read needs no size. Old backups and catalogs work unchanged |

`tests/system/backup/format_4_after_recovery` is such a backup, which 94ad23a wrote.

## The independent check

| Option | Result |
|---|---|
| Read every page of every head | Not built: branches times pages |
| One digest for each position of the whole tenant | Not built. Once the previous head has left the retention period, the unchanged segments must be read too |
| `ComputeDigests`, which compares replicas | Not built. It compares only within a timeline. After a recovery every branch has an unreadable parent, so each would cost a read of the whole database |
| **A digest for each segment and position, derived from a neighbor's** | Chosen. A tour of the tree orders the positions, and each interval is in at most two comparisons. A head is first compared with its own position in the previous backup |

With the old truncation put back, the restore of a new backup fails. The check has a price, here for one tenant of 500 MB, in three alternating runs:

| Command | 94ad23a | With digests |
|---|---|---|
| First `create`, with sequential digests after each segment's copy | 3.5 to 4.5 s | 7.4 to 10.8 s |
| First `create`, with parallel digests during the copy | 2.4 to 3.0 s | 3.2 to 4.0 s |
| `restore`, with sequential digests | 9.6 to 14.6 s | 17.9 to 32.3 s |
| `restore`, with parallel digests | 7.5 to 15.0 s | 10.3 to 13.5 s |
| `verify`, which now rebuilds a tenant on one thread | 0.3 to 0.4 s | 0.7 to 0.8 s |

The first backup of 3,000 small tenants took 17 to 22 s before, and 17 to 30 s with sequential digests. That of 40,000 took 80 s and 232 s,
but those runs did not alternate: loading the tenants took 64 s and 238 s.

## The costs

| Change | Before | After |
|---|---|---|
| Each tenant is verified once a week, at its own phase, and is looked up in batches. An unchanged backup of 40,000 tenants | 33 to 44 s | 1.0 to 1.2 s |
| The same, for 500 MB of which 100 pages changed | Reads the whole backup | Reads 15 kB |
| Deltas against the fork point. A tenant of 3.5 MB with 20,000 forks that each changed one row | 85.9 MB | 4.3 MB |
| Up to 256 pages of any branches in one request, for the same tenant. Measured together with the deltas | 11.1 s | 4.1 s |

`delete --keep` also downloaded the newest backup in every run. It now reads only what the newer backup does not share with the one that it
replaces, because damage to a shared block affects both.

Omitting throwaway branches would have been cheaper than deltas. It was rejected because released backups contain them, and a preview branch whose TTL
is renewed can hold weeks of work. Deltas against a sibling in the same block would need no outside base, but gain nothing when each branch changes another page.

A changed tenant still costs work for each live branch: in the manifest, and in the listing of each changed segment. `create` reads every root
of the location, and `delete` every manifest and index.

## One tenant's failure

260,000 branches with long names exceeded the size of one message, and that failed the backup of every tenant. Timelines are now listed in pages, and so are
the positions that a segment's listing names. A listing in parts could see a version without the discard that masks it, because they are collected together.
So all parts go to one replica, and descendants come first.

A failed tenant is named in the root. Copying its previous entry into the new root would be simpler, but the backup would claim data that
it did not read, and could hide a newer backup of that tenant alone. The grace period of a deleted tenant starts after its last failure: otherwise
a tenant that had failed for a day would lose its last copy right after the purge that precedes its restore.

An incomplete restore under the original name is such a failure. The root records the restore's source, which `--keep` retains even if the tenant has
newer backups. In a replacement cluster it still fails the whole backup: a rerun of `restore` would select the new one, and omit the tenants that it had not begun.

## A silent server

One upload cannot distinguish a silent server from a slow link, so [an earlier fix](../bugs/backup/s3-silent-upload-hangs-create.md) left a wait of 70 minutes.
Uploads of growing size can. In virtual time, a silent server now fails the command after 6 minutes, and a link of 4 kB/s sends a third of a pack more, once.
Multipart uploads would not help, because a part has at least 5 MiB.

Objects are deleted one by one, because some S3-compatible servers are reported to lack `DeleteObjects`. Only SeaweedFS was tested.

## The review

| Defect | Fix |
|---|---|
| A tenant was deleted, undeleted, and then failed. `--keep` removed its only copy at once, because a backup in between recorded the deletion | A failure in the newest backup retains the last copy of that name |
| A wrong full backup and one increment replaced the last right backup. `--keep` took a block that it had already read for a shared one, and skipped the digests | It records verified blocks and verified segments separately |
| A replica that died during a listing in parts failed the tenant | The listing starts again on another replica |
| A segment's digests are stored with its reference, so nothing covered a missing segment | A manifest must have each segment of its description |
| `--keep` removed the source of an incomplete restore if that was a `--tenant` backup, and a backup of the whole cluster had recorded the restore | The recorded sources apply to every selection |
| The next backup failed for the restored tenant for another reason, and recorded no source. `--keep` removed the source, and `restore` omitted the tenant | A failure inherits the source of the tenant's previous failure |
| `delete` removed the newest root first, so a kill could remove a failure and leave an older deletion to date the grace period | It removes the oldest root first |

Eight random runs made 344 backups, 24 of them with 94ad23a before an upgrade. They mixed writes, truncations, forks, resets, deletions, undeletes and settings,
also during the copy, with a collection sweep every 100 ms. Each run had two rollbacks of every disk, the second with `--force-recovery`.
Every restore equalled its source, and `--keep 1` retained the last backup before each rollback.
With `--verify-interval 10s` and `--keep 1` after each `create`, all 24 damaged copies were found by the first `create` after that interval, or earlier.

Defects were also planted in the writer. `verify` and `restore` both refused an omitted page, a stale page, an omitted segment, a size of 0 and a size one page too small.
`restore` refused the original truncation. Neither noticed a size one page too large, which adds only zeros.

**Not covered.** If the writer produces a wrong *incremental* backup, `--keep` does not notice it, and can remove the last right one before the next verification.
No such defect is known. Verifying each changed segment would download most active tenants in every run. A 4-byte digest for each page in the index would let
`create` check itself without that download, but each changed segment would then upload 0.1% of its size, and `delete` would read that for every backup.
