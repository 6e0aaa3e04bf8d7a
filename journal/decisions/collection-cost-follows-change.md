# Garbage collection whose cost follows change

## Problem

Four costs grew with the whole tenant.

1. Any fork, commit or deletion raised the retention version, and the sweep then scanned every segment.
2. The log sent all timelines to each storage node after any change.
3. Each collected segment stored all live timelines and fork points.
4. A segment kept the link of every timeline that had written it, and a merge loaded all runs of one page at once.

The target is one tenant with 150,000 live and 4.5 million restorable branches. Only the chosen options were built. The others were
reasoned about.

## What a segment stores

- **One set per tenant and version.** It still lists 4.65 million timelines, and a repair would have to copy it with each segment.
- **Ask the log whether a read's position is still retained.** Reads would depend on the log. After a forced recovery, the log also
  retains positions that a segment has already collected.
- **Store the positions that are gone** (chosen). A merge records the gap between the retained positions around each version that it
  drops. Gaps merge when the timelines between them are removed. The earlier format is read as its complement.

Two rules keep the check of a read to one step of its ancestry. A deleted timeline whose fork point is in a gap gets a gap up to its
first retained point. A timeline that was unreadable through its fork point is listed as wholly unreadable, which covers forced
recoveries and merges under older snapshots. The model test detects the removal of either rule.

## When a segment is scanned

- **Compare the LSN range of a segment's superseded versions with the released positions.** Forks that expire continuously fall inside
  that range at every sweep, although their neighbours keep the same versions.
- **Keep one retained position for each needed version** (chosen). The scan takes the last one, which usually lives longest.

The first attempt let a deleted child's fork point stand for all points below it. The model test showed that this misses garbage when a
deleted descendant has written the page, so such a page now needs an exact point.

## What the log sends

- **Each segment asks about its own timelines.** A segment that every job writes would list them all.
- **A cursor and a bounded change log** (chosen). The same request serves a first transfer in pages and a later refresh. The log is not
  serialized, so no stored format changed. A node whose cursor is older than the log starts again.

## Results

One run each, against 94ad23a, on a machine with a load of 60 to 150 on 32 cores. Bytes are reliable, and CPU times are not. The new
build had no link-time optimization and contained other changes.

| Three storage nodes together | Before | After | Change responsible |
|---|---|---|---|
| One empty fork of 10 GB: disk reads | 137.7 MB | 0 | Scan dependencies |
| The same: CPU above idle | 0.69 s | 0 | Scan dependencies |
| 4 GB with 150,000 branches, 50 jobs/s for 60 s: disk reads | 314 MB | 4.6 MB | Scan dependencies |
| The same: bytes from the log, with the records | 29.2 MB | 1.0 MB | Deltas |
| The same: storage CPU | 6.2 s | 4.4 s | Both |
| The same: log CPU | 27 s | 39 s | Not retention: see the review |
| Growth of one replica after collecting a branch that wrote all 16 segments | 11.8 MB | 0.08 MB | Collected set |

`engine_costs timelines` runs the engine alone with 4.65 million timelines that have all written one page. Its peak memory was 275 MiB,
of which the timelines are 142 MiB. A message with 65,536 timelines has 590 kB. Checking the segment's dependencies took 0.25 ms, against
18 s for a scan and 32 s for a merge, with about a fifth of a core. There is no figure for the earlier code.

`bench churn` ended at exactly the needed versions in both runs. Its peak disk use was 2.13 and 1.21 times the compacted size, against a
target of 1.5. 94ad23a had 1.57 beside the second run. The first run's peak was one sample between 1.51 and 1.14 times, probably
the outputs of merges that lacked CPU. It needs a run on a quiet machine.

## Not done

- Preparing a snapshot still makes a pass over all timelines in memory: 2 s in that run. A snapshot is reused for 5 µs per timeline.
- During a backup, and after a forced recovery, the leader visits the tenant's unpacked timelines for each update, outside the apply lock.
- `cluster verify` asks each replica of each segment about all of its tenant's timelines.
- A segment that is written, or loses a timeline that wrote it, is scanned whole.
- A page with more than 16,384 runs in one layer is merged in batches, and can keep versions that a deleted descendant in another batch masks.

## Independent review

The review found no counterexample to the collected set or to the batches of a page. It found four other faults. Each now has a test that
failed first.

| Fault | Fix |
|---|---|
| All log disks were restored from copies that lacked one purge. The log reused the lost versions, and sent deltas against a storage node's copy from the lost history. The node then dropped new commits of the live branch. The count of timelines did not show it, because the purged timeline had a child | A cursor carries the nonce of the leader's term, and each new leader sends all timelines once. A node also accepts a snapshot with a lower version |
| A deleted branch kept its history until its purge: up to twice the retention period, and longer after the period was lowered | A cursor carries the cutoff. When that has moved, the leader visits the packed timelines that were created before it. An index by expiry would have cost memory for every deleted branch |
| A repair copied a peer's garbage into a checked segment with the same durable LSN, and nothing scanned it again | A repair removes the result of the last scan |
| A scan kept its 256 lowest positions in the window. The old heads of 256 branches displaced the position that expired first | The first positions of runs have their own list |

`Catalog::check_retention_updates` now follows every record in the catalog's tests and every entry in the simulator. It compares the delta
with a full snapshot, and checks that no position is retained again. The simulator sends 1, 4 or 1,000 new timelines per message.
`cluster verify` fetches a tenant's timelines once per response.

Nine of the change's tests were run against code with their rules broken by hand, and each failed. Over 300 rounds of forks, deleted parents and
collections with five live branches, the collected set stayed below 200 bytes.

The log's CPU time was measured again, with both builds side by side on a machine with a load of 55. Each had 150,000 branches and ran 50 jobs/s.

| CPU seconds in four windows of 40 s | 94ad23a | New build, without link-time optimization |
|---|---|---|
| Log nodes | 26.2, 28.4, 23.0, 29.0 | 32.9, 35.3, 28.2, 34.1 |
| Controllers, which handle no retention | 6.8, 7.4, 7.0, 7.2 | 8.7, 9.4, 8.8, 9.0 |

Every role used about a quarter more. Functions of retention had 9 of the log nodes' 14,798 profile samples. The kernel's samples were equal, and
the new profile had functions such as `Mutex::lock` that were not inlined. So retention is not the cause. The build setting is the likely one,
but two builds with the same settings were not compared.

## Second review

Seeds of the model test beyond its default range found three faults of the collected set. Each has a test in `tests::collected_ranges` that failed first.

| Fault | Fix |
|---|---|
| A detached merge finished under a snapshot in which a since deleted timeline was live. It widened a range over that timeline's fork point, so a later fork from that point became unreadable (seed 4117) | A range that ends at or before a live timeline's ID is not extended |
| A range from a legacy set contained LSN 0 of a deleted timeline. Its deleted child had no gap before its point at LSN 0, so it stayed unlisted, and a live fork below it became unreadable (seed 3110, with many discards) | LSN 0 is never collected, because no version is visible there |
| A forced recovery undid a purge while a detached merge dropped that timeline's versions. A flush listed a new fork of the timeline first. The merge's snapshot lacked that fork, so it stayed readable and returned older pages (seeds 30071, 30816 and 30877, with lost deletions) | The merge's result is discarded if the set's version exceeds the snapshot's by a million or more. Discarding it after any newer snapshot would waste most long merges. The model now raises the version after lost deletions, as a recovery does |

With the first two fixes, 3,300 ordinary seeds and 1,319 with many discards passed. With all three, 1,155 with lost deletions passed.

Two gaps remain.

- A log that returns to old disks without a forced recovery, which exceeds the fault bounds, does not raise the version, so the third fix does not apply.
  A storage node also collects under the lost history's snapshot until a transfer from the new leader completes. This was found by reading.
- The first positions of 256 runs can still displace that of another run. Its expired deltas then stay until its last version leaves the window.

## Third review

The review found no counterexample to the three fixes. Each test in `tests::collected_ranges` fails when its fix is disabled, and so do seeds 30071, 30816
and 30877 of the changed model. Seeds from 100,000 on all passed: 8,164 ordinary ones, 6,285 with many discards, 10,862 with lost deletions and 325 at depth 1,000.

The catalog does not add a million to the retention version. Every forced recovery raises it to the time in microseconds, which has two consequences.

- A second recovery makes a smaller step only if its clock is less than about a second ahead of the first one's.
- A merge is also discarded if its tenant has a million records before the segment's set is next written during that merge. That wastes the merge, and loses no data.
