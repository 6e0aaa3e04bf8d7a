# A rotation after a forced recovery issued a revoked token again

Found by a model tester of the operator's tools.

## Symptom

A forced recovery lost two rotations. The next one returned the token that the second had revoked, and the second's token stayed valid too.

## Cause

A rotation's token is a function of its generation, which was used again. Later generations than the catalog's were accepted.

## Fix

The first rotation after a recovery skips 4,096 to 8,191 generations, or half of those that remain. From then on the tenant accepts only its
own generation. A tenant of an earlier release counts as recovered, since nothing records whether it was.

## Rejected options

- Skipping at the recovery would revoke every token of the partition.
- A generation has 16 bits of the token's ID, so it cannot continue from the time as LSNs do.

## Tests

`token_rotation::revoke_the_tokens_of_rotations_that_a_recovery_lost` in the catalog's tests.

## Cost

Each skip uses some of a tenant's 65,535 rotations. A generation can still repeat if a
second recovery loses the skipping rotation and later ones reach the same value.

## A recovery that loses more rotations than it skips

A model audit lost 8,200 rotations, and the next one returned a revoked token. A tenant may now rotate 2,048 times in a window of seven days. A disk that is younger than
that lacks at most two windows, which the skip covers. `reissue_no_token_after_the_loss_of_many_rotations` failed before. A tenant at that rate would use up its generations in 32 weeks anyway.
