# A prepared `PRAGMA pagefork_lsn` returned an earlier position

**Found by** a model tester of the clients. The pragma was prepared before a commit and run after it, and a fork at its result lacked that commit.

**Cause.** SQLite asks the VFS for a pragma's value when it compiles the statement, and compiles it again only after its first run. `pagefork_error` had
the same fault.

**Fix.** At the next call of the VFS after such a compilation, the extension runs and resets each of these pragmas that has not run. Expiring all
statements would abort those that are running.

**Cost.** A trace callback sees that extra run.

**Still open.** From reading, connections that share a cache keep the fault, because the extension does not know their statements.

**Test.** `cached_pages::report_the_current_status_in_prepared_pragmas` in the extension tests failed without the fix.
