# A second outage took a PostgreSQL branch from a healthy owner

**Found by** a model tester. After two outages of all storage nodes within 120 s, a login took the branch over, which ended its sessions and emptied its
unlogged tables. So did two cuts of the owner from the log, of 6 s each. No release had this bug.

**Cause.** A node [kept the evidence of an owner's failure between logins](login-timeout-prevents-takeover.md), and did not notice a recovery in between.

**Fix.** That change is undone. Each login again observes the failure for 10 s itself.

**Test.** The tester's two scripts pass. The project has no test of the removed caches.

**Cost.** Logins with a timeout of up to 10 s replace no such owner. That outage loses no data.
