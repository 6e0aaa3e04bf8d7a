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
