# A corrupt replica stayed corrupt while it received commits before its peers

**Found by** a model tester of the storage nodes.

**Symptom.** With 100 ms from the log to both intact replicas and continuous commits, each repair failed with `is not durable at min_lsn`.

**Cause.** The damaged replica requests a copy at its own applied LSN, which it reads again for each attempt. A source that had not applied that LSN refused at once.

**Fix.** A source that has the segment waits up to 3 s for that LSN.

**Test.** `repair::repair_a_corrupt_block_from_a_source_that_receives_each_commit_later` in the storage node's tests, in virtual time. Its first version
passed without the fix, because two concurrent deliveries let the source catch up. The present one fails without it.

**Cost.** A source that stays behind now delays a batch of copies by 3 s. Sources that always lag by more than 3 s still refuse.
