# Slow disks prevented every election

**Symptom.** On an overloaded machine, three new clusters did not start within 120 s. Two reported a partition that had not been founded. Their logs were not kept.

**Cause,** as reproduced in the simulated platform. An election needs several consecutive syncs of votes. When each took about as long as the election timeout, a replica began the next
election before the previous one had ended. Pre-vote does not prevent that, because no replica has a leader. Pauses alone did not reproduce it, in 84 starts of real processes.

**Fix.** A replica neither requests nor grants a pre-vote while it stores a vote, nor afterwards for three times the duration of that write. Each of these waits is at most 3 s.
On a fast disk they end long before the election timeout. A longer fixed timeout lost, because it would slow every failover.

| Duration of each disk operation on the log nodes | Founded, before | After |
|---|---|---|
| Up to 300 ms | 25 of 25 seeds | 25 of 25 |
| 250 to 500 ms | 0 of 6 | 8 of 8 |
| 500 to 1,000 ms | 0 of 5 | 7 of 7 |

**Limit.** A vote request times out after 2 s, so an election still needs syncs that are faster than that.

**Test.** `found_partitions_on_disks_that_are_slower_than_the_election_timeout` in `crates/testing/simulator/tests/faults/founding.rs`.
