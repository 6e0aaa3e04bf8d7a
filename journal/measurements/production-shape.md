# The user's shape on separate machines

## Questions

Each was written before its run. One machine has neither the disk for 280 GB in three replicas nor 96 cores, and its processes share one failure domain.

1. Does the PostgreSQL peak profile hold 150,000 live forks on 12 query machines of 8 cores? What does a live fork take of the storage disks and the query machines' memory?
2. With 40,000 tenants and a database of 200 GB, does the peak profile keep its limits in every window, also beside a load of 50 GB, a rolling restart and the loss of a failure domain?
   What do quiet tenants' page reads take, how full do the disks get, and when are three replicas back?
3. The first run collapsed at 143,000 forks. With its cause in the storage nodes fixed, do the same machines hold 150,000?
4. The second run collapsed too. Do they hold 150,000 once merges leave half of a storage node's bulk slots to its flushes?

## Method

Every figure is one run of a release build without LTO, on shared VMs with round trips of 2 to 3 ms through tunnels that use their own cores. The hosts withheld time, as stated.
Each storage disk had 25.5 GB free. The limits on this network are a p99 of 150 ms for a commit and for SQLite's first row, 400 ms for PostgreSQL's, 20 ms for a page read,
and 0.1% of failed or refused jobs.

## PostgreSQL's peak

12 query machines of 8 cores, 6 log machines of 4, 15 storage machines of 2 and a controller ran `branch-jobs --engine postgres --profile peak --rate 500 --data-megabytes 2000` on version 15.
Each run had other machines and a later main. Runs 2 and 3 ended without their last reads, to save machine time, so their latencies are the worse of two generators'.

| Minute | Run 1, near d13ccc8c: live forks; refused; p99 first row, commit (ms) | Run 2, with the first fix | Run 3, with both |
|---|---|---|---|
| 1 | 30,035; 1; 815, 154 | 27,853; 2,318; 1,347, 298 | 28,626; 1,460; 1,388, 406 |
| 2 | 56,701; 1; 603, 111 | 54,632; 166; 807, 145 | 55,644; 1; 712, 117 |
| 3 | 79,847; 26; 634, 108 | 78,079; 33; 737, 117 | 78,803; 8; 920, 140 |
| 4 | 99,421; 145; 779, 169 | 97,676; 356; 846, 152 | 98,639; 163; 967, 175 |
| 5 | 116,171; 189; 823, 191 | 114,028; 946; 1,210, 209 | 115,300; 358; 1,396, 234 |
| 6 | 130,475; 305; 841, 186 | 121,913; 7,266; **2,667, 3,052** | 129,764; 400; 817, 145 |
| 7 | 143,165; 166; 768, 173 | 124,884; 10,662; **5,263, 3,754** | 142,363; 27; 727, 158 |
| 8 | 139,000; 16,229; **5,226, 5,771** | 123,302; 14,916; **5,521, 5,739** | **153,711**; 237; 687, 142 |

**Run 3 holds 150,000 live forks, outside the limits.** No window kept the 400 ms, and 1.1% of its 240,000 forks were refused. The generators printed 7 failures, because the busiest tenant had
connections to 502 branches on one node, which is its share of that node's instances. A start does not move to another node then.

In its last four minutes, a job took 121 ms of the query machines, 45 of them in the node; 21 ms in storage nodes, against 5.4 in a run of 21 s; and 11 ms in log nodes. The query machines idled for 29% of the time, and lost 8% to their hosts.
The storage disks peaked at 127 GB in all, which is 0.8 MB for each live fork with its three replicas and garbage. They held 4.7 to 15.7 GB each. A query machine used at most 18 of its 33 GB of memory.

### Why runs 1 and 2 collapsed

The busiest tenants' WAL appends waited 1 to 10 s, behind a log backlog of up to 1.5 GB on one log node. Four storage nodes had 1 GB of unflushed records and 60 to 84 pending merges,
and wrote only 23 to 47 MB/s while the others wrote up to 120.

| Guess | Evidence | Result |
|---|---|---|
| The limit on writes that outrun garbage collection, which the nodes logged | The four tenants that I checked in run 1 had `throttled_millis` of 0, and the waits were in the stage `append` | Wrong |
| A flush decodes the same index blocks again and again | That was about 30% of one such node's samples. A merge kept 32 recent blocks, and each lookup visits two of every layer in the same order. Above 40 layers a flush cost 225 times as much as above 10 | Fixed, and gone from the profiles. **Run 2 collapsed anyway** |
| The busiest tenant's flush gets one share among all tenants' merges and scans | In the simulator, a flush beside 16 tenants' merges took 1,226 ms instead of 125 | Fixed: other tenants' long jobs leave it half of the slots, and it takes 316 ms. Run 3 did not collapse |

Run 3 had the first form of that rule, under which a tenant's own merges yielded too. That let one overwriting tenant reach 36 layers in a test that allows 30. Exempting its own merges, and gating only while a flush runs,
still left 34. Now a job's first step and the shared batches of small segments do not yield either, and the test has its former 27. The final rule has not run on separate machines.

**The deficit remains.** At the end of run 3, four nodes had 65 to 105 pending merges, and the backlog was growing. A node wrote each ingested byte three to five times, and the slow nodes' rates fit the floor of 64 MiB/s to which
slow reads lower bulk work; no metric shows that limit. A longer peak needs more storage nodes, or merges that skip the WAL of short-lived forks.
