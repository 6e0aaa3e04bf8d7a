# Reads of acknowledged commits failed while their delivery was slow

**Found by** a model tester of overload.

**Symptom.** Four loads of 40 MB were acknowledged in 1.4 s. With slow storage nodes, each next read failed after 10 s with `has not reached wait_lsn`.

**Cause.** The log bounds undelivered records by memory, not by time. A read had a fixed timeout, although its replicas advanced.

**Fix.** The refusal includes the replica's `applied_lsn`. The read's timeout restarts whenever that rises.

**Test.** `bulk_load::wait_for_a_commit_only_while_its_delivery_advances` in the simulator's fault tests. It failed before.

**Cost.** Such a read can take as long as the delivery of its tenant's backlog.
