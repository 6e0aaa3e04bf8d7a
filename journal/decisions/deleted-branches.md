# Millions of restorable branches in one tenant

**Problem.** A deleted branch without a TTL took about 850 bytes in every log replica, and counted against `max_branches`. At 1.5 million a day, every fork was
refused after 16 hours of a retention of 72, and three days would have taken an estimated 3.6 GiB.

| Option | Result |
|---|---|
| Purge the oldest at the limit | Breaks the promise that they are restorable |
| An index on the log node's disk | Not built. The catalog performs no I/O, and its clone must cost O(1) |
| Blocks of serialized timelines under a general compressor | Not built. Names arrive in any order, so each deletion would recompress a block |
| Blocks of rows that store their differences from the previous row (chosen) | About 65 bytes a branch in a snapshot, with its indexes and its freed name. A change encodes two rows |

Only a restorable timeline without children is packed. The unpacked map then still contains every parent, so reads, commits and backups never decode a row.
A packed timeline applies the retention cutoff when it is decoded, and a forced recovery moves it to a new timeline only at its undelete.

## Measurements

One run of `bench deleted-branches`, on tmpfs and without link-time optimization. The machine had a load average of 60 to 165 on 32 cores, so times mean little.

| Deleted branches, about | Resident MiB of the leader | Its peak | A follower's peak | A storage node's peak |
|---|---|---|---|---|
| 0.6 million | 244 | 282 | 222 | 173 |
| 1.8 million | 342 | 441 | 373 | 345 |
| 3.8 million | 498 | 723 | 638 | 703 |
| 4.5 million | 539 | 723 | 638 | 788 |

- The peak is from the run's last snapshot, of 220 MB at about 3.5 million branches. One at 4.5 million was not observed. Its buffer would have doubled from
  256 MiB, so a snapshot's size is now computed first. That should give a peak of about 820 MiB; this change was not measured.
- A restart from a copy of the data peaked at 556 MiB. It took 98 s, with about a million jobs in the WAL after that snapshot.
- The first profile had 35% of a follower's CPU time in `memcmp`, which compared the empty texts of keys. Comparing their lengths instead cut a follower's CPU time
  for the first 0.6 million jobs from about 108 s to 62 s.

## Checks

`answer_like_a_catalog_that_packs_no_timeline` compares 2,500 random records under the former and the current rules. The simulator issues bulk purges, and sets
`LogConfig::checks_invariants`, so that each replica recomputes its indexes after every entry. That takes time in proportion to the catalog, so real nodes leave it off.

## Review

- **The limit had a bypass.** A loop that forked with a TTL, removed the TTL and deleted the branch was never refused. Refusing the removal would let a branch
  expire that its user wants to keep. Forks with a TTL now have a limit of 8 × N instead, which a tenant reaches only through such a loop.
- **A bulk purge selected by the time of its arrival.** A retry without an idempotency key, or a late answer to the command's question, also purged the branches
  that were deleted in between. The request now requires `deleted_before`, and the command takes its default from its own start time.
- `read_no_lost_commit_after_repeated_forced_recoveries` found no fault in the packing. It applies 3,000 random records with TTLs, leases, pins, bulk purges, an upgrade and
  forced recoveries. It compares every live branch with a model of the stored pages, lost commits included, and decodes a snapshot before each record.
  Its first version compared only the newest page, and missed a planted bug. Comparing every visible commit found an older fault, below.
- **A third forced recovery could reuse lost LSNs.** A recovery continues the LSNs from the time in microseconds, and moved the unconfirmed records by a constant
  offset. If those included an earlier recovery, its gap was repeated, and the LSNs passed the time. The next recovery then reused lost timeline IDs, so a
  branch showed another branch's lost commits. The replayed records now get consecutive LSNs. This does not repair LSNs that have already passed the time.
  `replay_superseded_forks_and_staged_commits_at_unused_lsns` found no fault in that fix. Its 2,000 random steps add staged commits, partial trims, entries that
  only the survivor has, and repeated recoveries from one survivor. Each stage has one chunk, directly after its start, in one segment.

## Not covered

A restorable timeline with a child, or with over 127 history entries, keeps its former size and limit. Storage nodes still keep about 160 bytes for each timeline.
