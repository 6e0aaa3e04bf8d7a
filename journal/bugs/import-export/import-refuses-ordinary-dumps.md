# A PostgreSQL import refused ordinary dumps

**Found by** a model tester of imports. Unchanged output of `pg_dump` failed the checks against
[leaked transaction state](import-leaks-transaction-state.md) and [ignored grants](import-drops-grants-silently.md).

| Cause | Fix |
|---|---|
| `SET CONSTRAINTS name DEFERRED` also matches an immediate constraint of that name. Checking keys after each `COPY` refused circular ones | Outside a block, only deferred triggers fire, and only if no immediate constraint shares their name |
| Loading a library defines its settings, which counted as a change | Defaults are ignored |
| A trigger's recursion flag stayed set | A custom setting whose assignments are all local is reset after each transaction of the script |
| A dump repeats grants on an extension's functions | They are accepted if `PUBLIC` may execute the function, which no session can revoke. The grant is not stored |

Removing the checks lost, because they prevent silently different rows.

**Cost.** If such a custom setting exists, each statement outside a block takes one more request. A deferred trigger that shares
its name fires at the end of the import.

**Test.** `imports::match_psql` in the PostgreSQL tests.
