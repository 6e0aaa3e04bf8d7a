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
