# An undeleted tenant was reported as missing

**Found by** a model tester who checked a record of requests. During an election, a token that had been used while its tenant was deleted got 404. No release had this bug.

**Cause.** If the log took over 500 ms, the query node returned the token's last refusal, however old.

**Fix.** It does so only for a revocation, which nothing undoes. Any other request proceeds, and the catalog decides.

**Test.** `wait_for_the_log_instead_of_reporting_an_undeleted_tenant_missing` in the REST tests.

**Cost.** A deleted tenant's requests wait during a log outage, like any other's.
