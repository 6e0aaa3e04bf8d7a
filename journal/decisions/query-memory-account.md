# One memory account for a query node

A query node divided its budget into 32 parts and handed out 44: 15 for the page cache with its indexes, 12 for SQLite, 5 for requests, and 12 more for PostgreSQL's uncommitted pages.
SQLite's idle connections (3), comparisons of branches (1) and client connections came on top. Each counted alone, so only a node with one engine stayed near its budget. A pooler would have added thousands of clients.

| Option | Result |
|---|---|
| Divide the 32 parts without overlap | Not built. A node with one engine would lose a third of its statements' memory to the other, unused |
| One counter for all uses, in a tree of node, tenant and request | Not built. Every request would change a cache line that all threads and both engines share, and SQLite's queue for memory would have to follow thresholds that move |
| Sample the counters, and shrink only the cache | Not built. The other uses alone can reach 29 parts and the connections 14, so it bounds nothing |
| **Each use keeps its counter and limit, and takes a grant from the account in steps of 1/512 of the budget** | Chosen |

A change of a share is the same compare-and-swap as before, followed by a load from the same cache line. The account's lock is taken only when a share crosses a step, which is 2 MiB by default.
A share returns its grant three steps late, so a load at a boundary does not alternate.
In one profile of `bench branch-jobs --rate 500`, which included its setup and was stopped after 90 s, `MemoryShare` had 0.05% of 206,000 samples, and that includes the former counters' work. No old and new builds were timed.

## Who is refused first

Uncommitted PostgreSQL pages can go to a file, so they get no memory that the page cache would have to give up. Heavy tenants stop three parts before the limit, which keeps the promise of each
`Limiter` across shares: heavy tenants cannot make a light one fail. A connection is charged but never refused, because its table already displaces the connections of a flood.

The cache shrinks in a task of its own. Evicting within the grant would drop `Bytes` that can hold a permit, while the caller holds that limiter's lock.

The cache does not grow beyond its former 12 parts while the shares are empty. The allocator keeps freed pages for 10 s, so a burst would take the process far past its budget.

## What is not counted

A connection's charge is a constant: 5,000 idle forwarded PostgreSQL connections took 64 MiB, or 13 KiB each. The buffers of a busy one can reach 256 KiB.
The process's own memory is outside the budget, as before. A node with a full cache and no load had 627 MiB resident, of which the account knew 384 MiB and up to 96 MiB of indexes. So a node whose
shares are all full exceeds its budget by about 150 MiB. Each tenant's schema read through Neon's API can take 16 MiB, uncounted.
With a budget below 819 MiB, the limit for requests stays at 128 MiB so that the largest request fits, and the account grows by the difference.

## Open: freed memory

A model tester ran 24 SQLite clients of four tenants with values of 8 to 40 MB, two PostgreSQL loads and a quiet writer against a budget of 512 MiB.
Only the large statements were refused, no quiet commit failed, and every share returned to under 1 MB. The account's own refusal was not reached, because SQLite's limit came first.

**The process peaked at 1,149 MB, and still had 1,021 MB of anonymous memory 25 s later.** d13ccc8c had 1,255 and 1,127 MB. Only log and storage nodes call `limit_resident_memory`, which returns freed memory near the budget.
With that call on the query node, an unoptimized build peaked at 746 MB and ended at 478, but that build also ran far fewer statements.

f10b9f87 returned freed memory once the anonymous memory exceeded the budget by 256 MiB. With a budget of 512 MiB and 32 such clients, three pairs of development builds peaked at 813, 801 and 812 MiB
instead of 966, 817 and 1,042, and completed up to a third fewer statements. I had checked only that the SQLite job stays below that limit.

**It was reverted, because the PostgreSQL job exceeds the limit.** At 150 jobs/s with 2,263 live forks, a query node had 1,895 MiB of anonymous memory against a limit of 1,448, so it returned each freed block at once.
That probably caused [the slower commits](../measurements/postgres-job-variants.md#before-and-after) of 305a51d3, but the job was not timed again. What uses that memory is unknown. A fix must count the freed memory itself.
