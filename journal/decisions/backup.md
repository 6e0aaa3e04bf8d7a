# Backups

## The problem

A backup must keep page sharing, cost only what changed, and be one position of a tenant whose throwaway branches are
purged all the time. The previous backup's position is usually no longer retained when the next one starts, so
the two cannot be compared by reading both.

Only the chosen design was built. The other options below were reasoned about, not measured.

## What is copied

| Option | Why not, or why |
|---|---|
| Each branch's pages, deduplicated by content | Reads every page of every branch, every time |
| Layer files and the catalog | Compaction rewrites files whose pages have not changed, so the cost follows write amplification. Page checksums contain the tenant ID, so a restore under another name must decode everything anyway |
| The log, archived continuously | Keeps history, but the backlog is trimmed within seconds, so an unreachable bucket would stop writes or lose records. It also stores every throwaway branch |
| Bitmaps of the pages changed since the last backup's LSN | The first plan, because replica verification already computes them. It is wrong: a discard is collected together with the version that it masks, so the page is absent from the bitmap and the old content is reused. PostgreSQL discards pages with every dropped file. A run of deltas also marks every fork point that it spans |
| **Page versions, by `(page, LSN)`** | Chosen. Storage lists the last version of each page between consecutive fork points, from its indexes. A version is reused only if the same pair is listed again, so nothing depends on what was collected in between |

The fork point of a deleted branch is not retained, so it cannot be read. Attaching its descendants to the nearest readable
ancestor instead would store `main` twice as soon as a template branch is purged and `main` moves on. Such an interval's
versions are therefore read through whichever descendant still sees them, and the restore recreates the same tree.

## Holding the position

A lease per branch takes one record per branch, is not atomic, and ends when its branch is purged. Delaying purges during a
backup would change what clients see, and their storage quota. A pin is one record that stores an O(1) copy of the
timeline map, and only adds points to the retention snapshot. Its release must succeed before the tenant enters the root,
because a scan after a lapsed pin would silently omit collected versions.

Unchanged tenants are recognized by a checksum of their description. The last LSN would not do: changes of settings, TTLs and
protection take no LSN.

## Restoring

A tenant keeps its name for life, so it cannot be built under another name and renamed. It is created closed instead. A
second attempt empties it in place: deleting it by name could hit a tenant that another run has just completed.

A new cluster with the old join secret has the old signing key and hands out the same tenant IDs, so tokens that had been
revoked would work again. A restored tenant therefore accepts only its own token generation.

## Trusting the previous backup

`create` first reused packs without reading them. One damaged pack then made every later backup unrestorable while each reported
success, and `delete --keep` eventually removed the last intact one. Comparing listed sizes would find a missing or truncated pack,
but not a flipped bit in a directory, so `create` now reads everything that it could share. The price is one download of the previous
backup per run; the cluster's cost is unchanged. A tenant with a damaged object is copied in full instead of failing the command,
because an unattended job that fails leaves no intact backup at all. That download was [later spread over a week](backup-digests.md).

## Measurements

[The table of earlier figures](../measurements/earlier-figures.md#import-export-backup-and-restore) has the figures. The first version met the target of 100 MB/s from 500 MB on, so
nothing was tuned. At 2 GB on a busy machine, a backup took 6.8 CPU seconds on storage nodes and 6.4 in the command, which
decompresses each page to check it. A restore took 17.8 on log nodes and 13.3 on storage nodes, so three replicas of each
bound it, not the command (5.0). With 2,000 unchanged tenants beside 1.5 GB, the second backup took 0.32 s in all.

A neighbor's reads stayed under 7 ms at p99, but its commits reached 46 ms during the backup and 73 ms during the restore.
The backup directory and all nodes shared one disk with other loads, and no run without a backup was taken for comparison.

## What failed

`rclone serve s3` 1.73 was the first test server. It answers a range request with status 200, which `object_store`
rightly refuses. The tests use SeaweedFS.
