# More state outlived a script's transaction

**Found by** a model tester of imports. Four scripts imported with other rows than `psql -f` gives.

| Cause | Fix |
|---|---|
| A function took a setting's name as an argument | Once a name is computed, the import watches every literal that can be one. It also watches the names that `current_setting` reads |
| An `INSERT` was not searched for `set_config` | It is |
| Every `CREATE` could leave temporary tables | It can leave only one that it names |
| The mode of `SET CONSTRAINTS ALL` applies to later triggers, and no statement clears it | Creating a deferrable trigger after that transaction is refused |

**Remaining.** A setting is not seen if its name appears in no such position, nor is a trigger that a function creates after
`SET CONSTRAINTS ALL`. [A later fix](import-keeps-transaction-state.md) removed this emulation.

**Cost.** The client tokenizes each `INSERT` once more.

**Tests.** `imports::match_psql` and `imports::leave_nothing_after_failure` in the PostgreSQL tests.
