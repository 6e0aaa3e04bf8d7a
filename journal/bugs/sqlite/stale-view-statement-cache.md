# A redefined or dropped view kept returning its old rows

**Found by** a model tester of SQLite, with a view of constants in a common table expression.

**Cause.** After its own schema change, a connection took the new schema's tag and kept its statements. SQLite checks the schema cookie
only in a statement that opens a table.

**Fix.** The retagging is deleted. A schema change clears the statement cache at once, and the connection is not pooled.

**Test.** `discard_statements_on_a_redefined_view_without_tables` in `crates/query/sqlite/tests/engine/pooling.rs`, which failed without the fix.

**Cost.** The first transaction after a schema change opens a connection and parses the schema. A script of many autocommit schema
changes does so for each. The connection was [later pooled again](../../decisions/query-cpu-budget.md#what-was-kept), without its older statements.
