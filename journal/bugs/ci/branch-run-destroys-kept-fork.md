# `branch run` purged a fork whose TTL was removed

Found by a model tester of users' workflows.

## Symptom

After `branch update --no-ttl`, the next renewal restored the TTL, so the final deletion was permanent.

## Cause

The renewal was an unconditional `PATCH`.

## Fix

The renewal and the deletion send the precondition `has_ttl=true`, so such a fork stays.

## Rejected options

A `GET` before each renewal races with the update.

## Tests

`keep_a_fork_whose_ttl_was_removed` in the `operations` tests.
