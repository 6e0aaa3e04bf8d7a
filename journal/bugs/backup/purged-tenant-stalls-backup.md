# `backup create` waited 60 s for a purged tenant

**Found by** a model tester who checked a record of requests.

**Symptom.** A tenant was purged during its copy, and the command ended 61 s later.

**Cause.** The log lists no replica for its segments. The query node reported that as `unavailable`, which the command retries.

**Fix.** For an empty list, the query node asks whether the tenant is deleted, and then reports `tenant_not_found`.

**Test.** `stop_retrying_the_reads_of_a_purged_tenant` in the backup tests.
