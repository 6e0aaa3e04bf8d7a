# The baseline

The tag `baseline` is commit `10977ad`, the first that does the whole branch job. Later versions are measured against it.
All runs used the standard data set on an otherwise idle VM with 32 AMD EPYC vCPUs. None had a wrong answer.

## Its figures

One run of `cargo run --release -- bench branch-jobs --rate 500`:

| Figure | Measured |
|---|---|
| Loading the data | 59.9 s |
| Jobs | 90,083 measured and none failed; 8,001 were refused in the cold warm-up |
| First row, p50 and p99 | 10.5 and 22.9 ms |
| Commit, p50 and p99 | 7.3 and 19.2 ms |
| Raw page probe, p99 | 12.4 ms |
| Server cores | 16.1: query 6.9, storage 5.1, log 4.1 |
| Jobs per core-second | 31 |
| Peak memory | 22.4 GB |
| Disk use | 18.4 to 18.6 GB |
| `limits_met` | false |

## Against `0774d43`

Three runs of each commit, alternating on one VM, of
`bench branch-jobs --rate 500 --warm-up 40 --duration 30 --lifetime-scale 0.4`. Each cell lists the runs in order.

| Figure | `baseline` | `0774d43` |
|---|---|---|
| Jobs per core-second | 32.4, 34.5, 31.5 | 40.5, 40.2, 38.8 |
| First row, p99 in ms | 22.7, 17.7, 36.3 | 10.7, 11.6, 14.2 |
| Commit, p99 in ms | 19.0, 14.3, 29.6 | 8.4, 9.3, 11.2 |
| Query cores | 6.6, 6.1, 7.3 | 5.2, 5.4, 5.7 |
| Storage cores | 4.8, 4.3, 4.7 | 2.8, 2.8, 3.0 |
| Log cores | 4.0, 4.1, 3.7 | 4.2, 4.2, 4.2 |
| Peak memory in GB | 22.7, 14.7, 14.9 | 13.5, 13.8, 13.6 |
| Jobs that failed in the warm-up | 724, 0, 0 | 0, 0, 0 |
| `limits_met` | false, true, false | true, true, true |
| Seconds that the vCPUs waited for the host | 82, 34, 223 | 1, 1, 14 |

The median of jobs per core-second rose 1.24 times, and the ranges do not overlap. The log nodes became slightly more
expensive. journal/measurements/branch-job-cost.md lists the changes.

The baseline's vCPUs waited longer for the host in every pair, and its figures worsen with that wait. We did not determine
whether its larger number of threads or other VMs caused the wait, so part of the gain may be noise. The baseline's best run
against the candidate's worst gives 1.12 times. These runs are also too short for GC: the candidate ran none in the measured 30 s.

## Other runs

One run each, on different VMs of the same type. docs/reference/performance.md has the two full-length runs at `cf4be6e`.

| Commit | Flags | Jobs per core-second | First row, p99 | `limits_met` |
|---|---|---|---|---|
| `a48e962` | `--rate 500 --duration 120` | 31.7 | 16.6 ms, and 20.2 ms in the first window | true |
| `cf4be6e` | `--rate 1000 --warm-up 30 --duration 20 --lifetime-scale 0.3` | 51.0 | 15.8 ms | true |

We took the second as evidence that 1,000 jobs/s would keep the limits. The full-length run did not. It had three times as
many live branches, 433 collections instead of 4, and a longer wait for the host. A short run does not establish a rate.
