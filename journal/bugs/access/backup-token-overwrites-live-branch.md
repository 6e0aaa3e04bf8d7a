# A `backup` token overwrote any live branch, without an audit event

Found by a model tester of access control, and by one of the operator's tools.

## Symptom

A hand-made request to the route that relays a restore's records committed an empty database to the protected `main` of a live tenant.
A token could also read any tenant's pages through those routes without an event.

## Cause

The query node appended the record as `Principal::Admin`, which also stands for the cluster itself. The catalog used `is_restoring` only to admit more records.

## Fix

An admin token is now a `Principal::AdminToken`, with its key's ID and its role. On the backup routes every admin token has the role `backup`, and the catalog
accepts that role's commits and stages only while the tenant's restore is incomplete. A refusal is an audit event.
A token's first read of a tenant's pages or digests in ten minutes is the event `BACKUP`.

## Tests

`principals::refuse_and_audit_the_writes_of_a_restore_to_a_live_tenant` in the access tests.

## Cost

A backup waits for one audit event for each tenant whose pages it reads. That was not timed. Log entries have a new variant of the principal.
