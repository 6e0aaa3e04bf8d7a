# A revoked token used up its tenant's quotas

**Found by** a model tester of isolation. Five announced bodies of 16 MiB made each query of the tenant fail, and refused forks took
its branch operations.

**Cause.** Only the catalog checked revocation, after the query node had charged the tenant.

**Fix.** Authentication uses the catalog's last answer for the token, and asks again after 2 s. A refusal is never reused while the
catalog responds, because an undelete or a restore can end it. After 0.5 s without an answer, a token that was not refused before
proceeds to its request's own lookup. Waiting longer would have doubled the time of each failure in an outage.

**Test.** `tokens::release_the_lock_and_the_quota_of_a_revoked_token` in the Hrana tests.

**Cost.** A request whose token this node has not confirmed for 2 s takes one more round trip to the log. This was not measured.
