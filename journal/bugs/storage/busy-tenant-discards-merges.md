# A busy tenant's merges were discarded

**Found by** a model tester of garbage collection.

**Symptom.** A merge that lasted for a million of its tenant's LSNs was completed, discarded and repeated without end.

**Cause.** Such a step of the retention version was taken for a forced recovery.

**Fix.** A recovery begins a new term of the log. The step is therefore examined only if the term that sends the tenant's retention snapshots has changed during
the merge.

**Test.** `compaction::install_a_collection_that_lasts_for_millions_of_retention_versions` in the storage node's tests.

**Cost.** Such a merge is still repeated once if the log's leader changes during it.
