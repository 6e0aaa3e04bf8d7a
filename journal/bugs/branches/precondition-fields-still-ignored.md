# Some `Pagefork-If` fields were neither checked nor refused

Found by a model tester of the fixes to the command line.

## Symptom

A tenant's undelete, and its purge by `id`, ignored `tenant_id`. A deletion with `has_ttl=false` deleted a branch with a TTL.

## Cause

`restrict_precondition` leaves `tenant_id` to its caller, and these two did not use it. `has_ttl=false` was parsed like an absent field.

## Fix

All three give 400. `restorable=false` still means no condition, because the console sends it. SQL requests ignore the header.

## Rejected options

Checking `tenant_id` against the deleted tenant would duplicate the parameter `id`.

## Tests

`refuse_has_ttl_false` and `refuse_tenant_id_for_a_deleted_tenant` in the `rest_api` tests.
