# Comparing branches

**Problem.** A reviewer could not see what a migration had changed. On SQLite the cost must follow the changed pages, not the database.

| Option for SQLite | Result |
|---|---|
| Descend both B-trees, and skip equal pages | Wrong: SQLite overwrites a leaf in place, so its parent stays equal |
| Read every interior page, to learn each leaf's table | About 6,000 pages for 10 GB (computed, not built) |
| **Take the catalog's list of written pages, and find each leaf's table by looking up its first rowid** | Chosen. SQL then reads only those rowid ranges, so the diff decodes no record, default or collation itself |

An overflow page does not name its row, so a change to one alone falls back to a full comparison. The catalog keeps no list for a root timeline; the storage nodes'
version listing, which backups use, could replace that fallback.

PostgreSQL is compared in full. Hint bits, pruning and recovery rewrite pages without changing rows, and a commit changes rows without rewriting their pages.

Both engines stream rows into one map in which equal rows cancel. A merge join would need an order that both the client and the tenant's collations agree on.

**Withdrawn.** The chosen option was wrong: a leaf can move to another table without being written. SQLite is now compared in full too; see [the bug](../bugs/sqlite/diff-misses-moved-rows.md).

## Intact subtrees

The withdrawn design assumed that an unwritten leaf stays in its table. The new one assumes only what the list promises: an unlisted page has the same bytes on both sides.

1. It reads the changed pages of the **base**, except the free ones. Each is a B-tree page, or must be in an overflow chain of a changed B-tree page. Otherwise the whole database is compared.
2. For each table, it descends the base's tree along the first rowids of those pages. The subtrees beside these paths contain no changed page, so they are equal in the branch.
3. It descends the branch's tree until it meets them. A subtree that the same table reaches on both sides is skipped. SQL reads the remaining rowid ranges, which differ between the sides.

A leaf that moved to another table is thus reached on one side only, and is read. A table without rowids cannot be searched without its collations, so its interior pages show whether it changed at all.
Equal bytes are equal rows only if the definitions are equal or differ by added columns.

A throwaway script compared 336 diffs of random changes with exported files, for pages of 512 to 16,384 bytes and each `auto_vacuum` mode. None differed.
A model tester compared 392 more with the full comparison, across schema changes, FTS5 and resets, with the same result. Commits of the extension were not tried.

## Bounded memory

An update of 40,000 rows exceeded the 8 MiB of the REST API's comparison, and the console then showed no row counts. Pairing the rows of a key as soon as both arrive was rejected:
SQLite's keys can be `NULL`, and PostgreSQL moves updated rows to the table's end, so they would still wait. A comparison now drops partitions of the key hashes when it is full, and reads the table again for them.
