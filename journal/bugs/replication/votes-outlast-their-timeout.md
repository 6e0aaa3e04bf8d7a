# With syncs of over 2 s, no leader was elected

**Found by** a model tester of suspected bugs. Each sync took 2.2 s, and reads failed from the leader's crash until the disks were fast again.

**Cause.** A vote is stored before it is granted, but its request was abandoned after 2 s. The pause between elections ended after 3 s.

**Fix.** A vote is awaited for 30 s, or until its peer stops answering. After consecutive slow syncs, the pause lasts three of them, up to 30 s.

**Test.** `slow_disks::elect_a_leader_while_every_sync_takes_seconds` in `crates/store/replication` failed before the fix. It covers syncs of up to 4.8 s.

**Open.** A sync of 5 s counts as a stalled disk. With syncs of 6 s, one of four seeds had no leader after two minutes, and its log ended in a transfer of leadership.
