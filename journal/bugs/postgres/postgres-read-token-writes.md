# A PostgreSQL read token changed sequences and wrote catalogs

Found by a model tester of tenant isolation.

## How it showed

A `DO` block that set `default_transaction_read_only = off` and committed could call `setval` and `nextval`. `EXPLAIN ANALYZE
CREATE TEMP TABLE ... AS` took transaction IDs and grew `pg_attribute`.

## Cause

The hooks made the transaction read-only at the start of each statement, and listed the functions that write nevertheless.
PL/pgSQL's `COMMIT` and simple expressions start no statement. `EXPLAIN` never tests the mode before it creates a table. The
refusal at the commit undoes neither a sequence change nor WAL.

## Fix

In `read_only_hooks.h`:

- A volatile built-in function is refused unless it is listed as reading, whatever the transaction's mode.

- A `post_parse_analyze_hook` refuses what the server itself classifies as a definition. `EXPLAIN` calls that hook for its inner
  statement when it runs, which covers `EXPLAIN EXECUTE`.

- `LOCK TABLE` is limited to the modes that a standby permits. `ACCESS EXCLUSIVE` took a transaction ID before it was refused.

- Reading the server's source showed one more path: with `pg_temp` first in `search_path`, `current_schema()` creates the
  temporary schema. A reader's session now starts with an unused ID for that schema, so it creates none.

## Options that lost

- A hook on the assignment of a transaction ID. The server has none.

- Parallel mode, which forbids transaction IDs and `nextval`. It also forbids `SET`.

## Test

`access::keep_read_token_from_writing` in `tests/system/postgres`.

## Cost and limits

A reader can no longer lock a table in a mode above `ROW EXCLUSIVE`, nor call an unlisted administrative function through
`SECURITY DEFINER`. Its `pg_my_temp_schema()` is not 0. A new major version's volatile functions must be reviewed for the list.
