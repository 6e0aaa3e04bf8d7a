# Both branch jobs at full length, on 0.2.0

One run each at e1d40257, on 32 otherwise idle vCPUs. [Performance](../../docs/reference/performance.md) has the totals, and [suite.jsonl](../../docs/reference/performance/suite.jsonl) the commands and trials.
**SQLite missed its limits at 1,500 jobs/s,** which two of three [short runs of 2e961395](sqlite-job-with-prefetching.md) had kept. PostgreSQL kept its latency limits at 130, in its first full-length run on the standard data. No answer was wrong.

| Windows of 60 s | SQLite at 1,500 jobs/s | PostgreSQL at 130 jobs/s |
|---|---|---|
| p99 first row, ms | **50, 51,** 15 | 59, 59, 55 |
| p99 commit, ms | **37, 39,** 13 | 13, 13, 12 |
| Live forks | 25,027, 25,114, 25,395 | 2,207, 2,175, 2,237 |
| Disk use, GB | 17.9, 18.3, 18.8 | 28.6, 27.5, 28.2 |
| Cores: query, log, storage, PostgreSQL | 13.1, 2.1, 3.3 | 5.6, 2.1, 1.5, 6.5 |
| Peak resident memory of the two query nodes together, GiB | 5.85 | **12.7** |
| Loading the data, s | 61 | 239 |
| Stolen time in the whole benchmark, s | **462** | 63 |

- The SQLite run lost more than one core to the host on average, and saturated at 1,650 jobs/s where 2e961395 reached 2,130. That commit's run with 101 s of stolen time also missed the limits at 1,500.
  Stolen time was not recorded by window, and no older commit ran beside this one, so **the run does not separate the host from a regression.** The windows also began 30 s after a trial that overloaded the cluster.
- A query node's budget was 3,000 MB in both runs. With PostgreSQL, the two peaked at over twice that. The figure is the resident size, which includes shared mappings; anonymous memory was not recorded. The peak may be from the load or from the trial at 240 jobs/s.
- Every PostgreSQL trial missed the commit limit, even at 60 jobs/s, while the later windows at 130 kept it. The trials follow the load directly, so cold caches and compaction are likely causes. That was not checked.

The machine's time ended during `bench fork`, after it had printed a p99 of 1.9 ms for forks of the small parent. The suite's other benchmarks ran only as small rehearsals of 59a1088b.
