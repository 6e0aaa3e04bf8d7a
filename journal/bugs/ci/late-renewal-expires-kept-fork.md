# A delayed renewal deleted the fork that `--keep-on-failure` had kept

Found by a model tester of the connectors.

## Symptom

A proxy delayed one renewal while the command failed. The runner reported that the fork was kept for two hours, and it expired after `--ttl`.

## Cause

Nothing ordered the abandoned renewal and the update that keeps the fork.

## Fix

A renewal has the new precondition `max_ttl_seconds`, so it never makes the expiry earlier.
The first version compared the TTL as it was last set. A model tester found that a fork whose TTL a user had extended was then never renewed. It now compares the remaining time.

## Rejected options

Waiting for the renewal's response does not cover one that has timed out.

## Tests

`keep_a_fork_despite_a_delayed_renewal` and `renew_a_fork_by_its_remaining_ttl` in the `operations` tests.

## Cost

A field of `Pagefork-If`, and a variant in log entries. An earlier release's server refuses the renewals of a new `branch run`.
