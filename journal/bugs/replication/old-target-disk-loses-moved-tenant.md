# A move's target that was recovered from an older disk lost the whole tenant

**Found by** a model tester of tenant moves. The target continued by force from a disk copy that preceded the move. The tenant gave `tenant_not_found`,
although its source and all its pages were intact.

**Cause.** The source dropped its state at the commit. An earlier fix had assumed that a kept copy is useless, because storage nodes collect its pages.
They keep them for the retention period, which already bounds the age of a disk from which one may recover.

**Fix.** The source keeps the frozen state for the retention period. A recovered target that finds no holder restores the last such copy in its partition,
with a new history, as if that partition had been recovered from its disk at the move. The source asks the holder every 5 s, and drops the copy's backlog once it is
durable, and the whole copy after a purge.

**Tests.** `tenant_moves::departed_copies` in `crates/testing/simulator/tests/faults`. Its two tests of a recovery failed before the fix, and the other two check the erasure.

**Cost.** A new rule and catalog field. A move frees the source's memory only after the retention period. The source erases a moved tenant's pages later: after their flush
and up to 5 s more. Moves before the upgrade, and those of a tenant without a retention period, leave no copy.
