# A fork's pragma made a refused INSERT commit on main

**Found by** a model tester of SQLite. One session ran an `INSERT` under `defer_foreign_keys`. Another session later sent the same text
without its parent row, got `SQLITE_CONSTRAINT`, and committed the orphan.

**Cause.** The pragma changes the generated code. `COMMIT` resets it without expiring statements, and the connection returned to the pool.

**Fix.** A connection on which SQLite has compiled any pragma for a tenant or a virtual table is not pooled. If its session keeps it,
its schema and statements are discarded. Listing the harmful pragmas would have repeated the mistake.

FTS5 runs a pragma before it caches its index structure, so this also ends false corruption reports of `integrity_check` after a
sibling's write, which the same tester found.

**Tests.** `discard_statements_that_were_compiled_with_deferred_keys` and `check_a_full_text_index_after_a_sibling_changed_it` in
`crates/query/sqlite/tests/engine/pooling.rs`. Both failed without the fix.

**Cost.** Each transaction with such a pragma or with FTS5 parses the schema. Setting a flag such as `foreign_keys` outside a
transaction still uses the pool.
