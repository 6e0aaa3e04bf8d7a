# Two versions of SQLite maintained one expression index

**Found by** a model tester of the connectors. With an index on `round(price, 2)` that SQLite 3.40.1 filled through the extension,
278 of 500 lookups through Hrana were wrong, and likewise in the other direction.

**Cause.** The versions convert real numbers to decimal digits differently, and each trusted the other's entries.

**Fix.** Only the query nodes' version may use such an index. When a socket sees a new schema cookie, the node lists the indexes
whose keys, conditions or virtual columns round or format a real number, and sends their root pages with each snapshot. The
extension refuses to read these pages in another version, and every use of an index begins there. The node refuses a commit of
another version that creates one. An older extension cannot decode that response, so it cannot open such a branch.
`integrity_check` at each commit would be exact for writers, but costs a scan of the table and does not protect the extension's
readers. Replacing the host's `round` would not cover `CAST` and `||`. Refusing every expression index would break `lower(email)`.

**Cost.** The node parses the schema once for each socket and schema change, and reads the first page for each transaction.
Statements that need such an index fail through the extension.

**Open.** The rule reads declared types, so it misses real numbers in other columns and in JSON:
`extension_index_formats_untyped_real`. Counting untyped columns as real would refuse `lower(email)` in `CREATE TABLE users (email)`.
Deciding by the stored values takes a scan of the table for each snapshot and each commit, which was not built.
Full-text indexes of real numbers, math functions and the parsing of real numbers were not
examined.

**Test.** `refuse_only_version_dependent_indexes` in the extension tests.

**Later.** [extension-index-allowlist.md](../../decisions/extension-index-allowlist.md) decides what was open here.
