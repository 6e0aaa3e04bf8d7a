# Overload fails started transactions

**Found by** `bench noisy-neighbor`, and reproduced by a model tester of the known issues. Twelve tenants with 24 clients each sorted 3 MB on four cores.
About 80% of their transactions failed on the SQL memory limit after their first read.

**Cause.** A statement reserved memory only as it allocated it, and the CPU scheduler advanced all statements together. All grew until none could finish.
Only prefetching scans had admission.

**The attempt,** e937dea and 13962be, was reverted. The allocator suspended a statement that had grown by 512 KiB until it got the permit that scans use.

| Rule | Reason |
|---|---|
| Above half of the node's or the tenant's limit, scans and growth share the tenant's one slot | Some statements must finish first |
| Heavy tenants also need one of the node's slots, one per 64 MiB | The slots of many tenants together exceed the limit |
| The timeout of 10 s counts from the queue's last advance | All waiters of a long queue would time out and grow together |
| A tenant with four waiters queues statements from 32 KiB on, and starts no transaction above 9/16 of the limit | Waiters hold memory too. Without the second part, one of two runs failed 9 of 1,832 transactions |

The original load then had no failure and no refusal in six runs of 866 to 1,503 busy transactions, in the dev profile on a busy machine.
But a model tester of the change found two regressions, both worse than the bug:

| Trigger | Effect |
|---|---|
| Six tenants each run one long query of 40 MB, and so keep all node slots | A light tenant's point queries took 9.6 s instead of 9 ms |
| One long query of 100 MB on a fork keeps its tenant's slot | An insert of 600 kB into `main` waited 10 s with the branch lock, so other writers got `SQLITE_BUSY` |

Both come from waiting for a statement that will not end soon, while the waiter's own memory would have fitted. A next attempt should let slots expire after a short
time, judge a tenant by its share of memory and not by its waiters, and never suspend the holder of a branch lock.

**Fixed** by [a queue for memory](../../decisions/overload-admission.md#memory).
