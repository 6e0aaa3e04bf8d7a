# The constraint checks after an ICU upgrade refused valid branches

Found by a model tester of the fixes for PostgreSQL tenants.

## How it showed

After a change from ICU 75 to 78, seven branches without a violating row refused every connection. The first three came from
[checking more constraints](icu-change-breaks-partitions.md).

## Causes and fixes

| Cause | Fix |
|---|---|
| One transaction locked 3,500 partitions and their indexes | Each check is formatted and run in its own transaction |
| Every domain counted as a container of text, and the bound of a domain over an enum does not parse | Only types that contain text count |
| `postgres` could not call another role's function | A temporary role runs the checks. It is a member of each tenant role that has a privilege on a function |
| `postgres` could not connect to a database | That role is granted `CONNECT`, and connection limits are suspended |
| A cast through text depended on the time zone | A constraint with a mutable input or output function is skipped |
| `standard_conforming_strings` was off | The node's SQL is parsed with it on, and the bodies of functions with the tenant's value |
| `search_path` lacked `"$user"` | It stands for the table's owner and `postgres` |

A start after a crash drops the role and restores the limits before any session. The superuser's definitions are not listed as
schema changes.

A refused branch was also checked again with the former libraries, so a row that violated a replaced function could never be
corrected. The versions file now keeps the former versions, and a start with them only rebuilds the indexes.

## Options that lost

Checking as the superuser, also after `SET ROLE`. A tenant's function could then run `RESET ROLE`.

## Test

`collations::accept_valid_constraints` and `collations::skip_checks_with_the_former_libraries` in `tests/system/postgres`.

## Cost and limits

A row that violates a constraint because its function was replaced is refused like one that the libraries caused. A
partition whose keys include both text and a domain over an enum needed [a later fix](icu-change-skips-domain-constraints.md).
