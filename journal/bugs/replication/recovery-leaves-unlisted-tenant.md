# A forced recovery left a tenant that served, but could not be listed or purged

**Found by** a model audit of the recorded failures. The controllers lost a tenant's creation or undelete, or the log lost its deletion.

**Cause.** Nothing compared the directory with the partitions, and a partition did not know its tenants' names.

**Fix.** A creation stores the name in the catalog. In each term, a controller that has had a forced recovery lists every tenant again that is live in its partition, and so does
any controller at the request of a recovered partition. It resolves and changes no name until it has asked each partition once, so a lost name [cannot be reused](recreated-name-reaches-lost-tenant.md).
A tenant whose name is unknown or in use becomes `recovered-ID`.

**Rejected.** Deleting such tenants would destroy data that their tokens still use.

**Tests.** `tenant_moves::relisted_tenants` in `crates/testing/simulator/tests/faults` failed before the fix.

**Cost.** One more log record for each creation. In a recovered cluster, each new controller leader reads all tenants, and names wait up to 2 s for a silent partition.
