# A repeated request created a second token

**Found by** a model tester who checked a record of requests. With one `Idempotency-Key`, a repeat after a refusal, a rotation or the reuse of a name returned another valid token.

**Cause.** The key only seeded the token's ID, together with the tenant, the branch and the generation of that moment.

**Fix.** The catalog keeps the token's ID, scope and expiry, or the refusal, as the key's outcome. A repeat signs those again. The key is combined with the body, because
sharing the keys of branch operations would refuse programs that use one key for a fork and its token.

**Test.** `create_one_token_for_a_key` in the REST tests.

**Cost.** With a key, the creation appends a record and counts against `branch_ops_per_second`. The log has a new kind of outcome.
