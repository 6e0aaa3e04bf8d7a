# Cancel keys could be guessed without a limit

**Found by** a model that read the [fix for floods](cancel-flood-blocks-cancellation.md).

**Cause.** Requests from a session's own IP address had no limit, and behind a load balancer all tenants can share that address.

A key has 32 secret bits. Its process ID adds none: the first backend of each of four forks had ID 7, so one guess tests many instances.
A debug build compared 20,000 keys from one Python thread in 2.8 s. At that rate a guess succeeds once in 7 days for one instance, and once in 100 minutes for 100.

**Fix.** Each address has its own 32 permits. A node now compares a session's key with at most 256 wrong ones a second, which gives 194 days for one instance.

**Test.** `clients::limit_wrong_keys_from_the_session_address` in `tests/system/postgres`.

**Cost.** A flood delays the cancel requests of its own address again.
