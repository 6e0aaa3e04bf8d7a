# Quiet tenants' page reads exceeded 20 ms

**Found by** `pagefork bench noisy-neighbor` with `--seed 5` and `6` at 35b8736. Beside 20 busy tenants within their quotas, the quiet p99 page read was 62 and 283 ms,
and the worst tenant's 676 and 1,585 ms.

## Causes

A temporary build timed each stage of a quiet read, and the delay of a task and of a plain thread in each node. It showed three queues.

| Queue | Evidence | Fix | Tests, which fail without it |
|---|---|---|---|
| The query node's run queue. Its two I/O threads also decrypted, verified and cached every scanned page, and encrypted every staged chunk, in FIFO order | 2,500 of 104,472 reads took 20 ms or more on the query node, and only 372 requests on storage nodes. A task waited up to 97 ms there, and a plain thread 19 ms | Bulk reads, staged chunks and their connections run on a second runtime | `complete_only_small_requests_while_the_bulk_runtime_is_blocked` |
| `FairSemaphore`, for the disk's queue. Reserved permits counted against the shared ones, and only new arrivals could take them. Once a stall had filled the reserve, later light reads starved those in the queue | On a busy disk, reads waited up to 278 ms for a permit, and at most 35 ms for the disk | The reserve is counted separately, and serves waiters too. On a saturated disk it holds 64 reads instead of 32 | `pass_a_reserved_permit_to_a_light_waiter_before_a_later_arrival`, `serve_the_queue_while_reserved_permits_are_in_use` |
| Unflushed memory. Each tenant may take half of what is free, so twenty left nothing. A quiet tenant's record was rejected, and its reads waited for the resend | On a busy disk, 153 small records of tenants with little memory were rejected in 8 s, and reads waited up to 103 ms for their LSN | The last sixteenth is reserved for light tenants | `accept_a_light_tenants_record_when_many_tenants_have_filled_the_memory` |

The log's admission, bulk slots, merges and PostgreSQL's starts use the same semaphore.

## Wrong guesses

| Guess | Result |
|---|---|
| `io_submit` blocks on updates of the access time | One call of 54,885 took 20 ms, in a run in which plain threads stalled for longer |
| Huge pages on query nodes | After the fixes, the p99 of `many-tenants` was 7.5 and 7.0 ms with them, and 7.8 and 11.2 ms without |

## Result: still open for the worst tenant

Four full runs on one otherwise idle VM of 32 cores. Cells are the quiet p99 page read and the worst tenant's, in ms; [another entry](../../measurements/cost-of-correctness-fixes.md#noisy-neighbor-at-026f887) has every phase.

| Build, seed | `all` | `many-tenants` | `overload` | Page request p99 in `many-tenants` | Busy tenants' completed pages/s and MB/s there |
|---|---|---|---|---|---|
| f17472a (before), 5 | 8.7, 18.3 | 10.2, 22.0 | 8.7, 15.0 | 37 | 75,000, 63 |
| 026f887, 5 | 9.8, 27.8 | 7.4, 20.2 | 5.9, 13.9 | 19 | 89,000, 48 |
| 026f887, 6 | 12.4, 33.8 | 6.8, 17.8 | 6.9, 30.9 | 18 | 75,000, 46 |
| 026f887, 7 | 9.9, 21.3 | 5.2, 16.1 | 6.7, 19.0 | 13 | 57,000, 56 |

- **The run before the fixes did not reproduce 62 or 283 ms,** so these runs do not show that the fixes end that case. The VM's host matters: a short run of the old code had 37 ms
  and 136 ms while the vCPUs waited 126 s for the host in 79 s. In these four runs of 7 minutes they waited 8, 67, 4 and 3 s.
- `all` is no better, and perhaps worse. An instrumented full run with the fixes and seed 6 had 8.6 and 17.1 ms there, and no tenant above 19.9 ms in any phase.
- 026f887 has other changes too, among them [an admission of statements](../sqlite/overload-fails-started-statements.md) that was reverted afterwards.

In the instrumented runs of `many-tenants` with the fixes, the remaining reads above 20 ms mostly coincided with disk reads of that length. A storage node slows bulk work only after quiet reads were slow, never below
`--min-bulk-mib-per-second`, and knows nothing of the other nodes on its disk. `keep_every_quiet_tenants_p99_during_bursts_of_scans` is an expected failure in virtual time: on a capped disk,
bursts of scans give the worst tenant 71 ms.

**Cost.** A query node has one more I/O thread for every three workers. The busy tenants wrote 11% to 27% less than in the one run before, and one tenant alone loaded 84 to 88 MB/s instead of 122.
Short runs with the fixes loaded 78 to 132 MB/s, so the cause of that difference is not established.

## Beside a backup

One run of 15 s with repeated `backup create --full` of a 1 GB tenant, at about 190 MB/s onto the same disk, gave a quiet p99 of 8.7 ms and 29 ms for the worst tenant. The 15 s before it gave 2.9 and 38 ms.
Each tenant had only 39 reads. The measurement beside a restore hit its time limit without a result. A backup's relayed pages still use the query node's main runtime.
