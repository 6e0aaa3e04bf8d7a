# A reused tenant name made a query node's start stall the controllers

**Found by** a model tester of [the fix](../branches/cached-predecessors-omit-undeleted-tenant.md) that caused it.

**Symptom.** After one name was created and deleted 4,000 times, a query node's restart caused five elections, and the controllers grew to 1.6 GiB.

**Cause.** The list of predecessors had one entry for each pair of a name's tenants.

**Fix.** It has one entry for each name, with two sets of tenants.

**Test.** `list_the_predecessors_of_a_reused_name_in_linear_space` in the controller's tests.
