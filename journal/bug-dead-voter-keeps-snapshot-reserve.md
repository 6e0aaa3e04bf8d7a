# A follower kept its snapshot reserve although the quorum needed it

**Found by** a model tester of [that reserve](bug-backlog-fills-one-log-disk.md). No release had it.

**Symptom.** With one log node down, a follower with 17 MiB free refused every entry, so the partition stopped.

**Cause.** The leader counted the dead voter as one with space.

**Fix.** The leader also releases the reserve once an entry has waited for 2 s without any commit. Counting the voters that respond lost, because one with a failing disk responds too.

**Test.** `use_the_snapshot_reserve_of_a_follower_that_the_quorum_needs` in `crates/node/tests/faults/log_disk_use.rs`.

**Cost.** Until the trim frees that follower, each commit can wait 2 s. If the entries that it lacks exceed the reserve, it stays full, as before the reserve existed.
