# Quotas and fairness on the log

## Problem

A quota is per tenant across all query nodes, and the request path has a budget of about 100 µs of CPU, so a round trip per
charge is out of the question. A refusal must also mean that nothing was applied.

## Where tokens are spent

Only the last option was built. The first two were rejected by reasoning, not by measurement.

| Option | For | Against |
|---|---|---|
| The leader charges each append and lookup | Exact for writes and branch operations | The leader may not refuse a record whose earlier attempt may have been proposed. The record has already crossed the network. Reads and SQL CPU never pass the leader |
| Grants ride on lookups and appends | No additional messages | A long scan or a runaway statement sends neither, so it needs a separate request anyway. Every lookup grows and takes a lock at the leader |
| Local buckets, and one batched report per partition every 100 ms | One mechanism for all four rates and connections. The refusal precedes any message | Up to 100 ms of overspending, which the leader's bucket takes back as debt |

A node's share of the balance and the rate is the larger of its fraction of recent use and 1/N. With 1/N alone, a tenant that
sends nearly everything through one of 20 nodes would be refused within its quota (computed, not run).

Measured in virtual time with real log nodes (`crates/testing/simulator/tests/faults/quotas.rs`), offering ten times the quota for 20 s:

| Split of the load between query nodes | Admitted, as a fraction of the quota, burst included |
|---|---|
| 100% | 1.041 |
| 50%, 50% | 1.043 |
| 90%, 9.5%, 0.5% | 1.043 |

A load of 95% of the quota, split 17:1:1, was never delayed.

On real processes (development build, a busy machine, one run of 20 s through REST on two query nodes), a quota of 20 forks a
second admitted 20.9 of 407 offered, and a quota of 30 page reads a second admitted 31.4 of 354.

Work waits for its own cost, and only the debt of earlier work refuses it. If work waited only for earlier debt, one large
read or commit would pass at once and have the same client's next request refused.

A report carries the limits under which its usage was admitted. Otherwise, lowering 256 MiB/s to 100 KB/s would turn the last
100 ms of legitimate writes into four minutes of debt.

**Wrong guess.** The first version fetched a tenant's first grant at its first read or commit. A fault test that cuts the
responses between a lookup and a commit showed the commit waiting 500 ms for that grant before it was sent. The grant is now
fetched concurrently with the first lookup.

## What storage counts

All four options were only reasoned about; the last is built.

| Option | Fails because |
|---|---|
| The sum of the branches' sizes | A fork of 1 TB would cost 1 TB |
| The largest branch | A thousand forks can each rewrite it for free, and history is free |
| Bytes measured on storage nodes | Deleting a branch helps only after a collection and a measurement |
| The lower of the bytes written to existing timelines, and the last measurement plus later writes | Chosen. Both estimates cover branches and history. The first drops at a purge, and the second at a collection |

The catalog cannot recognize a deletion: SQLite's `DELETE` writes pages like an `UPDATE`. Admitting every commit that does not
grow the file would let updates on forks store without limit. The engine therefore marks transactions that only delete, and the
catalog bounds what marked commits may add, because a trigger can turn a `DELETE` into any write.

## Log admission

The proposal queue was first in, first out, with 8 MiB in flight and 1 MiB chunks, so a small commit could follow the whole
queue. Now a fair semaphore admits 2 MiB, chunks have 256 KiB, and a light tenant has reserved permits. These sizes come from an
estimate (2 MiB take 7 ms at 300 MB/s). Neither their gain in latency nor their cost in bulk throughput has been measured by
itself.

`--no-isolation` is off by default because it gains nothing. It shows that a benchmark's load would hurt without isolation.

## The defaults under the branch job

One tenant of 200 MB with the default quotas ran `bench branch-jobs --tenants 1 --rate 500`, in the dev profile, on a machine
at a load average above 100. Its usage counters over 16 s, in intervals of 4 s:

| Quota | Used per second | Default |
|---|---|---|
| Branch operations | 540 to 820, rising towards 1,000 as jobs end | 2,500 |
| Page reads | 6,700 to 8,800 | 250,000 |
| Written bytes | 10 MB | 256 MiB |
| SQL CPU | 2,300 to 3,300 ms | 16,000 |

No quota delayed or refused anything. Later in the run the generator fell behind and dropped 2,759 jobs, still with no
throttling, while the load average rose to 136.

## The rules in 0.2.0

| Work in progress | Over the quota |
|---|---|
| A large commit whose first part was admitted | Slowed, never refused. One 256 KiB chunk waits at most 30 s; the rest stays as debt |
| A page read of a running SQLite statement | Slowed. Refused only if earlier reads need more than 10 s |
| A request of an open SQLite transaction, or of an HTTP stream with temporary objects or long stored SQL | Slowed. Over HTTP, the CPU quota can refuse one of 128 KiB or more unless it begins with `{"baton":`, as those of the stock clients do |
| PostgreSQL's page reads and commits | Slowed, never refused |

Query nodes spend from local shares of the tenant's token buckets, and report to the partition leader every second in one
batched request, or every 100 ms while a tenant is busy or near a limit. A node waits for the leader only at its first use of a tenant. After a pause it spends from its old share
until its next report, and the tenant repays any excess. While a partition has no leader, the last
shares stay in force; a new leader starts with full buckets.

A connection beyond `max_connections` waits up to 500 ms for another to close. The connections of a failed query node stop
counting after 3 s. A quota below 256 is exact, and costs a new connection up to one round trip to the leader. A larger one
costs none while the tenant uses at most half of it, and each query node can exceed it by 1/32. After a change of leader, the
count is incomplete for up to a second.

| To free space | Takes effect |
|---|---|
| Delete a throwaway branch, or purge any branch | At once, unless a descendant or an export still reads it. Two parts follow only with a later measurement: what small updates took beyond their charge and, for a branch with commits older than the retention period, as many bytes as storage nodes collected during its life |
| Delete data | When its history has left `retention_seconds` and storage nodes have collected it. Tenants above half of their quota are measured every 5 s, and other active ones above 1/128 of it every 30 s |

A purge subtracts what the branch's writes were charged. If storage nodes had compressed them, that is more than they occupied, so `storage_bytes` can be
too low for up to 200 s, by at most `max_storage_bytes`.

| Resource | Rule |
|---|---|
| Log admission | A partition has 2 MiB of records in flight, each counted as at least 2 KiB. A light tenant's record uses a reserve and does not wait. Within a tenant, protected branches come first. A branch operation or a new SQLite commit gets 503 at once if its tenant fills half of the queue's free part, or after a wait of 3 s |
| Lists of branches and history | A tenant's lists on one query node may request 16,000 entries at once, until their responses are sent. Up to 256 more wait for 10 s, and others get 429. A log node builds four lists at a time, in a fair order |
| Connections to the log | Records over 64 KiB have their own connection, so lookups and small commits do not queue behind them. A tenant has 4 MiB of staged chunks in flight from one query node, protected branches first |
| Delivery to storage | Batches of about 768 KiB, ordered by each tenant's delivered bytes |
| Expiry and purge | 128 deadlines per log entry, shared equally between tenants. Long chains and purged tenants are removed in steps of 256 timelines |
| Storage nodes | See Storage |
| SQL CPU | Equal between SQLite tenants, in slices of 1 to 4 ms, whatever their numbers of statements. Within a tenant, short statements that have begun and protected branches come first; see SQLite. PostgreSQL instances yield to them |
| A query node's memory and temporary files | A tenant gets at most half, and heavy tenants leave a quarter to light ones; see Limits |
| Long scans | Past 32 pages, a scan reserves 4 MiB. While more than half of the node's SQL memory is used, a tenant starts one scan at a time, and its others wait up to 10 s |
| A query node's page cache | Pages that were read again later outlast a scan. Half of the cache is divided equally: within that share, a page used in the last minute is not evicted |
| A query node's connections | Past the limit, a new one displaces the oldest of the tenant that has the most; see Limits |
