# A failure domain whose storage nodes are over 85% full gets no replica

**Found by** a model tester, by reading the code. **Open.**

**Symptom.** With four nodes in three domains, a new segment has two replicas in one domain.

**Cause.** Placement ranks free space above distinct domains.

**Option**, which was not built. The opposite order assigns the third replica to a node that may be unable to store it, and would stop repairs.

**Test.** `expect_failure_full_domain_gets_no_replica`.
