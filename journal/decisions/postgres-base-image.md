# The output of `initdb` as a shared base image

## Problem

Each PostgreSQL tenant committed all 23 MB of `initdb`'s files: 5.6 MB after LZ4, and 16.9 MB on three replicas, or 675 GB for 40,000 empty tenants.
Cache keys contain the tenant, so each tenant's copy of the same catalog pages also took its own space and its own misses. A cold start made 105 storage requests.

Two runs of `initdb` with one installation differ only in `pg_control`, the WAL and `pgstat.stat`.

## Options

| Option | Bytes of a tenant | Verdict |
|---|---|---|
| A read-only ancestor of all tenants, stored once in the cluster | A few thousand | Only reasoned about. Every backup, restore, move and forced recovery would depend on a second tenant, and losing it would lose all |
| Store only a digest, and let each node run `initdb` | A few thousand | No: a minor upgrade of PostgreSQL would lose the pages |
| Share the pages between the tenant's three databases | About 1.9 million | Only estimated. It shares nothing in a node's memory |
| A compressed archive in each tenant, and one decoded copy on each node | 875,126 | **Chosen.** A tenant stays self-contained, and only the file system knows of the image |

| Compression of the 23 MB, on version 15 | Bytes | CPU, s |
|---|---|---|
| Zstandard, level 3 | 925,176 | 0.03 |
| Zstandard, level 12 | 846,394 | 0.23 |
| Zstandard, level 19 | 736,199 | 2.3 |
| xz, the best of three settings | 620,228 | 5.9 |

A node compresses once for each major version and process, before its first new tenant. Level 12 was chosen because no setting reaches the target.

A page that was never written and one of zeros read the same from storage, and only after a request. So the superblock has a bitmap of the replaced pages.
It is written when a commit is frozen, so the allocator's many writes of the superblock do not know of it.

## Result

| | 86d52a43 | With the image |
|---|---|---|
| Bytes that an empty tenant writes | About 5,600,000 | 875,126 |
| Its bytes on three replicas | 16.9 million | 2,630,970 |
| Storage requests of a cold tenant's first row | 105 | 14, with the [prefetch of its replaced pages](postgres-preloading.md) |
| Storage reads of a branch job with 10 tenants | 173 | 115 to 118 |

The first three figures of 86d52a43 are from earlier measurements.

**The target of 500,000 bytes is missed.** A quarter of the archive is the definitions of the system views, which PostgreSQL has already compressed with `pglz`, value by value.
Storing them uncompressed would shrink the archive, and enlarge every database. 40,000 empty tenants now take 105 GB.

The first change of an image's page is stored whole, because storage nodes have no base for a delta.

## Checks

The file system's model test runs on an image too. A model tester rewrote all catalogs, copied and dropped databases, killed every process, forked at 12 LSNs, and restored a backup
into an empty cluster, on versions 15 and 18. It compared the catalogs and ran `pg_amcheck`, and found no defect.
