# One slow storage disk failed `backup create`

**Found by** a model tester of the operator's tools.

**Symptom.** With one of three disks at 8 kB/s, the command failed after 120 s. One cut link made it 30 times slower.

**Cause.** The query node asked one replica at a time, without a timeout, and remembered no failure.

**Fix.** It also asks the next replica after each second without a response. Nodes that failed or were overtaken are asked last for 30 s.

**Rejected.** A timeout would fail a request that is slow on every replica.

**Test.** `bypass_a_slow_replica_and_ask_it_last_afterwards` in `crates/query/query/src/rest/backup/replica_selector.rs`.

**Cost.** A request that needs over 2 s runs on all three replicas.

**Not covered.** A restore took 12 s instead of 1 s while the log was cut from one storage node. That case was not measured again.
