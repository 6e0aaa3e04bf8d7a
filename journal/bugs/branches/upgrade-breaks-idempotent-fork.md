# An upgrade turned a fork's retry into an error

Found by a model tester of backups and upgrades.

## Symptom

0.1.0 applied a fork with a key. After the upgrade, its repetition got 400 for a reused key.

## Cause

A request's hash covers its encoded record, and forks and undeletes had moved to new variants.

## Fix

The query node also accepts the hash of the record's former variant.

## Rejected options

A new, stable encoding would have to accept both former hashes as well.

## Tests

`idempotency::replay_a_fork_of_the_first_release` in the REST tests. `idempotency::keep_the_outcomes_of_earlier_rules` in the catalog's tests covers the
migration of outcomes.

## Cost

A keyed request that gets 400 from the catalog takes one more lookup.
