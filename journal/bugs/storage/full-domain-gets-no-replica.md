# A failure domain whose storage nodes were over 85% full got no replica

**Found by** a model tester, by reading the code.

**Symptom.** With four nodes in three domains, a new segment had two replicas in one domain. The log trims a record that two replicas hold, so that domain's loss could lose commits.

**Cause.** Placement ranked free space above distinct domains.

**Fix.** For a new segment, domains come first, under a new rule of the catalog. If the nearly full node fills completely, the two other replicas are still in different domains.

**Rejected.** Trimming only what two domains hold would let one failed node stop the writes of such a segment, and of every segment in a cluster of two domains.

**Test.** `place_a_new_segment_in_a_domain_whose_nodes_are_nearly_full` in the catalog's tests, which was an expected failure.

A model tester of this fix filled two domains, and new tenants could not write. A segment now takes a nearly full node only if two replicas with free space remain.
`place_two_replicas_of_a_new_segment_on_nodes_with_free_space` failed before.

**Cost.** Such a node keeps filling with new segments, and may fall behind.

**Not covered.** A repair takes no nearly full node, where it might never finish. The replacement of a lost replica can therefore share a domain, as after the loss of a whole domain. So do new segments while two of three domains are nearly full.
