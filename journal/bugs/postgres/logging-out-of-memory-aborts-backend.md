# Logging an out-of-memory error aborted the backend

**Found by** a model tester of the clients. A statement of 590 kB with a bound parameter ran out of memory. Its backend got SIGABRT, which ended the
instance and emptied its unlogged tables. A read token sufficed.

**Cause.** The hook that [hides parameters](branch-logs-show-bound-parameters.md) copied the statement on Rust's heap while the process was at its
`RLIMIT_DATA`, and Rust aborts when an allocation fails. The library's allocator was outside the instance's budget, but not outside that limit.

**Fix.** After a failure, that allocator repeats the allocation with the soft limit raised to the hard one, which is 2 GiB higher. That covers the library's
other allocations too. The hook copies only the 2,000 bytes that the query node keeps.

**Test.** `logs::report_a_long_statement_at_the_memory_limit` in `tests/system/postgres` failed on d95cb3f9, and passed with the allocator's change alone.
