# An ICU upgrade locked valid branches out

Found by a model tester of PostgreSQL tenants.

## How it showed

After a change from ICU 75 to 78, branches without a violating row refused every connection.

## Cause

The node's own sessions failed on a constraint text above 10,000 bytes, a function that relies on the database's `search_path`, a
database's `transaction_timeout`, a LATIN1 constant, and more indexes than one transaction can lock.

## Fix

They read rows of up to 16 MiB, use the tenant's `search_path`, turn `transaction_timeout` off, pass text back without conversion,
and commit after each index.

## Test

`collations::accept_valid_databases` in `tests/system/postgres`.

## Cost and limits

The rebuild waits for one commit per index.
