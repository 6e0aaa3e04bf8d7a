# What the fixes after add4b200 cost

Release builds of both commits ran alternately, three times each, on an otherwise idle VM with 32 AMD EPYC cores and PostgreSQL 15. The runs are short, and the data is small.

```text
bench branch-jobs --data-megabytes 300 --tenants 50 --rate 500 --warm-up 2 --duration 6 --lifetime-scale 0.1
bench branch-jobs --engine postgres --tenants 10 --data-megabytes 100 --lifetime-scale 0.1 --rate 60 --warm-up 3 --duration 8
bench hot-branch --clients 128 --duration 1
bench sql --engine postgres --scale 20 --run-seconds 2 --rounds 1 --clients 16
```

| Figure | add4b200 | 574a6ed9 |
|---|---|---|
| SQLite branch jobs per core-second | 62.3, 56.6, 58.6 | 61.4, 59.7, 59.7 |
| Their p99 first row, ms | 8.7, 10.8, 9.0 | 8.6, 8.9, 9.6 |
| PostgreSQL branch jobs per core-second | 5.1, 5.2, 4.6 | 4.6, 4.7, 4.6 |
| Their median first row, ms | 81, 77, 89 | 82, 80, 83 |
| Their p99 commit, ms | 15.3, 14.7, 31.3 | 19.0, 19.5, 18.8 |
| Hot branch over HTTP, one node, commits/s | 20,132, 18,900, 16,883 | 17,156, 16,950, 16,092 |
| Two nodes | 13,484, 13,467, 12,767 | 12,701, 11,195, 10,018 |
| Over WebSocket, one node | 15,532, 16,296, 16,376 | 17,466, 14,672, 12,351 |
| Two nodes | 5,937, 5,678, 4,968 | 5,922, 5,547, 4,978 |
| `tpcb-like`, transactions/s | 2,600, 2,498, 2,247 | 1,846, 2,104, 2,014 |
| On a local server | 7,605, 7,345, 7,000 | 6,013, 7,060, 6,844 |
| `simple-update` | 3,760, 3,742, 3,436 | 3,098, 3,115, 3,178 |
| On a local server | 11,301, 10,792, 9,709 | 9,680, 10,326, 9,982 |
| `select-only` | 30,294, 29,124, 28,097 | 27,101, 26,547, 27,263 |
| On a local server | 101,369, 104,410, 99,130 | 95,994, 93,428, 99,433 |
| PostgreSQL load, MB/s | 84, 72, 69 | 81, 77, 71 |

No job failed or was refused. By the medians, `pgbench` writes lost 16% to 17%, PostgreSQL jobs per core-second 10%, and a hot branch over HTTP 10% to 17%. The local server was 5% to 8% slower
in the later commit's runs too, so a part of each difference is noise. No fix was measured by itself.

On a loaded machine, a model tester saw a diff of one row among 12 million take 36 to 60 s in a development build, against 0.07 s in add4b200's release build.
Moves and cold reads are unmeasured.

## At c29614c4

The same commands and method, without forwarding to homes. No job failed or was refused.

| Figure | add4b200 | c29614c4 |
|---|---|---|
| SQLite branch jobs per core-second | 57.1, 58.7, 62.1 | 59.1, 59.5, 61.4 |
| PostgreSQL branch jobs per core-second | 4.5, 4.8, 5.0 | 4.6, 4.6, 4.4 |
| Their p99 commit, ms | 16.9, 16.0, 14.9 | 17.9, 18.3, 20.4 |
| Hot branch over HTTP, one node, commits/s | 18,589, 16,183, 18,714 | 18,086, 18,783, 16,330 |
| Two nodes | 12,742, 10,040, 13,171 | 5,784, 5,748, 5,381 |
| Over WebSocket, one node | 15,158, 13,573, 14,903 | 12,514, 13,098, 12,512 |
| Two nodes | 5,756, 5,136, 5,760 | 6,092, 5,676, 5,334 |
| `tpcb-like`, transactions/s | 2,361, 2,252, 2,437 | 2,206, 2,176, 1,996 |
| `simple-update` | 3,538, 3,270, 3,643 | 3,285, 3,311, 3,161 |
| `select-only` | 27,525, 26,524, 29,143 | 27,415, 27,933, 27,594 |
| PostgreSQL load, MB/s | 80, 71, 74 | 84, 76, 67 |

## Diffs, backups and overload

The same method, with these commands.

```text
scripts/time-workflow.sh sqlite 300
bench backup --data-megabytes 500
bench noisy-neighbor --seed 6 --phases many-tenants,overload --phase-seconds 15 --calibration-seconds 4
```

| Figure | add4b200 | d95cb3f9 |
|---|---|---|
| Diff of 100 rows among 1.2 million, s | 0.22, 0.24, 0.22 | 4.0, 3.7, 4.0 |
| Detached branch, s | 3.6, 3.8, 3.5 | 3.7, 3.5, 3.7 |
| First backup, s | 0.88, 0.95, 1.02 | 1.06, 0.96, 1.09 |
| Second backup, s | 0.13, 0.15, 0.13 | 0.38, 0.41, 0.45 |
| Restore, s | 2.3, 2.5, 2.9 | 2.8, 2.7, 2.8 |
| Quiet p99 page read in `many-tenants`, ms | 9.8, 15.3, 8.1 | 8.0, 8.8, 29.2 |
| In `overload` | 7.6, 6.4, 9.2 | 6.4, 6.2, 9.2 |
| Throughput of `overload` over `many-tenants` | 0.45, 1.74, 0.83 | 1.63, 0.44, 0.15 |

The diff takes 18 times as long, and a second backup three times. The overload's figures vary too much to show a difference. [Full runs](earlier-figures.md#noisy-neighbor) of d95cb3f9 had
far higher latencies in those phases than one of 234c770 (6.5 and 7.9 ms). add4b200 was not run at full length, so a regression is not excluded.
