# The query node's page cache

## Problem

A branch lives for ten seconds and reads perhaps a hundred pages, nearly all its parent's. If it starts cold,
every job pays a hundred storage round trips. Meanwhile the parent takes commits through other query nodes, and
a stale cached page is a wrong answer. Neon had exactly this bug: a prefetched page labelled with a later
position than it was known valid for.

## Options

These were compared by reasoning; only the last was built.

1. **Invalidate on change.** Key by `(timeline, page)` and drop entries when a commit arrives. Correct only if
   no notification is ever missed or reordered against an in-flight read, and useless for historical reads.
2. **A validity interval per entry**, extended as change lists arrive. Sound, but every commit has to touch or
   lazily revisit entries, and an in-flight read still has to be labelled carefully.
3. **Immutable keys.** Key by `(timeline, LSN, page)`, whose content never changes, and put the cleverness in
   choosing the key. A change index maps a read position to the oldest position known to have the same content:
   the last change to the page, or the fork point in the parent, or the start of what the node knows.

## Decision

Option 3. The cache is never invalidated, and a page is stored under the key computed before the read was
sent, so there is no race to get right. Each commit event names the head that it superseded; if that is not the
last head the node saw, the timeline's knowledge restarts there. Correctness rests on that one local comparison.
The log's change feed can therefore be lossy, unreplicated and bounded, and any part of the index can be
evicted. A property test drops and repeats events at random.

Two things fell out of it:

- The query node needs no ancestry request. It walks only through timelines whose fork it has seen.
- The key's LSN bounds the page's last change, so a read waits only for that LSN at the storage node, not for
  the snapshot's. Most reads never wait for ingest.

The feed is per tenant, not per branch, because a fresh fork needs its parent's changes, and a second round
trip to fetch them would cost more than the events do (about 20 bytes each).

## What the first version missed

A node that had not seen a chain of branches being built did not know which pages each level wrote, so it cached a
shared page once per parent. The catalog now keeps each fork's changed pages (up to 65,536), and a node fetches them for
the whole ancestry on its first miss. They are a superset without LSNs, which is enough to say "still the parent's".

We expected this to be most of the branch job's 39 storage reads per job. It was not. With this change and a page cache that
no longer gives a quarter of its size to the index, the same run (1 GB, 100 tenants, 300 jobs/s, one run each) needed 35.
The rest follows from the job: Zipf-distributed rows scattered over four times the cache, index inserts at random keys, and
a last read through a node that has never seen the fork. So the cost of one storage read matters more than their number.

## Hedging made an overload worse

With a fixed 5 ms delay, a saturated cluster hedged every read to all three replicas, and the benchmark stayed collapsed at
60 to 90 jobs/s of 300 offered. Hedges are now paid for by reads, one in twenty, with a burst of 200. That is enough for a
paused node, which is demoted after the first few hedges.

## Equal shares cost 46% more misses

To keep one tenant's scan from evicting the others, a second version evicted from whichever tenant had the most pages. The busiest
tenant also has the largest working set, so it lost space that small tenants gained nothing from. With the same code and only the victim
chosen differently, two clusters that ran at the same time (200 tenants, 1 GB, 400 jobs/s) made 49.4 and 33.8 storage reads per job.

Eviction is global again, with a floor: half of the capacity is divided equally, and a recently used page within that share stays.
quick_cache can pin entries, but it leaves a pinned entry at the head of its cold queue and passes it again on every eviction, so
`TenantCache` is our own.

## A miss reads a group of pages

In a large cluster, a node's cache never fills: its tenants are small, and nearly every miss is a first read. Each was one request, and a request costs several
times as much as a page. A cold connection also read the leaves of its schema one after the other, which set the p99 of the first row.

A miss on a leaf of `sqlite_schema` now reads up to 16 of them. Any other miss reads its aligned group of eight pages, while the whole database would fit in the
free part of the cache. That condition ends the guesses before they evict anything. A tenant that has used half of its burst of page reads gets no groups,
because it pays for each page. If a group fails or takes 250 ms, the page is read alone, so that one corrupt page does not hide seven others.

| Per job: one side-by-side run of 20 s after 8 s, 100 jobs/s offered, 1 GB, caches of 1.5 GB, on a saturated VM | Single pages | Groups |
|---|---|---|
| Storage reads | 25.4 | 12.3 |
| RPCs of the query nodes | 37.4 | 22.5 |
| Storage CPU, ms | 3.39 | 2.32 |
| Query CPU, ms | 11.6 | 10.9 |

The two rules were not timed singly. The standard run's caches are full, so in its steady state only the first applies. Its misses are
[the tail of the Zipf distribution](../measurements/storage-read-cost.md#why-the-caches-absorbed-so-little), and a leaf's neighbours are no more likely to be read than other leaves.
