# `branch run` deleted another branch with its fork's name

Found by a model tester of users' workflows.

## Symptom

After the tenant was created again, the runner gave the new tenant's `branch-2` a TTL, and then deleted it permanently.

## Cause

The renewal, the token and the deletion addressed the fork by name alone. So did a PostgreSQL export and the pytest example.

## Fix

`Pagefork-If` has the field `branch_id`, and they all send it with `tenant_id`.

## Rejected options

`timeline_id` changes when the fork is reset, which would stop its renewal.

## Tests

`keep_another_branch_with_the_name_of_the_fork` in the `operations` tests. `check_branch_id_and_ttl` in the `rest_api` tests.

## Cost

A log record's `is_restorable` became an enum whose first two variants have the former encoding.
