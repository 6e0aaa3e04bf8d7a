# The history misclassified definitions with temporary objects

**Found by** a model's review of [an earlier fix](history-misses-definition-with-temporary-table.md).

| Symptom | Cause | Fix |
|---|---|---|
| A temporary type was listed. A permanent function that `DROP TABLE ... CASCADE` removed with a temporary table was not | Only relations were counted | Types and functions are counted too |
| An `ALTER TABLE` whose new constraint created a temporary table was not listed | The nested definition's table counted for the outer one | A nested definition restores the count |

**Option that lost.** Identifying every dropped object with `getObjectIdentityParts`. It raises an error if an object that it names is
already gone, which would fail the `DROP`.

**Test.** `branches::list_schema_changes` in `tests/system/postgres`.

**Limits.** A trigger, policy, default or constraint that depends on a temporary object counts as temporary. It ends with the session anyway.
