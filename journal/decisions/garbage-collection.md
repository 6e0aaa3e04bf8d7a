# Garbage collection

## Problem

Collection must keep exactly the versions that some retained position sees. The hard case is a deleted
parent: its fork point is not retained, so whether an ancestor's version is needed depends, page by
page, on what every deleted timeline below it overwrote.

## Which versions are needed

Only the chosen option was built; the others were reasoned about.

- **Keep every fork point in the snapshot.** Simple, but a chain of 10,000 forks that each overwrite
  page 0 and delete their parent keeps 10,000 versions of it.
- **Walk the deleted descendants for each version.** Exact, but costs depth times pages.
- **Number the retained points depth-first** (chosen). The points that can see a version form an
  interval, and a write on a deleted timeline masks a nested interval. A version is needed unless its
  interval is covered, which takes a few binary searches.

A needed delta does not keep its base. Dropped deltas are concatenated into the next needed version,
or it becomes an image, so the store holds exactly the needed versions and the model test can compare
counts for equality.

`engine_costs collection`, one segment of 16,384 pages, three rounds on a loaded machine:

| Tenant | Prepare the snapshot | Estimate | Merge | Versions | Bytes |
|---|---|---|---|---|---|
| 10,000 jobs, half deleted | 0.4 to 0.6 ms | 32 to 37 ms | 0.21 to 0.29 s | 255,662 to 146,764 | 79.9 to 60.6 MB |
| 10,000 deleted parents | 0.6 to 0.7 ms | 9 to 15 ms | 0.18 to 0.23 s | 36,374 to 16,386 | 54.6 to 39.2 MB |
| 1 million idle branches | 83 to 193 ms | 4 to 9 ms | 0.09 to 0.13 s | 16,386 to 16,385 | 39.0 to 43.0 MB |

## When to collect

The sweep estimates garbage from the indexes alone (19.3 MB estimated and 19.3 MB freed in the first
row; 17.8 and 15.4 in the second), and rewrites a segment at 20%. With 8% dead space in shared files
that allows 1.35 times the compacted size, plus what arrives between sweeps.

The last row shows a trap: dropping one version stored a 4 MB retained set. So the set is written only
when something was dropped, a flush or compaction collects only when its input is larger than the set,
and a snapshot is reused for 30 µs per timeline in it. The million branches take 84 MB of memory.

## What the tests found

- The model test passed 3,000 seeds without finding a wrong page. Its first failures were gaps in the
  test: the model omitted the position at the start of a retention window.
- Scenario tests found that the root timeline's link was never persisted, so the first read after a
  restart needed the log, and that a lookup could load a neighbouring page's index block.

## Not done

Timelines are not relabelled. A chain of deleted parents keeps its links, about 260 bytes of memory
and a few bytes per layer each, although its versions go.
