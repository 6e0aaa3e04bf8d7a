# A forced recovery dropped a survivor's newer copy of a tenant

**Found by** a model tester of tenant moves. A tenant moved, committed a row and moved back. Each partition lost its departure, and the row disappeared.

**Cause.** The partition that the latest location named kept any copy that it had. Otherwise the first partition to reclaim the tenant won.

**Fix.** A partition compares the locations of all copies first, and only the greatest may take the latest location. That keeps the order of the copies, so it needs no separate activation epoch.

**Test.** `lost_moves::continue_the_copy_with_the_latest_activation` in `crates/testing/simulator/tests/faults/tenant_moves` failed before the fix.
