# An installation below `/tmp` left an unusable tenant

Found by a model tester of the known bugs. The creation failed with `initdb: not found`, but the tenant existed.

## Cause

A sandbox's private `/tmp` hides the installation, and the tenant is created before its first start.

## Fix

The creation is refused beforehand if a directory of the installation is below `/tmp`.

## Test

`sandbox::refuse_installation_below_tmp` in `crates/cli/tests/postgres`.

## Cost and limits

Any other failure of `initdb` still leaves the tenant, whose next connection repeats it.
