# A read token wrote through extensions' functions

Found by a model tester of access control. A loop of PostGIS's `gettransactionid()` and `ROLLBACK` took 20,000 transaction IDs, and `autoprewarm_dump_now()` wrote a file.

## Cause

The check of a read token's function calls covered only built-in functions.

## Fix

It also refuses these functions and `autoprewarm_start_worker()`, by name if the superuser owns them.

## Test

`access::keep_read_token_from_writing_through_extensions` in `tests/system/postgres`.

## Cost and limits

One lookup in the system cache for each function of a reader's statement that is not built in. An extension that an operator adds to the allowlist can have other such functions.
