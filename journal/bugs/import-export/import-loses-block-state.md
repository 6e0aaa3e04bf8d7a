# A PostgreSQL import lost a block's encoding or access mode

**Found by** a model tester who compared imports with `psql`. After `ROLLBACK TO`, LATIN1 text was stored as UTF-8. Under a read-only
default, a write after `BEGIN READ WRITE; COMMIT AND CHAIN` was refused.

**Cause.** A statement that is not UTF-8 runs under a temporary `client_encoding`, which a `SAVEPOINT` saved. A chained block began in the default mode.

**Fix.** Such a `SAVEPOINT` is refused. A chained block inherits the server's `transaction_read_only`, so it also keeps `READ ONLY`.
Remembering the mode of `BEGIN` lost, because later statements can change it.

**Test.** `imports::match_psql` and `imports::leave_nothing_after_failure` in the PostgreSQL tests.

**Cost.** Two rare scripts that `psql` accepts are now refused, and are known issues: that `SAVEPOINT`, and a write after `ROLLBACK AND CHAIN`
if the former block became read-only inside a savepoint that was still open.
