# Dead deltas beside a retained version were never collected

**Found by** a model tester of the storage nodes.

**Symptom.** An idle segment stayed at 7.47 MB, 96% of it garbage.

**Cause.** An index has only the first and last LSN of a run. The scan counted no garbage in a run that a fork point, lease or cutoff fell into.
It also counted no discard of a live timeline, however old.

**Fix.** The scan adds up those ambiguous runs. If they could reach the threshold, a later *deep* scan reads them and decides for each version.
A segment has at most one deep scan in 60 s, and all of a node's together keep to the scrubber's 8 MiB/s. A discard that no retained position sees is garbage.

**Rejected.** Counting ambiguous runs as garbage rewrites a segment forever if they are needed. Ending runs at fork points would store more images, and forks come after the flush.

**Test.** `collect_deltas_in_the_run_of_a_version_that_a_fork_point_sees` and `collect_the_expired_discards_of_a_live_timeline` in `crates/store/storage/tests/node/collection.rs`.
The model test checks that a deep scan finds nothing after a collection.

**Cost.** Up to 8 MiB/s of background reads. With 100 GB of such segments on a node, one waits 3.3 hours for its deep scan.
