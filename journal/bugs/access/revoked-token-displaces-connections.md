# Connections with a revoked token displaced their tenant's sessions

Found by a model tester of access control.

## Symptom

Enough open connections with a revoked token closed the tenant's only session.

## Cause

A connection's owner followed from its token's signature alone.

## Fix

A connection counts as unauthenticated if its token has expired, or the catalog's last answer refuses it. That holds on every route, also those that need no token.

## Tests

`hrana::isolation::assign_no_connection_to_the_tenant_of_a_revoked_token`, which fails without the change.

## Cost

None measured.
