# How many machines 3 TB need

This entry derives the estimate in [Deployment](../../docs/operations/deployment.md#how-many-machines).

This example has 40,000 databases with 3 TB, and a peak of 500 [branch jobs](../../docs/reference/benchmarks.md) a second with 150,000 live forks. The cluster has four failure domains, and can lose one during the peak.
**It is an estimate: no cluster of this size has run.**

| Machines | SQLite | A tenth PostgreSQL | PostgreSQL |
|---|---|---|---|
| `query`, with 8 cores and 32 GB | 8 | 8 | 16 |
| `log`, with 4 cores and 16 GB. Four of them also run a `controller` | 4 | 8 | 8 |
| `storage` | 8, with 2 TB and 2 cores | 8, with 2 TB and 8 cores | 16, with 1 TB and 2 cores |
| **Total** | **20** | **24** | **40** |

**Disks.** Three replicas take 3 × 3 TB = 9 TB. A live PostgreSQL fork took 0.8 MB, so 150,000 add 0.12 TB. Three of the four domains must hold that at 80% full:
9.12 TB ÷ 0.8 × 4/3 = 15.2 TB. Add three times the history that you retain, and the space that [overwrites](../../docs/reference/known-issues.md#crashes-hangs-and-outages) need. Compressible data takes less.

**Cores.** In the runs that kept their latency limits, the median machine was up to about 65% busy. A role therefore needs 500 jobs/s × its CPU time per job ÷ 0.65 × 4/3, which is 1.03 cores
for each millisecond. The first table rounds that up to equal numbers of machines in each domain.

| CPU time per job, and the cores that follow | SQLite | A tenth PostgreSQL | PostgreSQL |
|---|---|---|---|
| `query` | 70 × 56% ÷ 1,000 = 39 ms: 40 cores | 40 × 52% ÷ 394 = 53 ms: 54 cores | 96 × 64% ÷ 500 = 123 ms: 126 cores |
| `log` | 20 × 43% ÷ 1,000 = 9 ms: 9 cores | 20 × 34% ÷ 394 = 17 ms: 18 cores | 24 × 57% ÷ 500 = 27 ms: 28 cores |
| `storage` | 22 × 51% ÷ 1,000 = 11 ms: 12 cores | 120 × 17% ÷ 394 = 52 ms: 53 cores | 21 ms in the node + 10 ms beside it = 31 ms: 32 cores |
| Source | [One-core machines](placement-on-machines.md#where-the-time-goes-at-1000-jobss-in-run-4) | [40,000 tenants](production-shape.md#where-the-time-goes), beside a bulk load and a repair | [500 jobs a second](placement-on-machines.md#run-8), and for the storage node [150,000 forks](production-shape.md#postgresqls-peak) |

Each cell is the role's cores × their busy share ÷ the jobs per second, from one run on shared VMs. It includes the VMs' network tunnels, which took about half of a SQLite job's time.

These parts are extrapolated:

- **The data.** The largest run had 0.3 TB, and no storage node had more than 25 GB. A node with 1 or 2 TB has not been measured, nor has its memory. With more data than cache, jobs read more pages.
- **The databases.** 40,000 ran only as the mix. The runs of one engine had far fewer, with at most 11 GB.
- **The latency.** The runs with 150,000 forks [missed their latency limits](../../docs/reference/performance.md), and the mix completed 394 of its 500 jobs a second.
- **PostgreSQL's storage nodes.** Four of 15 fell behind with their merges within eight minutes, which is why the table has 16 smaller ones. A longer peak can need more.
- **The repair.** A lost domain holds 2.3 TB. Six nodes at their limit of 134 MB/s restore that in 47 minutes. The measured repair reached an eighth of its limit, which would take six hours.
