# The load generator's cost, and the counts per job

## Problem

The generator took 2.5 to 4 ms of CPU per job on the servers' machine, which at 2,000 jobs/s is five cores or more. Its profile was flat:
kernel 40%, and about 10% each for the allocator, JSON and hyper. The model was 7%, and the statistics' lock was not visible.

## What was tried

The variants ran side by side on a machine that was compiling, with 8 generator threads, 100 tenants and 300 MB.

| Change | Generator CPU per job | Kept |
|---|---|---|
| One runtime per thread with its own connections. A job goes to the first thread with fewer than 8 active jobs | 3.33 to 2.84 ms at 150 jobs/s, but 2.46 to 3.31 ms at 350, the latter under `perf` | No |
| The same, on as many threads as are then 60% busy | -7% and -10% at 250 jobs/s, with overloaded servers | Yes |
| One timer for each request instead of two, and one UTF-8 validation for each response | 0%, -2% and -3% | Yes |
| The last two together, at 150 jobs/s | 4.18 to 3.04, 4.13 to 2.54, and 3.48 to 2.34 ms | |

The wrong guess was that the number of active jobs shows the generator's load. It shows the servers' latency: with slow servers, jobs spread
over all threads, and nearly every response woke one.

The p99 to the first row was 47.8 against 46.9, 19.7 against 21.0, and 30.1 against 35.7 ms, so a busier generator thread may add to it on
a machine without idle cores. The gain should shrink at high rates, where all threads are busy anyway; that was not measured.

## A client of its own

I had estimated that a handwritten HTTP client could save only hyper's 10%. It saved 30%: 2.72 to 1.89 ms a job, in consecutive runs at 250 jobs/s on one 8-core VM, whose servers cost 4% more in the
second. The profile had spread hyper's cost over its channels, header maps, shared buffers and cache misses. The client keeps one buffer for each connection and one pool for each thread, and sends the same
headers and bodies. Of what remains, 0.75 ms is the kernel, which on loopback includes the delivery to the server. At 600 to 900 jobs/s on a machine of its own, a job costs 1.2 to 1.4 ms.

## Counts per job

| Count | Source | Why |
|---|---|---|
| Messages | The RPC writer counts the frames of each write | One atomic addition per system call |
| Allocations | A thread-local counter, added to a shared one every 1,024 | It needs no special build. Its cost was not measured |
| Context switches | `getrusage` in the node | `/proc` loses the counts of threads that have exited |
| System calls | A tracepoint counter that new threads inherit | `/proc` counts only reads and writes |

At 350 jobs/s the query, log and storage roles sent 63, 71 and 35 messages, and made 200, 162 and 96 system calls, 28, 34 and 15 context
switches, and 5,500, 950 and 720 allocations.

## Following URLs

`--follow-urls` is off so that results compare with earlier ones. It changes nothing with up to three query nodes, where a URL names the node
that answered. It fails on a URL that `--url` does not list: adding such a node could list one node under two names, and then the last read
might not go through another.
