# After a forced recovery undid a move, nodes kept routing to its target

**Found by** a model tester of tenant moves. Query nodes answered `tenant_not_found` for a live tenant until they restarted. The controller confirmed a purge, and the tenant kept serving.

**Cause.** A location from a redirect never expired, and a partition without a record answered as if the tenant did not exist.

**Fix.** Such a partition redirects to the tenant's initial partition, and a node drops its hint after 0.5 s of redirects to an earlier location. That cannot loop or confirm a purge,
because a partition that has lost an arrival or a tombstone [does not serve](recovery-leaves-tenant-in-two-partitions.md) before it has stored one.

**Test.** `lost_moves::drop_the_hint_of_a_move_that_every_group_has_lost` in `crates/testing/simulator/tests/faults/tenant_moves` failed before the fix.

**Cost.** The catalog stores its partition's ID.
