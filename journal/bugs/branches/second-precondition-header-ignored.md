# Parts of `Pagefork-If` were ignored

Found by a model tester of branch history.

## Symptom

With `restorable=true` in a second header line, a branch with a TTL was deleted permanently. A tenant's deletion and an import ignored
every field but `tenant_id`.

## Cause

Only the first line was read, and only the catalog refused a field that does not apply.

## Fix

All lines are combined. A tenant's deletion or undelete, an import and a token's creation refuse a field that they do not check.

## Rejected options

Refusing a second line would be safe too, but `curl -H ... -H ...` has an obvious meaning.

## Tests

`check_every_precondition_header_line` in the `operations` tests. `refuse_a_field_that_does_not_apply` in the `rest_api` tests.

## Cost

A client that sent such a field now gets 400.
