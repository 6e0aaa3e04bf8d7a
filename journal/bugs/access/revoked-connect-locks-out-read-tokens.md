# Revoking `CONNECT` from `PUBLIC` locked out read tokens

**Found by** a model tester of the PostgreSQL engine. After `REVOKE ALL ON DATABASE postgres FROM PUBLIC`, a read token got `permission denied`.

**Cause.** `pg_read_all_data` does not include `CONNECT`.

**Fix.** If the server refuses a read token's login for that reason, the node grants `CONNECT` to `pagefork_reader` and repeats the login.

**Options that lost.** A grant when a database is created misses existing databases. The server has no hook for the check itself.

**Test.** `access::connect_reader_without_the_public_privilege` in `tests/system/postgres`.

A model tester then saw that grant fail with `tuple concurrently updated` beside a tenant's own `GRANT`. It is now repeated after that error, which
`access::connect_reader_during_a_grant` tests.

**Cost.** That login adds an entry to the database's privileges. A revocation can no longer hide a database from read tokens.
