# How the branch job checks every answer

## The problem

At 5,000 jobs a second the load generator sends about 170,000 requests a second, has about 80,000 live forks, and must know the
right answer to each request on 8 GB of data. Parents take a commit per job, concurrently, so the right answer depends on an
order that the server chooses. The generator shares the machine with the server.

## What the model stores

| Option | Cost | Verdict |
|---|---|---|
| A local SQLite file per fork, given the same statements | The file-copy baseline itself | Reasoned only: far slower than the server |
| All rows in memory | More than the 8 GB of data | Reasoned only |
| A row is a function of (seed, tenant, key, version); the model stores versions | One entry per parent commit, and six per live job | Chosen |

The same function is written twice, in SQL for the load and in Rust for the checks. Every point read compares all eight columns,
so a difference between the two fails the first job. SQLite turns an overflowing integer product into a float, so the hash works
modulo 2^31 - 1. Text comes from slices of a 32 KiB corpus with Zipf word frequencies, cast to a blob because `substr` on text
scans from the start. Rows of a loaded table refer to `id / 4`, so the load appends to every index and needs no sort.

## Ordering concurrent parent commits

| Option | Verdict |
|---|---|
| One commit at a time per parent, by a lock in the generator | Reasoned only. It would keep the server's branch lock uncontended |
| A sequence number in a counter row | Reasoned only. It would add a hot page to every commit |
| Order by the acknowledged `Pagefork-Lsn` | Chosen |

A fork can contain a commit whose response is still in flight. So a job sends its first read, takes the latency, and only then
waits for the parent commits that were sent before it; after that the history up to `fork_lsn` is complete. A commit that ends in
an error may take effect at any time. Every write has its own version number, so the model accepts that one version of that one
row, and stays exact elsewhere.

Random reads would rarely hit the few rows that distinguish a right fork from a wrong one. So the first read is the row of the last
acknowledged commit, five of the 20 reads are rows that an ancestor, a descendant, the parent or the job wrote, and the last read
includes the row of the parent's newest commit. `branch_jobs/tests.rs` injects six faults into the baseline, and each is caught.

## Choices that the job's definition leaves open

Each takes the reading that is harder for Pagefork.

- The largest tenant is the busiest, and popular rows are scattered over all tables and pages. This is also the worst case for the
  copy baseline, so `--shuffle-tenant-sizes` exists.
- Every migration has its own names, so no cache of parsed schemas is shared between migrated forks.
- The interactive transaction is four requests, as the stock client sends it.
- The last read goes to another query node than the writes did.
- The 0.1% of errors counts jobs, not requests.
- The storage cache holds compressed pages, so it gets an eighth of the logical size, not a quarter.

## The baseline

Copying under a lock would block the parent's commits for the whole copy, and the backup API copies page by page (both reasoned
only). The baseline instead copies the database file and a prefix of its WAL with `copy_file_range`, and holds back only
checkpoints. Its parents have depth 0, because 31 levels would be 31 copies of the data set.

## The generator's own cost

The aim was 5,000 jobs a second on a few cores. It has not been shown. All figures are from a release build on a 32-core virtual
machine that other builds kept at a load average of 35 to 75, so they are upper bounds.

| Server | Jobs/s | Generator cores | CPU per job |
|---|---|---|---|
| Pagefork, everything cached | 806 | 1.4 | 1.7 ms |
| Canned responses, mismatches ignored, 6 threads | 2,916, saturated | 5.4 | 1.85 ms |
| The same, 8 threads | 3,431, saturated | 6.5 | 1.9 ms |

I expected the model and its locks to be the cost. A profile at 400 jobs/s gave 37% to the kernel, 14% to the allocator, 12% to JSON,
12% to Tokio, 8% to hyper and 7% to this crate. So a cheaper generator needs a cheaper HTTP client and a comparison that does not
decode responses into values; neither was tried. A run whose generator uses more than 80% of its threads says so in
`unmet_conditions`.

## Two figures that measured something else

- `fork` first showed 217 B of query node memory per idle branch, at 300,000 branches, although query nodes keep no branch. It now
  opens its 512 connections before the first sample. With that, and 1 million branches, the figure is 54 B.
- `page-reads` first showed 2.4 disk reads per page, with 256 reads in flight and a 48 MB cache; with 24 in flight and 128 MB it showed
  1.07. The median latency of the first run was above the client's hedge delay, so it now reports `storage_reads_per_page`.
