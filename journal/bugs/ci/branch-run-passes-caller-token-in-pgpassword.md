# `branch run` passed the caller's token on in `PGPASSWORD`

**Found by** a model tester of the clients, on a SQLite tenant, after the manual's `export PGPASSWORD=$PAGEFORK_TOKEN`.

**Cause.** The runner replaced that variable only for a PostgreSQL fork.

**Fix.** For a SQLite fork, it removes the variable if its value is the caller's token. Other variables stay, because a caller may pass a token deliberately.

**Test.** `remove_only_the_callers_token_from_pgpassword` in `tests/system/api/operations`.
