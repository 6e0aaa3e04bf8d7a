# Admission in an overload

**Problem.** A review ran the branch job at three times the capacity of six cores, which was 491 jobs/s. Goodput fell to about 100 jobs/s, 85% of the started jobs failed, and query nodes used
1,265 of their 1,024 MiB. Nothing limited new jobs, and [all statements grew together](../bugs/sqlite/overload-fails-started-statements.md) until none could finish.

## Forks

`ForkAdmission` takes each read's delay from its lookup until it runs. That covers the log, the SQL threads and the wait for memory, and excludes long queries and lock waits.
The limit is the recent rate of forks divided by the ratio of that delay to its target.

| Option | Result |
|---|---|
| A fixed limit on requests in progress | The review's prototype kept 92% of the capacity, but the right number depends on the machine, and lock waits count |
| The mean delay of all reads | Reasoned only. One tenant's own queue would refuse every tenant's forks. The median over tenants is used, and a tenant with a queue of its own gets its own limit |
| A target of 2 ms | 88% and 86% of the capacity at 3x and 10x; p99 first row 18 and 21 ms |
| A target of 5 ms | Chosen: 97% and 96%; 30 and 28 ms |

Those are single runs on 32 idle cores with 2 GB of data. [The table of earlier figures](../measurements/earlier-figures.md#overload) has the standard data. With the review's script on six idle cores, 571 of 944 offered jobs/s
completed, no started job failed, and query nodes used 846 MiB. That machine differs from the review's.

Wrong guesses:
- The minimum delay, which stands for the network path, expired after a fixed time. In the unit tests' queue model the standing queue became the minimum, and the delay grew to 385 ms.
- An interval without reads counted as idle, which raised the limit during a stall.
- Each refusal prolonged the limit. Bursts larger than its bucket then kept it active after the overload.
- Waiting for a sustained overload admits a backlog. After a step to 3x, the p99 first row of the next 12 s was 1.0 and 1.6 s in two of three runs. In the slower one, 10 jobs outlived a TTL of 24 s.
  A growing queue now starts the limit up to twice as early. A further run then failed no job, but still had 1.3 s.
- Counting updates instead of time took 20 s or more to detect a log that stalls repeatedly.

## Memory

`MemoryQueue` suspends a statement while over half of the SQL memory is used, until 1 MiB is reserved for it, and again until 8 MiB are if it grows further. Fixed slots for all statements were
rejected by calculation: the branch job keeps more statements waiting for storage and commits than slots of that size fit. Against the reverted attempt, a reservation expires 1 s after the statement last grew,
small tenants are exempt, and a writer queues before it takes its lock.

| Load, on a busy machine | Before | Now |
|---|---|---|
| Twelve tenants with 24 clients each sort 3 MB, without forks | About 80% failed | None of 973 and none of 629 |
| Point queries beside six long queries of about 40 MB | 9.6 s with the reverted attempt | 6 to 19 ms, unoptimized build |
| An insert of 600 kB beside its tenant's query of 100 MB | 10 s with the reverted attempt | 0.1 s, unoptimized build |

A first version failed 106 of 192 transactions on a cold cache. Two changes together removed that: prefetching leaves the queue's memory free, and growth renews a reservation.

## What a review found

The review read the code and tested counterexamples. It did not repeat the benchmark.

| Case | First version | Change |
|---|---|---|
| One tenant overloads the queue model, and another only forks, as a PostgreSQL tenant does | The only reader was the median, so the other tenant's forks were refused | A single tenant's delay sets only its own limit. Its goodput stays above 97% |
| Idle transactions of two tenants hold three quarters of the memory, and a third uses 1/64 to 1/32 | Each of its statements waited for the timeout of 10 s, although the limits reserve memory for it | It gets a reservation when no other exists |
| A proxy's copy of a refused fork is applied | The SDK repeated the fork with a new idempotency key, and the command failed | All attempts have one key |
| In the queue model, the log stalls for 300 ms and runs for 60 to 150 ms, repeatedly | No fork was refused, because each stall's interval ended before its reads were counted | The update after a stall waits 50 ms for them. At 100,000 reads/s, runs of 90 ms or more still start no limit |
| Started statements take all grants for 10 s | The tenant's other waiters timed out, and started without reservations | A grant also restarts the timeout of lower priorities |
| The waiters hold nearly all of their tenant's memory | No large reservation fitted. All waited for 10 s, and then grew together | One at a time continues with the memory that is free |

For the last row, `finish_every_started_transaction_while_memory_is_short` ran unoptimized on a busy machine, and signals stopped it for 80% to 92% of the time.
Before that change, five of eight runs failed 6 to 111 of their 192 transactions. After it, one of eight runs failed 5.

## Which queue more forks would lengthen

On separate machines, nodes [refused](../measurements/production-shape.md#what-stands-in-the-way) 11% of the SQLite forks with a third of their cores idle. The network's varying delay counted as a queue, and refusals do not shorten that.
On saturated one-core machines, admitted jobs failed nevertheless.

| Change | Result |
|---|---|
| A node with idle cores adds 5 ms and 15 times its shortest wait to the target | Rejected. On one machine a saturated socket thread leaves cores idle too. In an overload the median first row took 65 to 78 ms instead of 41 to 58, and 14% to 23% of the admitted jobs outlived a TTL of 6 s after the step |
| **It adds 25 times what the shortest wait has beyond 0.5 ms** | Kept. In [the repeated run](../measurements/production-shape-repeated.md), no fork was refused. Those machines also had less stolen time |
| **The limit of PostgreSQL starts uses the same idle share,** instead of the CPU probe, which stolen time raises | Kept. Not measured alone |
| **A tenant whose page reads average over 50 ms is limited,** by the node that receives its forks | Kept. It made a tenth of the nodes' refusals at 2,800 jobs/s on 100 machines. Only a queue model isolates it, and **it did not end the failures there** |
| **A short task that has used a slice resumes first** | Kept. It had gone to the end of its tenant's queue, at a ninth of the turns, so migrations and lock holders starved while admission saw prompt first slices. A cheap request can now wait up to 10 ms for each task before it, instead of 1 |
| **A node whose reads queue for long leaves `query_urls`** | Kept. With the previous row, failed jobs fell from 858 to 6 and 82; [the old build](../measurements/rate-against-machines.md#old-and-new-on-the-same-100-machines) had 393 and 39 |

The local overload was run with both builds at once on four cores each, eight times, at three times a rate of 170 jobs/s, beside other programs' builds. The old build completed 129 to 194 jobs/s and the new one 116 to 204, with means of 149 and 147.
Their p99 first rows were 170 to 315 and 170 to 317 ms, with medians of 185 and 212. No job failed. Nine earlier pairs, which ran one after the other on eight cores, had medians of 282 and 266 jobs/s, with ranges of 119 to 421 and 197 to 352.
With a TTL of 6 s, three of them had 0, 12 and 95 failed jobs after the step, against 1, 5 and 0. **So a small loss on one machine is not excluded.**

A model tester read the change. The limit by page reads also follows a delay that forks do not cause, such as a slow disk's, and then falls to its floor.

## The rules in 0.2.0

An overloaded query node refuses new forks, so that the jobs on existing branches finish at its full speed. The fork then goes to another of the tenant's
nodes. A node without recent reads cannot tell whether the log is overloaded, so it gets only as many forks as the first node's limit allows. With over three query nodes, the same holds for one that has no free core. If that refuses too, or the request came through a load balancer, the response is status 429 with the code `overloaded` and
`Retry-After`. The commands and the Rust SDK repeat the fork until their timeout, and the CI action for five minutes. A repeated request whose `Idempotency-Key` has an outcome gets that outcome.

The node measures how long SQLite reads wait for their snapshot, their memory and a thread. It is overloaded while over 24 reads wait, and the wait exceeds twice the shortest one plus 5 ms, plus 12 ms divided by the node's cores for batching.
A node with idle cores allows more, from 10% of idle time on. At 30% that is 25 times what the shortest wait has beyond 0.5 ms, and at most 50 ms.
The overload must last for about two seconds, or less if the queue grows quickly. Long queries, waits for a lock and PostgreSQL sessions do not count.

| Reads wait in | Refused first | Always admitted |
|---|---|---|
| Most active tenants | The tenants that fork most | 5 forks a second on the node |
| A few tenants | Only those tenants | 5 forks a second for each |

On both engines, the node that receives a fork also limits a tenant that has over four small page reads unanswered, with a mean above 50 ms. It admits 5 of its forks a second, and offers the others to no peer.

For PostgreSQL, the node counts the instances that have been requested and are not ready yet. Its limit is the number that it finishes in a second, or in 250 ms while its cores are idle for under a fifth of the time, but at least one per core and at least four. It is overloaded once it has
stayed at that limit for a second, or reaches it with over four starts per core. That number and the next include the forks of the last two seconds that await their first connection.
The node then refuses a fork if that many starts would precede the tenant's next one, with tenants taking turns.
So one tenant's starts cause no refusal for a tenant that has none. The node also refuses a tenant's forks while four of its starts have taken over a second,
and while over 15/16 of the node's or the tenant's instances have connections.

Statements queue for SQL memory while over half of the node's or their tenant's is used. One starts when 1 MiB can be reserved for it, and grows beyond that when 8 MiB can.
Tenants take turns, and open transactions precede new ones. A tenant that uses under 1/64 of the node's SQL memory waits only when the last eighth is reached, or from 5/8 on for a statement beyond 1 MiB. A writer waits before it takes the branch's lock.
If idle transactions or long queries hold the memory, so that the queue does not move for 10 s, the statement continues and can reach the limit.

## What remains

- PostgreSQL sessions, the extension and writes give no delay samples, so an overload of those alone refuses no fork, unless their page reads queue.
- The node that receives a fork judges only its own load. With over three query nodes, the branch's `url` can name another.
- A statement that needs over 8 MiB can still reach the memory limit. The limits on request memory and open streams still refuse requests of open transactions.
- If most of the tenants that read have queues of their own, and there are at least two, the node's limit applies to all tenants:
  `expect_failure_two_slow_tenants_limit_the_forks_of_a_third` in `fork_admission.rs`.
- A reservation [still expires after 8 s](../bugs/sqlite/reservation-expires-without-cpu.md) if its statement has had no CPU, so a node that is starved for longer grants more than its free memory.
