# Cloning PostgreSQL instances from a zygote

## Problem

Every branch job starts an instance, and the job kept its limits only up to 40 a second. [A start](../measurements/postgres-start-time.md) spent
most of its CPU in the loader, in page faults and in `fork`, before it had read anything of the branch.

## Options

The first three rows are from a prototype in C: the CPU of a fork's instance for one job, at 10 jobs/s on a busy machine, against 140 ms without a change.

| Option | CPU | Verdict |
|---|---|---|
| Suspend a postmaster at its first `fork`, with its code in huge pages, and clone it | 114 ms | **Chosen** |
| Start no background writer, WAL writer or autovacuum launcher, and skip the checkpoint that ends recovery | 129 ms | The three processes are deferred. The checkpoint was [omitted later](postgres-start-costs.md) |
| No OpenSSL generator, no library destructors and no preallocated dynamic shared memory | 129 ms | The first two were **chosen**. Clones have equal process IDs, which would also defeat OpenSSL's detection of a fork |
| One zygote for all tenants | | No: clones share its address layout and stack canary |
| Reuse a sibling's instance | | No: it can leak the sibling's data |

The earlier entry calls it impossible to give a started server another data directory, because shared memory holds the control file. That was wrong:
`ShmemInitStruct` returns the address of that copy.

The checkpoint stayed at first because two rules rely on it. A recovery is persisted only once it is complete, and a copied sequence's `log_cnt` is reset without WAL.

## What the first version got wrong

| Mistake | Fix |
|---|---|
| No process was ever deferred. The startup process reports its progress with the signal that also requests a parallel worker, and the test for it was not registered | Signals during recovery are ignored |
| A server that is built with 64-bit offsets, as by Meson, calls `mmap64`. The library would have missed its shared memory, and clones would have shared it | Both names are interposed, and a zygote exits unless it has recorded exactly two mappings. No such build was tested |
| Siblings shared a network namespace, and so its abstract sockets | Each clone has its own |
| The control file was validated, and then read again for use | The bytes that are installed are checked |
| The processes to defer were known only by the order of the first three forks | The server's message for each refused `fork` must name one of them, or the deferral ends |

## Measurements

Milliseconds of CPU per job in three alternating runs, with the seeds 1 to 3, of `bench branch-jobs --engine postgres --postgres-version 15 --tenants 1
--data-megabytes 20 --depth 3 --lifetime-scale 0.2 --warm-up 5 --duration 15 --rate 4`. The builds have no LTO. The machine's load average was 70 to 125 on
32 cores, so latencies are omitted. No answer was wrong, and one job of the first build failed. The later builds also have unrelated changes to the nodes.

| Build | Instances | Query nodes | All roles |
|---|---|---|---|
| Without zygotes | 144, 135, 120 | 107, 112, 112 | 336, 330, 316 |
| Zygotes, before the deferral of processes worked | 116, 112, 104 | 123, 129, 109 | 336, 337, 294 |
| Also the deferral and the [data path](postgres-data-path.md), at 545ab65c | 76, 78, 84 | 78, 87, 92 | 219, 234, 244 |

Zygotes alone save 17% of the instances' CPU, which is within the noise of the total. The deferral was not measured alone.
In a profile of the last build's instances, 65% is in the kernel. Page faults take 13%, `fork` 12%, reads 13%, `open` 7%, copying shared memory 5%,
listing directories 2% and the namespaces 1.5%.

**The target of 200 jobs/s at 10 per core-second is not shown.** These runs have 4.1 to 4.6 jobs per core-second, at a rate where the nodes' fixed costs
weigh more. The highest rate within the limits is unknown: in the one attempt on another machine, its vCPUs waited for their host about as long as they ran,
and no build kept the limits at 60 jobs/s. The standard data set had all its tenants after about 205 s there, and the run was ended at 330 s without a result.

## Not built

See [the next entry](postgres-start-costs.md#not-built).

## Versions

The system tests run on clones of versions 15 and 18. On 16 and 17, the tests of zygotes, failover, deep forks, the page index, write batches and bulk writes were run by hand, and passed.
