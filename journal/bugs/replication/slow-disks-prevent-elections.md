# Slow disks prevented every election

**Symptom.** On an overloaded machine, three new clusters did not start within 120 s. Two reported a partition that had not been founded. Their logs were not kept.

**Cause,** as reproduced in the simulated platform. An election needs several consecutive syncs of votes. When each took about as long as the election timeout, a replica began the next
election before the previous one had ended. Pre-vote does not prevent that, because no replica has a leader. Pauses alone did not reproduce it, in 84 starts of real processes.

**Fix.** A replica neither requests nor grants a pre-vote while it stores a vote, nor afterwards for three times the duration of the shorter of its last two vote writes.
Each of these waits is at most 3 s, and ends once the replica has applied an entry of the term.
On a fast disk they end long before the election timeout. A longer fixed timeout lost, because it would slow every failover.

| Duration of each disk operation on the log nodes | Founded, before | After |
|---|---|---|
| Up to 300 ms | 25 of 25 seeds | 25 of 25 |
| 250 to 500 ms | 0 of 6 | 8 of 8 |
| 500 to 1,000 ms | 0 of 5 | 7 of 7 |

**Limit.** A vote request times out after 2 s, so an election still needs syncs that are faster than that.

**Test.** `found_partitions_on_disks_that_are_slower_than_the_election_timeout` in `crates/testing/simulator/tests/faults/bootstrap.rs`.

**Review.** The first fix used only the latest write, and kept waiting after a completed election. With three replicas and healthy disks, earlier syncs of 1 s on a follower then delayed a failover:
it took 2.5 s after a completed election, and 3.1 s if the leader crashed during a single slow sync. Both now take less than 1 s of virtual time, counted from the crash or the end of the sync, whichever is later.
One slow disk among five delayed nothing. `crates/store/replication/tests/groups/slow_disks.rs` has these tests. A wait of up to 3 s remains after two consecutive slow vote writes in an incomplete election.
