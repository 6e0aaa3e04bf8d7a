# A large WAL record made every start fail

Found by a model tester of PostgreSQL tenants.

## How it showed

After a message of 70 MB under a memory limit of 128 MiB, forks and takeovers failed with `out of memory`.

## Cause

The writer holds a record once, and recovery holds it twice under the same limit.

## Fix

A record has at most 1 GiB, so an instance may use 2 GiB more until it is ready. That applies to its cgroup, to the sampling without
cgroups, and to `RLIMIT_DATA` of the processes that start during recovery.

## Options that lost

Refusing large messages. Branches that have one would stay unusable, and so would those that move to a node with a lower limit.

## Test

`failover::recover_record_above_half_of_the_memory_limit` in `tests/system/postgres`.
