# An installation below `/tmp` left an unusable tenant

Found by a model tester of the known bugs. The creation failed with `initdb: not found`, but the tenant existed.

## Cause

A sandbox's private `/tmp` hides the installation, and the tenant is created before its first start.

## Fix

The creation is refused beforehand if a directory of the installation is below `/tmp`.
For other faults of an installation, a node runs `initdb` on a temporary directory before it creates its first tenant of a version.
Deleting the tenant after a failure lost: a paused node could do that after a client had written to it through another.

## Tests

`refuse_installation_below_tmp` and `create_no_tenant_if_initdb_fails` in `tests/system/postgres/sandbox.rs`.

## Cost and limits

That first creation runs `initdb` twice. A transient failure of the second run, such as a log outage, gives `outcome_unknown`. It leaves an empty tenant, whose next connection repeats it.
