# Where the main job's time goes at full size, at 427a936c

A model tester made these runs. They used the release build and new seeds. Each ran once unless stated, and no answer was wrong. The machines are shared VMs: *stolen* is the time that the host withheld.
Separate machines have round trips of 2 to 3 ms, through a tunnel on their own cores. At most 500 were available, so 1,000 have never run.

## Beside the limit

| Run | Measured | Limit | How the limit is counted | Gap |
|---|---|---|---|---|
| SQLite, 32 cores | 11.1 ms of CPU a job at 1,500 jobs/s. The latency limits held at 1,000 | 3.8 to 5.2 ms | Small programs that do the job's SQL, network and disk work without product logic | 2.1x to 2.9x |
| SQLite, 484 small machines | At most 7,850 jobs/s, with a p99 of 2 s. 41 ms of CPU a job | 37,000 jobs/s; 12 ms | 5 ms, and 64 sent packets at the measured 0.11 ms, on the 450 cores that the hosts left | 4.7x |
| PostgreSQL, 32 cores, 40 tenants and 0.8 GB, three runs | The latency limits held at 30 jobs/s in two runs, and at 60 in none. It saturates at 71 to 90, and 250 to 290 ms a job | 740 jobs/s; 43 ms | The same SQL on a warm local server with two new connections (37.5 ms), and SQLite's 5 | 8x to 10x |
| PostgreSQL, 20 machines with 126 cores | No rate kept the limits. Jobs fail from 100/s, and a fifth fail at 500 | About 2,100 jobs/s | 43 ms, and 10 for packets, on 90% of the cores | Over 20x |

## SQLite on 32 cores

`bench branch-jobs --follow-urls --trial-rates 500,1000,2000,2500 --rate 1500`, with the standard data, for 180 s. It loaded in 48 s.

| Offered jobs/s | 500 | 1,000 | 1,500 | 2,000 | 2,500 |
|---|---|---|---|---|---|
| p99 first row; commit (ms) | 12; 9 | 10; 9 | **37; 29** | **23; 21** | **32; 26** |
| Refused | 0 | 0 | 0.3% | 0 | 5.6% |
| Idle; stolen | 70%; 1% | 62%; 0% | 40%; 4% | 36%; 0% | 27%; 0% |

At 1,500 a job cost 7.7 ms on query nodes, 2.1 on storage and 1.3 on the log. The first of the three windows kept the limits, and the others did not. The medians were 9.6 ms to the
first row, 3.2 for a read and 7.7 for a commit. By the manual, an idle cluster needs 0.6 ms for a read and 1.5 for a commit, so **four fifths of a typical request is queueing and pacing, while 40% of the cores idle.**

## SQLite on 484 small machines

3 controllers and 24 log nodes of four cores; 127 storage and 330 query nodes of one core; 16 more machines for the load. 2,500 tenants had 24 GB, in segments of 64 MiB.

| Phase | Half done | 90% | Last | Why the last were last |
|---|---|---|---|---|
| A node's start, until it serves | 0.5 s | 0.8 s | 1.3 s | |
| The first load of 40 GB, all 16 shards at once | | | **Failed** | One slow log leader; see below |
| The load, with shards 4 s apart and that node drained | 32 s | 37 s | 93 s | More work: the 2 GB tenant loads over one connection |
| A query node's mean statement at 4,500 jobs/s | 15 ms | 63 ms | 188 ms | The slowest tenth had 1.7 times the requests, and their storage reads took 57 ms instead of 7 |

| Offered jobs/s | Completed | p99 first row; commit; page read (ms) | Query machines: least, median and most busy |
|---|---|---|---|
| 500, cold | 500 | 187; 84; 50 | 2%, 16%, 91% |
| 2,500 | 2,497 | 471; 1,293; 100 | 4%, 52%, 94% |
| 4,500, for 180 s | 4,133 | 271; 1,459; 500. Medians: 56; 33 | 4%, 59%, 96% |
| 7,500 | 6,370 | 1,704; 3,342; 500 | 3%, 84%, 100% |
| 10,000 | 7,850 | 2,030; 3,971; 500 | 4%, 93%, 100% |

| Mean share of time at 4,500 jobs/s | The node | Network and the rest | Disk wait | Stolen | Idle | Packets sent per job |
|---|---|---|---|---|---|---|
| Query | 25% | 23% | 0% | 11% | 41% | 121, where 48 would do |
| Storage | 11% | 23% | 0% | 12% | 54% | 25, where 11 would do |
| Log | 19% | 24% | 3% | 14% | 40% | 46, where 5 would do |

Storage reads were 35% of a statement's time. No metric divides the rest between lookups, locks, appends and threads.

1. **The two busiest tenants had every failure, while 41% of the query machines' time was idle.** The busiest offered 900 jobs/s, so each of its 31 parents took 29 commits a second, from many nodes.
   Those take turns with the branch's lock, and every printed error was a lock timeout. Its generator's p99 commit was 3 s, and it dropped 35% of its jobs at its limit of active jobs.
   The other 14 generators had no failure, and a p99 commit of 108 to 179 ms. Forwarding to a branch's home was deleted because a paused home failed requests.
2. **A slow log leader keeps its partition.** During the first load its host withheld about 60% of its time. It lost and regained the lead seven times in the same term, and never passed it on.
   The partition was unavailable for over 10 s, and 14 of the 16 loaders failed. From a round trip of 150 ms, openraft's leader lease lapses in every heartbeat cycle, so the leader refuses writes. Its followers still hear from it, so they start no election.
3. **Work does not follow capacity.** 22 query nodes had almost no requests, and the busiest had 3.3 times the median. The busiest storage node also sent 3.3 times the median's packets, and was saturated.
4. **The network costs as much as the product.** A leader sends a packet for nearly each lookup.

With four cores, the controllers did not collapse. The leading controller, a log node and three storage nodes lost power at 4,500 jobs/s. No tenant creation took over 0.8 s, and the window's latencies did not change.

## PostgreSQL on 20 machines

12 query machines of 8 cores, 3 log and 4 storage machines of 4, and a controller. 100 tenants had 4.9 GB, with standard lifetimes. The load took 136 s.

| Offered jobs/s | Failed or refused | p99 first row; commit (ms) | Query machines' idle time | A node's mean start: median, worst (ms) | Query machines' CPU a job (ms) |
|---|---|---|---|---|---|
| 50, cold | 0 | 1,530; 204 | 75% | 87, 453 | 343 |
| 100 | 0.2% | 4,465; 354 | 60% | 118, 1,382 | 283 |
| 200 | 9% | 8,430; 509 | 42% | 184, 5,096 | 222 |
| 300 | 8% | 8,258; 377 | 29% | 213, 8,120 | 208 |
| 500 | 23% | 9,683; 688 | 10% | 1,511, 10,849 | 166 |
| 150, afterwards | 0.3% | 6,619; 180. Medians: 171; 15 | 54% | 104, 1,318 | 248 |

1. **More machines do not help, because starts queue on a few of them.** At 200 jobs/s one node needed 5 s for a start while half of them needed under 0.2 s. No fork was refused or sent elsewhere in time.
2. **A slow node gets slower.** On five nodes, clones of a zygote timed out, 976 times on one. There, one zygote also failed with `cannot join a cgroup: No such device`. Such starts take the slow path. The zygote runs at its tenant's low CPU weight under a timeout of wall time, and each timeout ends a healthy zygote. A cancelled start also removed the cgroup that its successor had opened.
3. **Two thirds of the query machines' CPU is the kernel's,** with 400 to 700 instances on each. A job starts 1.3 to 1.5 instances.
4. **A job makes 55 to 60 storage reads,** of 2 to 6 ms each. It writes 190 kB to each log replica; add4b200 wrote 85. At 500 jobs/s each log node sent 108 MB/s.
5. **An overload outlasts its cause.** With the standard data on 32 cores, whose host withheld 38%, 80% of the jobs still failed at 60 jobs/s, two minutes after a trial at 100. None of those was refused.

The standard PostgreSQL data set took 397 s to load on that machine.
