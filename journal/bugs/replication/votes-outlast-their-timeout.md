# With syncs of over 2 s, no leader was elected

**Found by** a model tester of suspected bugs. Each sync took 2.2 s, and reads failed from the leader's crash until the disks were fast again.

**Cause.** A vote is stored before it is granted, but its request was abandoned after 2 s. The pause between elections ended after 3 s.

**Fix.** A vote is awaited for 30 s, or until its peer stops answering. After consecutive slow syncs, the pause lasts three of them, up to 30 s.

**Test.** `slow_disks::elect_a_leader_while_every_sync_takes_seconds` in `crates/store/replication` failed before the fix. It covers syncs of up to 4.8 s.

**Second fix.** A sync of 5 s counts as a stalled disk, so the leader handed over to a follower that was just as slow, but idle at that instant. A stalled leader no longer chooses a voter
that has stalled within the last minute. `keep_a_leader_while_every_sync_exceeds_the_stall_timeout` failed before, and covers syncs of up to 8 s.
