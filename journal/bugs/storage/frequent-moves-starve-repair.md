# An emptied storage node was not repaired while its idle tenants kept moving

**Found by** a model tester of the storage nodes.

**Symptom.** Twelve idle tenants each moved every 0.1 s. After 70 s, most of their segments still lacked a replica on an emptied node.

**Cause.** A segment that arrived without a backlog got no cursor until the target's next full check, up to 30 s later. The report after that check came up to 500 ms later still.

**Fix.** The entry that activates a tenant gives its segments cursors, and their nodes are polled at once.

**Test.** `tenant_moves::segment_counts::repair_the_segment_of_an_idle_tenant_at_its_arrival` in the simulator's fault tests. It failed before.

**Cost.** One status request to each of the tenant's storage nodes for each move.
