# After an upgrade, keyed forks needed the controller

**Found by** a model tester of the [fix](retry-after-upgrade-reaches-new-tenant.md) that caused it.

**Symptom.** With all controllers down within ten minutes of an upgrade, the admin token's keyed fork of a new tenant got 503.

**Cause.** Each lookup of a key asked the controller for the tenant's predecessors.

**Fix.** A query node fetches the predecessors of all tenants once, in the background, when it starts. Later ones are recorded in the log, so the list cannot become stale.

**Rejected.** A cache for each tenant helps only if a keyed request preceded the outage. Without the lookup, a purge can apply twice.

**Test.** `accept_keys_without_the_controller_after_an_upgrade` in the REST tests.

**Cost.** One request to the controller for each start of a query node.

**Later.** A query node that started during the outage still answered 503. [A wait after the upgrade](retry-after-upgrade-reaches-new-tenant.md) has replaced the list and its test.
