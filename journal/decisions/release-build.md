# Profile-guided optimization of the release archive

## Problem

The branch job runs long paths of code that has left the CPU's caches (journal/measurements/branch-job-cost.md). A profile lets the compiler put the hot
blocks together. It costs build time and a tool, so only the release archive uses it, and `cargo install` does not.

## Results

Each pair ran side by side on a saturated machine: 200 jobs/s, 100 tenants, 500 MB and seed 1. The training had 40 tenants, another
schema size and seed 7. No run had a wrong answer.

| Build | Jobs per core-second, against thin LTO | Gain | Code | Build time on that machine |
|---|---|---|---|---|
| `--release`: thin LTO | | | 58 MB | 5 minutes |
| Fat LTO, one code generation unit | 36.9, 36.3, 36.7 against 35.5, 34.8, 35.4 | 4% | 40 MB | 23 minutes |
| The same with a profile of the Rust code, SQLite and mimalloc | 43.9, 44.0, 44.1 against 37.8, 38.1, 37.9 | 16% | 38 MB | 9 + 2 + 23 minutes |

With the profile, CPU per job fell by 18% on query nodes, 11% on storage nodes and 9% on log nodes. The C code's part of the gain was not
measured by itself. Most of the build time is one thread's.

In two side-by-side runs of `bench sql` with 400 MB, the cold scan went from 145 to 159 and from 131 to 141 MB/s, and the load from 47 to 46
and from 38 to 32 MB/s. The disk was shared, so the load needs a quiet run.

## Decisions

| Question | Choice |
|---|---|
| Killed nodes write no profile | The launcher sends SIGTERM first if `LLVM_PROFILE_FILE` is set. LLVM's continuous mode survives SIGKILL, but records no targets of indirect calls, and does nothing for GCC's counters |
| Clang would share one profile with Rust | GCC, which a user has already. A wrapper adds the flags for two files, because `CFLAGS` would also reach the cryptography libraries |
| The profile names functions by their code generation unit | Both builds use the same Cargo profile, and only the instrumented one's last step is changed to thin LTO |
| A checked-in profile would save a build | It is outdated by every change, without an error |

## Not tried

Bulk loops dominate the counts, so LLVM's default threshold treats a block as hot only if it runs about six times per job.
`-Cllvm-args=-profile-summary-cutoff-hot=999000` would include those that run once. A profile with thin LTO may keep most of the gain in
less than half the time.

## Full-length runs

On an idle 32-vCPU VM the script took 21 minutes, with two copies running at once. The second copy also gave LLVM `-enable-split-machine-functions` and
`-enable-ext-tsp-block-placement`, which move cold blocks out of hot functions. These are all runs of both at 6290569, in order, on the standard data at full length.

| Build | Offered jobs/s | Per core-second | p99 first row, commit (ms) | Failed jobs | CPUs waited for the host (s) |
|---|---|---|---|---|---|
| With the two flags | 2,000 | 110.6 | 25.5, 20.9 | 0 | 69 |
| As released | 2,000 | 107.1 | 57.1, 46.6 | 13,196 | 647 |
| With the two flags | 1,800 | 111.3 | 18.1, 14.2 | 0 | 28 |
| As released | 1,800 | 112.5 | 16.8, 13.3 | 0 | 26 |
| With the two flags | 2,000 | 107.3 | 37.9, 31.0 | 222 | 130 |

The flags gained nothing, and were not kept. A plain build on another such VM had 102.4 at 2,000 jobs/s, so the profile now gains 5% to 8%, not 16%. The query
node gains about a tenth and the log 3%; storage gains nothing. Its training data of 300 MB may be too small to reach the code that matters on 8 GB.
