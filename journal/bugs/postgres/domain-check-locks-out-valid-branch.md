# The check of domains locked valid branches out

**Found by** a model tester of [that check](icu-change-skips-domain-constraints.md), after a change from ICU 75 to 78.

| Cause | Fix |
|---|---|
| A function needed the session's `search_path` | Each check of a domain has its own connection, and ignores the SQLSTATE classes 3F and 42 |
| `VALUE` had the innermost type, so a call selected another overload, or evaluated `NOT VALID` constraints | A constraint that passes or casts a value as a domain is skipped |
| Casts of `VALUE` to text depended on the time zone or on a renamed label | Such a constraint is skipped |

The planner does not use a domain's constraint, so a skipped one hides no row. A table's can, so a failure of its check still refuses the start.

**Test.** `collations::accept_valid_constraints` in `tests/system/postgres`.

**Limit.** A violating value is returned, [as on stock PostgreSQL](../../../docs/reference/inherent-limits.md).
