# Idempotency keys took every log replica past its memory budget

Found by a model tester of durability.

## Symptom

2,300 keyed requests a second with 250-byte names took each log node to over 500 MiB of a 256 MiB budget.

## Cause

Each outcome stayed decoded in replicated state for ten minutes, and nothing counted it.

## Fix

Outcomes are stored encoded, and counted with 88 bytes of overhead. A partition's limit is 96 MiB, but from 1/4 to 3/4 of its share of the node's
memory for buffers. There, a new key gets 429. Tenants with few outcomes [share a further quarter](../access/outcome-limit-refuses-quiet-tenant.md). Revocations have a reserve, so that a token cannot prevent its own.

## Rejected options

Evicting outcomes lets a key apply twice. A limit on their number either admits long names beyond the budget, or refuses branch jobs.

## Tests

`refuse_only_new_keys_of_the_tenant_that_exhausts_their_memory` and `keep_the_keys_of_500_branch_jobs_a_second_with_a_budget_of_256_mib` in the catalog's tests.

## Cost

A tenant can get 429 below `branch_ops_per_second`. On a small node, a full backlog and full outcomes together exceed the partition's share by
up to a quarter.
