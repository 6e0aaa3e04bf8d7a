# One idempotency key applied twice

Found by a model tester of branch history.

## Symptom

A repeated purge took the branch of a tenant's successor, a repeated import refilled a reset branch, and a repeated drain undid its cancellation.

## Cause

Outcomes belonged to a tenant ID, while the admin token resolves the name again. Imports and drains ignored the header.

## Fix

Outcomes stay in the partition after a purge. Before the controller creates or undeletes a tenant, it tells that tenant's partition which others had the name
in the last ten minutes. A request with the admin token looks for its key in those first. They are deleted, so their outcomes no longer change.

The controller keeps the result of a drain or cancellation under its key. [Imports](../import-export/repeated-import-reports-failure.md) have their own entry.

## Rejected options

Asking every partition makes each depend on all. A query node's copy of the directory can miss a short-lived tenant.

## Tests

`spare_the_successors_of_a_tenant`, `replay_an_import_and_its_refusal` and `apply_a_drain_and_its_cancellation_once` in the REST tests.

## Cost

A request with the admin token and a key takes one more round trip to the log. For ten minutes after a name's reuse it also needs the predecessors' partitions.
The catalog and the controller have new records.

## Not covered

A node's removal and a key's retirement were [fixed later](removal-ignores-idempotency-key.md).
