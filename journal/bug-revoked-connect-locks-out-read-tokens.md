# Revoking `CONNECT` from `PUBLIC` locks out read tokens

Found by a model tester of the PostgreSQL engine. The bug is open: see `tests/known_issues/revoked_connect_locks_out_read_tokens.py`.

## Cause

`pagefork_reader` has `pg_read_all_data`, which does not include `CONNECT`.

## Options

None was built. A grant at the reader's login would let a read token change a branch, and would open databases that a tenant has closed
on purpose. A grant at the creation of each database would not cover existing ones.
