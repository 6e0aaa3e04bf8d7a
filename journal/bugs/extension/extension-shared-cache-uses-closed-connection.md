# A commit through a shared cache crashed or deadlocked

**Found by** a model tester of the [refusal](extension-split-transaction.md), which had introduced it for main branches.

**Cause.** A file remembered the last connection that opened it, and inspected that connection at each commit. With `cache=shared`,
several connections open one file, and SQLite does not say which one calls it.

**Fix.** Once a second connection has opened the file, whatever needs the connection is refused. Skipping the check instead would
bring the split transactions back.

**Test.** `refuse_a_write_through_a_shared_cache` in `tests/system/sqlite/extension`, which failed without the fix.

**Cost.** Connections that share a cache can only read a main branch.
