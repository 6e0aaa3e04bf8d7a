# What admission, the space ledger and the new collection cost

Admission, garbage collection, repair, the catalog and flushing changed between 94ad23a and f713c81. All builds are `cargo build --release`, on otherwise idle VMs with
32 AMD EPYC vCPUs and a shared host. The figures given for 234c770 were measured just before it was rebased over its parent.

## At 1,500 jobs a second

`pagefork bench branch-jobs --rate 1500 --warm-up 15 --duration 30 --lifetime-scale 0.2` ran three times for each commit in turn.

| Figure | 94ad23a | f713c81 |
|---|---|---|
| Jobs per core-second | 81.3, 79.8, 78.0 | 78.4, 77.4, 78.5 |
| Query cores | 13.3, 13.7, 14.0 | 13.7, 13.8, 13.8 |
| Log cores | 2.04, 1.99, 2.21 | 2.16, 2.18, 2.19 |
| Storage cores | 3.1, 3.0, 3.0 | 3.2, 3.1, 3.0 |
| p99 first row, ms | 38, 55, 32 | 39, 36, 61 |
| p99 commit, ms | 31, 48, 25 | 29, 26, 45 |
| Refused jobs, of 45,209 | 0, 355, 0 | 0, 615, 393 |
| Refused jobs of the warm-up | 46, 573, 0 | 176, 4,443, 35 |

The medians of CPU and latency lie within the range of 94ad23a. Refusals rose, and the output does not say whether admission or `--max-active-jobs` made them.
In the second warm-up of f713c81, at least 9 admitted jobs failed. Those whose errors were kept found their branch purged, so they had outlived their TTL of 12 s. The cause of that delay is not known.

## At 500 jobs a second

At f713c81, `pagefork demo` and two runs passed. A third run [failed during its load](../bugs/storage/rejection-without-flush.md#slow-flushes), which was one of seven loads of that commit.

With the fix, 234c770 completed eleven loads of eleven. That is too few to show that the failure is gone. Ten were runs of `--rate 500 --warm-up 2 --duration 5 --lifetime-scale 0.1`, two of them beside `churn`.
No measured job failed or was refused. In one run, at least two jobs of the warm-up found no branch to delete. That scale leaves 1 s between the longest lifetime and the TTL, and the host was busy.

## The other benchmarks

These are single runs. Only those of `fork` shared a VM, and no difference was profiled.

| Benchmark and commits | Figure | Earlier | Later |
|---|---|---|---|
| `fork`: 94ad23a, f713c81 | Creates per second: 100 tenants, one parent | 81,880, 86,700 | 65,111, 62,427 |
| | Deletes per second: 100 tenants, one parent | 9,774, 9,401 | 12,923, 6,428 |
| | Create p99 in ms: 1 MB, 2 GB parent | 1.4, 1.7 | 1.9, 1.9 |
| | Delete p99 in ms: 1 MB, 2 GB parent | 1.85, 2.04 | 3.31, 2.02 |
| | Bytes per idle branch and replica: memory, disk | 406, 74 | 377, 67 |
| `churn`: 3613a90, 234c770 | Peak over the compacted size | 1.36 | 1.70 |
| | Write amplification | 3.4 | 4.3 |
| `noisy-neighbor`: 973fd17, 234c770 | `all`, p99 in ms: page request, worst tenant | 27, 31 | 21.5, 18 |
| | `overload`, the same | 23, 24 | 22, 28 |
| | Failed requests of busy tenants in `overload` | 4,625 | 5 |
| `failover`: eb1d931, 234c770 | Seconds to copy a lost node's 4 GB | 37.8 | 14.2 |
| | Longest commit gap after a log leader's kill, ms | 706 | 826 |

The repair of 40,000 small tenants was not measured on an idle machine.
