# A reused tenant ID gave a new tenant another's rows

**Found by** a model tester of durability, after former controllers had revived an old log. The next tenant received an ID that was in use,
and read that tenant's rows.

**Cause.** Beside the revival, which is a bug of its own, a partition took the creation of an existing tenant for a retry.

**Fix.** The record carries a nonce of the creation, which the partition stores and compares. The controller takes a mismatch as final:
the request fails with `internal`, the error is logged, and the name stays free. The next attempt gets the next ID. Retrying silently would hide
that the controller has lost changes.

**Test.** `crates/store/catalog/tests/catalog/delayed_requests.rs`. A test with rolled-back controllers failed with a constant nonce. Those now
[choose another ID](former-log-nodes-revive-controllers.md).

**Cost.** The catalog stores the nonce of each tenant. A creation that is in progress during the upgrade can fail in this way.
It was never acknowledged, and leaves an empty tenant without a name in its partition. Accepting any nonce for a tenant without one would bring this bug
back for every older tenant, so `delayed_requests::refuse_a_creation_with_the_id_of_a_tenant_without_a_nonce` in `crates/store/catalog` requires the refusal.
