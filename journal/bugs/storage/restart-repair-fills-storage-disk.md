# Repairs after a restart filled a storage disk

**Found by** a model tester of garbage collection.

**Symptom.** A node with 700 small tenants was down for a minute. Its repairs then filled its disk, and about 330 segments never regained their replica.

**Cause.** A repair reserved no space, and the layers that it replaced stayed as dead space in shared files.

**Fix.** Before each batch, a node that is short of space punches holes in its dead space. A copy starts only if it and the running copies fit beside the
unflushed records.

**Test.** `dead_space::repair_more_segments_than_fit_in_the_free_space` in the storage node's tests.

**Cost.** A segment that is larger than the available space is still not repaired, but its attempts no longer fill the disk.
