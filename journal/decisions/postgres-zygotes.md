# Cloning PostgreSQL instances from a zygote

## Problem

Every branch job starts an instance, and the job kept its limits only up to 40 a second. [A start](../measurements/postgres-start-time.md) spent
most of its CPU in the loader, in page faults and in `fork`, before it had read anything of the branch.

## Options

The first three rows are from a prototype in C: the CPU of a fork's instance for one job, at 10 jobs/s on a busy machine, against 140 ms without a change.

| Option | CPU | Verdict |
|---|---|---|
| Suspend a postmaster at its first `fork`, with its code in huge pages, and clone it | 114 ms | **Chosen** |
| Start no background writer, WAL writer or autovacuum launcher, and skip the checkpoint that ends recovery | 129 ms | The three processes are deferred. The checkpoint stays |
| No OpenSSL generator, no library destructors and no preallocated dynamic shared memory | 129 ms | The first two were **chosen**. Clones have equal process IDs, which would also defeat OpenSSL's detection of a fork |
| One zygote for all tenants | | No: clones share its address layout and stack canary |
| Reuse a sibling's instance | | No: it can leak the sibling's data |

The earlier entry calls it impossible to give a started server another data directory, because shared memory holds the control file. That was wrong:
`ShmemInitStruct` returns the address of that copy.

The checkpoint stays because two rules rely on it. A recovery is persisted only once it is complete, and a copied sequence's `log_cnt` is reset without WAL.

## What the first version got wrong

| Mistake | Fix |
|---|---|
| No process was ever deferred. The startup process reports its progress with the signal that also requests a parallel worker, and the test for it was not registered | Signals during recovery are ignored |
| A server that is built with 64-bit offsets, as by Meson, calls `mmap64`. The library would have missed its shared memory, and clones would have shared it | Both names are interposed, and a zygote exits unless it has recorded exactly two mappings. No such build was tested |
| Siblings shared a network namespace, and so its abstract sockets | Each clone has its own |
| The control file was validated, and then read again for use | The bytes that are installed are checked |
| The processes to defer were known only by the order of the first three forks | The server's message for each refused `fork` must name one of them, or the deferral ends |
