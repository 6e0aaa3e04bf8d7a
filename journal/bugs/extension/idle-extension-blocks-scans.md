# An idle extension client kept its tenant's scan slot

**Found by** a model tester of the known bugs. While SQL memory was short, each other scan of the tenant took 10 s.

**Cause.** Only the end of a Hrana statement released the slot.

**Fix.** Each request of the extension releases it, and so does a cursor that is not read for 10 s.

**Cost.** While memory is short, the node's prefetch starts again with each read request.

**Test.** `release_the_scan_slot_between_the_reads_of_a_file_session` in the engine tests.
