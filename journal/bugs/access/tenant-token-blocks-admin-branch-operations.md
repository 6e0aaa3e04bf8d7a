# A tenant token's revocations blocked the administrator's branch operations

**Found by** a model tester of the catalog. After a tenant token had sent keyed forks and revocations until a 429, the admin token's keyed deletion got 429.

**Cause.** Both were checked against one counter, and the revocations had the higher limit.

**Fix.** Beyond the limit of its branch operations, a tenant token's other records use a separately counted reserve. The total limit is unchanged.
Exchanging the limits lost, because branch operations could then block revocations. Exempting the administrator's deletions lost, because their memory would be unbounded.

**Cost.** Snapshots of version 3 list the keys of a second reserve.

**Test.** `isolate_tenant_token_revocations_from_admin_branch_operations` in the catalog's tests.
