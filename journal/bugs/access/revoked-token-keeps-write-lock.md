# A revoked token's transaction kept the write lock

**Found by** a model tester of isolation. The client retried a statement every 2 s, and every other writer got `SQLITE_BUSY` for 100 s.

**Cause.** Each refused statement left the transaction open, and restarted its idle timer.

**Fix.** Such a request is [refused before it reaches its stream](revoked-token-spends-quota.md). The sweep also drops each idle
HTTP stream whose token has ended, because no other token can use its baton.

**Test.** `tokens::release_the_lock_and_the_quota_of_a_revoked_token` in the Hrana tests.

**Cost.** One lookup every 2 to 3 s for each token that has an idle stream on a node.
