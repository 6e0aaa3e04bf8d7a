# `GET /v1/top` omitted a tenant that had just moved

**Found by** a model tester of tenant moves. A tenant that wrote directly before its move was not listed.

**Cause.** Recent usage is in the memory of the partition's leader. The source listed only the tenants of its catalog, and the target starts a new window.

**Fix.** The source keeps the account until its windows are empty, and lists it with the quota and sizes of its last report. Of a tenant's two entries, the query node keeps the one with the higher utilization.

**Test.** `tenant_moves::list_the_usage_that_precedes_a_move`.

**Cost.** An account is about 80 bytes larger. For up to 10 s after a move, the rates cover the time in one of the two partitions. No message changes.
