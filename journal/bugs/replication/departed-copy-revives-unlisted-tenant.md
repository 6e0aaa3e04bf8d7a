# A deleted tenant returned unlisted from its departed copy

**Found by** a model tester of the fix for [a lost move](old-target-disk-loses-moved-tenant.md), which caused it.

**Symptom.** A tenant moved and was deleted, and the target was recovered by force from a disk that preceded the move. The tenant's token worked again,
but the directory did not list it, and its deletion got 404.

**Cause.** A partition asked the controller to [compare the directory](recovery-leaves-unlisted-tenant.md) only at the start of a leader's term.
The source restores the copy in the middle of its term.

**Fix.** The leader asks again whenever it applies `RestoreDepartedCopy`. The request handler cannot do that, because the entry can apply after the request has ended.

**Test.** `relist_a_deleted_tenant_that_continues_from_its_departed_copy` in `crates/testing/simulator/tests/faults/tenant_moves` failed before the fix.

**Cost.** One list of the partition's tenants after each restored copy.
