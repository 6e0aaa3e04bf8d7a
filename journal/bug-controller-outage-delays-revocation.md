# A controller outage delayed a revocation

A model tester found that, without a controller, an upgraded tenant's revocation began after 10 s, and never if its client disconnected first. No release had this bug.

## Cause

The handler read the audit log for [descendants of 0.1.0](bug-revocation-spares-old-descendants.md) before it appended the revocation.

## Fix

With the admin token, the handler appends first. With a tenant's token, it waits at most 1 s for the audit log, to refuse a caller that is a descendant, and finishes
the read after the append. The `outcome_unknown` error advises the admin token, because a token that revoked itself cannot repeat the request.

## Rejected options

Appending first for every caller would always let a token of 0.1.0 revoke its creator, and so itself.

## Tests

`revoke_descendants_from_the_audit_log` in the upgrade tests.

## Cost

If the read takes over 1 s, such a descendant is not refused, and is revoked with its creator. Without a controller, the response still waits for the read's timeout.

A model tester of this fix found two open cases. A disconnect between the two steps leaves the descendants valid
(`interrupted_revocation_spares_descendants.py`), and a descendant can revoke its creator while the controllers pause (`controller_pause_permits_creator_revocation.py`).
