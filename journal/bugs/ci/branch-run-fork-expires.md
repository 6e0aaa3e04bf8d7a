# The fork of `branch run` expired under its command

Found by a model tester of users' workflows.

## Symptom

A query node was down from 30% to 70% of the TTL. The runner sent nothing after that, and the fork expired.

## Cause

A refused connection was not retried, and a failed renewal waited for another third of the TTL.

## Fix

Refused connections, timeouts and proxies' errors are retried. A renewal continues until it succeeds or is refused, and the next one is
scheduled from its start.

## Rejected options

More renewals per TTL only narrow the gap.

## Tests

`renew_as_soon_as_the_node_accepts_connections` in `branch_run.rs`, in virtual time.

## Cost

With an unreachable URL, `branch run` fails after 30 s instead of at once.
