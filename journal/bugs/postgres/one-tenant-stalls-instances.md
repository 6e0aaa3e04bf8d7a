# One tenant's starts, stops, sessions and prefetches stalled the others

Found by model testers of instances, of recovery and of overload.

| Trigger | Effect |
|---|---|
| At the instance limit, the evicted instance's stop was throttled | Another tenant's login waited a minute |
| Eight throttled forks ran `pg_prewarm` | Another tenant's job took 18 s instead of 0.2 s |
| 647 sessions, with a limit of 2,048 files | The node accepted no connection |
| 1,500 logins timed out | The next login waited over 30 s for their starts |
| 60 jobs a second on two cores | No fork was refused, and over 90% of the jobs failed |

## Cause

A login waited for exactly one eviction. Prefetches filled the FUSE mount's queue of background requests. Nothing counted a session's three descriptors. A queued start outlived its client, and the admission of forks ignored that queue.

## Fix

A login evicts another instance every 2 s. The library ignores advice to prefetch while its branch has 128 pending reads. A tenant gets a session only while it has fewer than the descriptors still permit.
A queued start ends with its last login. A tenant's forks get 429 while over four starts per core wait, and one of its own has waited for 1 s.

## Test

`neighbors::evict_another_instance_during_a_throttled_stop` and `bound_the_pending_prefetches_of_a_branch` in `tests/system/postgres`, and the unit tests of `descriptor_budget.rs` and `start_queue.rs`.
Only the tester's script checked the end of an abandoned start.

## Cost and limits

One tenant can have about one session for every eight permitted files, and the default instance limit is one for every eight instead of six. About 500 throttled instances that all prefetch can still fill the queue.

The overload is only reduced. With a development build on a busy machine, `tests/known_issues/postgres_overload_admits_every_fork.py` had 983 forks refused, and 443 of 497 admitted jobs still failed.
A slow start left the queue after 500 ms, and then no longer counted. [slow-node-gets-slower.md](slow-node-gets-slower.md) has the fix.
