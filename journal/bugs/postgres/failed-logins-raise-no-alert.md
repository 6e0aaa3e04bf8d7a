# An outage of all PostgreSQL tenants raised no alert

Found by a model tester of the operator's tools. On a node without the tenant's version, 20 of 20 logins failed, and no metric changed.

## Cause

No metric counted logins.

## Fix

`pagefork_postgres_logins_total` and `_failed_logins_total`, and the alert `PageforkPostgresLoginsFailing`.

## Test

`zygotes::refuse_an_invalid_control_file` in `tests/system/postgres`.

## Cost and limits

A role's login that fails while its password is looked up is not counted, nor is a statement that gets 53100.
