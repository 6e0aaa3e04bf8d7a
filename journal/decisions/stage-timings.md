# Dividing a request's time between stages

## Problem

At 1,500 SQLite jobs a second, a typical read took 3.2 ms instead of 0.6 while 40% of the cores idled. On 484 machines, storage reads explained 35% of a
statement's time, and no metric divided the rest. See [the first table](../measurements/full-size-427a936c.md).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A histogram around each wait | Two clock reads and a shared lock for each wait. The waits nest and overlap, so they do not add up to the request, and nothing shows the wait for a thread or what the *slow* requests waited for |
| `tracing` spans | The same overlaps, and an allocation for each span |
| Divide the gaps between a request's polls | Chosen. A wrapper reads the clock before and after each poll, and its waker once more. A wait only stores its stage in a thread-local variable when it returns `Pending` |

The totals are kept by the request's latency class. So one metric gives the stages of the typical request and of the slowest 1%.

## Cost

Three alternating runs of 240f1013 and 3ddbe0de, as release builds on 32 quiet cores, with 200 tenants, 2 GB, 1,500 jobs/s, lifetimes scaled by 0.3 and 30 s each.
The vCPUs waited at most 3.4 s for their host in a run of 79 s.

| | Jobs per core-second | Query node, ms a job |
|---|---|---|
| Without stages | 85.4, 85.3, 84.9 | 8.62, 8.60, 8.67 |
| With stages | 85.0, 84.8, 85.2 | 8.71, 8.73, 8.67 |

The medians differ by 0.3% of the job, or 1% of the query node.

## What it showed

Milliseconds in the first of those runs. The other two differ by under 0.2 ms for typical requests. In the third, the slowest forks took 31 ms and the slowest writes 23, with the difference in `append`.

| Request | Total | `append` | `lookup` | `page_read` | `thread` | `compute` |
|---|---|---|---|---|---|---|
| Read, typical | 3.0 | | 1.86 | 0.70 | 0.34 | 0.14 |
| Read, slowest 1% | 7.6 | | 3.82 | 2.61 | 0.83 | 0.37 |
| Write, typical | 7.0 | 5.23 | 0.77 | 0.33 | 0.44 | 0.20 |
| Write, slowest 1% | 16.6 | 8.98 | 2.68 | 2.60 | 1.16 | 1.09 |
| Fork, typical | 6.1 | 5.93 | | | 0.11 | 0.06 |
| Fork, slowest 1% | 15.0 | 14.38 | | | 0.18 | 0.06 |

**Requests wait for the log.** It has 61% of a typical read and 86% of a typical write, although the log nodes use under two cores. Locks, quotas and the SQL threads' queues are small.
The stages do not divide that time further. The batch intervals of the client and of the leader are the first suspects.

## Limits

- A PostgreSQL statement's page reads and commits happen in other tasks, so they count as `instance`.
- `compute` is wall time, so it includes preemption. The time before a request's task exists, in the socket and the HTTP parser, is in no stage.
