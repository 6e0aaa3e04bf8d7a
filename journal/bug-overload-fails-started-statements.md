# Overload failed started transactions

**Found by** `bench noisy-neighbor`, and reproduced by a model tester of the known issues. Twelve tenants with 24 clients each sorted 3 MB on four cores.
About 80% of their transactions failed on the SQL memory limit after their first read.

**Cause.** A statement reserved memory only as it allocated it, and the CPU scheduler advanced all statements together. All grew until none could finish.
Only prefetching scans had admission.

**Fix.** The allocator suspends a statement that has grown by 512 KiB until it gets the permit that scans use (`statement_admission.rs`, `scan_admission.rs`).

| Rule | Without it |
|---|---|
| Scans and growth share the tenant's one slot | Two statements could each hold the slot that the other needs |
| Heavy tenants also need one of the node's slots, one per 64 MiB | The slots of many tenants together exceed the limit |
| The timeout of 10 s counts from the queue's last advance | All waiters of a long queue would time out and grow together. This replaces the manual's bound of 10 s on a scan's whole wait, which cannot hold together with "slowed, not failed" |
| A tenant with four waiters queues statements from 32 KiB on, and starts no transaction above 9/16 of the limit | Waiters hold memory too. Without the second part, one of two runs failed 9 of 1,832 transactions |

Admitting every statement at its start lost: its size is unknown then, so all point queries would wait behind sorts.

**Tests.** `memory_limits::queue_sorts_that_together_exceed_the_memory_budget` fails without the admission of growth. The unit tests of `scan_admission.rs` cover the
other rules in virtual time. The original load then had no failure and no refusal in six runs of 866 to 1,503 busy transactions, in the dev profile on a busy machine.

**Cost.** While memory is short, a tenant's large statements run one at a time, and one behind an endless statement starts 10 s late. A waiting writer keeps its branch's lock.
One tenant's scans queue from half of its limit on, instead of three quarters.

**Limits.** The memory limit still fails a statement when waiting frees nothing, as when idle transactions or endless statements hold the memory.
