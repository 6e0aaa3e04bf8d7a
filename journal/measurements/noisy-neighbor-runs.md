# Full-length runs of the noisy-neighbor benchmark

The aim was three full runs with each engine as the noise, with the quiet tenants' p99 page read under 20 ms in every phase, for the worst tenant too.
**It is missed.** A full run takes over 7 minutes of a 32-core machine, and the available time held one for each engine.

## At 59a1088b

`pagefork bench noisy-neighbor`, without and with `--noisy-engine postgres`, from `cargo build --release`. The VM had 32 AMD EPYC vCPUs and ran nothing else.
Its CPUs waited 96 s for their host during the 415 s of the SQLite run, and **772 s** during the 457 s of the PostgreSQL run. No quiet request failed, and no answer was wrong.

Each cell has the quiet tenants' p99 page read, the worst tenant's, and the p99 page request, in milliseconds. Bold figures are above 20 ms, or below 80% of the quota for a tenant that is alone.

| Phase | SQLite noise | Use of the quota | PostgreSQL noise | Use of the quota |
|---|---|---|---|---|
| `none` | 1.4; 3.7; 4.8 | | 2.3; 6.8; 6.4 | |
| `branch-storm` | 1.8; 7.3; 11 | 100% | 2.7; 8.3; 8.0 | 100% |
| `scan-flood` | 1.7; 4.7; 7.1 | 100% | 5.3; 13; 12 | 100% |
| `runaway-queries` | 2.3; 4.7; 6.8 | 100% | 5.9; **21**; 11 | 100% |
| `bulk-load` | 4.9; 8.7; 17 | 83% | 5.8; 16; 9.4 | **64%** |
| `all` | 7.0; 14; **31** | 35% to 100% | 14; **26**; **38** | 44% to 100% |
| `drain` | 1.8; 4.2; 8.2 | | 8.5; 19; **22** | |
| `many-tenants` | 5.8; **42**; 19 | | **58**; **89**; **147** | |
| `overload` | 4.3; 15; 16 | | **116**; **174**; **307** | |

Beside SQLite tenants, the quiet tenants together kept 20 ms in every phase, and the goal of 5 ms in all that have it except `all`. The worst of the 2,000 missed it in one phase.

Beside PostgreSQL tenants, the last two phases missed it by far, and the query nodes peaked at 108% of their memory budget. The stolen time was recorded only for the whole run,
so the run does not show how much of the miss is the host's. In those two phases the scans used 3% and 0% of a quota, so the load was nearly all inserts.
