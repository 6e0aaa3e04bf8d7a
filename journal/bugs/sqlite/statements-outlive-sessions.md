# PostgreSQL statements outlived their sessions and tokens

Found by a model tester of PostgreSQL tenants, one of tenant isolation and one of a production deployment.

## How it showed

- 97 sessions disconnected together, and up to 16 statements committed 9 to 19 s later.

- After the revocation of a busy pool's token, 91 to 95 of 95 statements committed 30 s later. So did a loop, while a `CREATE
  DATABASE` held a lock on `template1`.

- An instance that was paused for its CPU quota ran an `INSERT` 16 s after the token's revocation.

## Cause

The node terminated a backend by logging in and calling `pg_terminate_backend`, once. That login needs a connection slot, locks
and a running postmaster.

## Fix

The node holds a pidfd for each backend, and sends `SIGTERM` itself, or `SIGINT` for a cancel request. To learn the process ID in
its own namespace, it sends an `SSLRequest` first, and reads the sender of the refusal with `SO_PASSCRED`. That also works for a
backend whose login never ends.

## Options that lost

- Retrying the login, or keeping one open. A paused instance answers neither, and the buffered statement wins when it resumes.

- Searching `/proc` for the ID in `BackendKeyData`, which arrives only after the login.

- `client_connection_check_interval`, which a session can change.

## Test

`sessions::signal_backends_without_the_postmaster` and `sessions::terminate_paused_backend` in `tests/system/postgres`.

## Cost and limits

A session takes three file descriptors instead of two, and a login one more round trip on a Unix socket.
