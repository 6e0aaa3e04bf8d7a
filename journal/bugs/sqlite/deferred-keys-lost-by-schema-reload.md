# Parsing the schema reset `defer_foreign_keys`

**Found by** a model tester of [an earlier fix](describe-clears-deferred-keys.md). An autocommit `REPLACE` after the pragma got `SQLITE_CONSTRAINT`.

**Cause.** A pragma discards the parsed schema. The next statement read it again, and the end of that read reset the pragma.

**Fix.** While the pragma is on outside a transaction, the session parses the schema and sets the pragma again before each statement.

**Test.** `deferred_transactions::keep_foreign_keys_deferred_across_a_schema_reload` in the Hrana tests.

**Cost.** Two more internal statements in that state.
