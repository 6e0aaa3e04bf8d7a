# What the slowest forks and commits wait for

## Problem

At 1,500 jobs/s on one 32-core machine, the p99 first row exceeded 20 ms. A temporary patch logged every file operation and every application of an entry
over 3 ms, and every first row over 18 ms. A script then computed how much of the slow first rows' time overlapped with each kind of event.

| Event | Longest (ms) | Share of the slow first rows' time, two runs |
|---|---|---|
| A log node applies an entry | 41, 52 | 16%, 27% |
| The last close of a removed snapshot, WAL segment or layer file | 23, 16 | About 4%, 8% |
| A WAL write or sync | 8, 10 | 3%, 8% |
| A snapshot is encoded on a background thread | 216, 261 | 4%, 1% |

With the 8 GB data set on a contended host, a close took up to 119 ms, and discards took 12% of the disk's time.

## Removed files are freed gradually

The kernel frees a file in its last `close`, and with the `discard` mount option that call waits for the device. It ran on the threads that serve requests,
and for a WAL segment under the lock that the WAL writer needs. A separate thread now truncates such a file in steps of 2 MiB, with pauses.
With under 4 GiB of free space, the file is still freed at once.

One binary without LTO ran alternately with the change off and on, with `--rate 1500 --warm-up 10 --duration 25 --lifetime-scale 0.15 --data-megabytes 3000`:

| Figure | Off | On |
|---|---|---|
| p99 first row (ms) | 22.0, 19.5 | 17.2, 16.6 |
| p99 commit (ms) | 18.5, 16.7 | 14.7, 14.0 |
| Closes over 3 ms | 12, 14 | 1, 0 |
| Median first row (ms) | 11.1, 10.5 | 9.6, 9.0 |
| Time for which the VM waited for its host (s) | 10.7, 8.3 | 4.4, 0.9 |

The change cannot explain the lower median, so a part of the lower p99 is probably the quieter host.

## What is left

- Storage nodes flush every 15 s, and one `TrimBacklog` command then drops all records of that time while it holds the catalog. At 192 jobs/s, that took
  up to 6.5 ms of CPU, and no other command took over 1 ms.
- At 1,500 jobs/s, the log costs 1.2 ms of CPU per job and storage 1.9 ms, against goals of 0.7 and 0.8. In profiles at 184 jobs/s, thread switches took about 14% of each,
  and no function of Pagefork took over 4%. Storage's cost follows the 22 page reads per job.
- A median fork takes 6 ms at that rate, and 2 ms when idle. Storage nodes make 12,000 reads a second from the log's disk.
