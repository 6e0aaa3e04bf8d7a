# Positions between a fork's history entries could not be forked

Found by a model tester of the fixes to the catalog and backups.

## Symptom

A fork with a name that had never been used gave 410 for the LSNs between its fork point and its creation.

## Cause

[An earlier fix](position-before-branch-creation.md) refused them on every timeline, and the simulator's model had been changed to accept that.

## Fix

A tenant records the LSN and time at which each of its last 1,024 released names lost a timeline, for the retention period.
A fork refuses only the positions up to its
name's last release. Up to 4,096 evicted names keep only their hash, and share an upper bound.
One bound applies to every name after that set overflows, and another to the time before an upgrade or a forced recovery.
The model accepts a refusal only under a name that had another timeline, or before a release of that name that may have been evicted.
It requires it where that timeline is known to have had the position.

## Rejected options

A record of every purged name grows without bound. Applying the evicted releases' bound to every name failed the fault test.
Consulting the records at each read would let later evictions shorten the history of an existing branch.

## Tests

`resolve_positions_at_which_the_name_had_no_other_timeline` and `refuse_positions_of_an_expired_name_after_its_eviction_or_an_upgrade` in the
catalog's tests, and the simulator.

## Cost

Two index entries for each recorded name. A fork with refused positions allocates its commit state at once. Positions below the two bounds are
refused for unused names too.

Seed 68 of the simulator's `scripts` mode then found a refused time at which the timeline did have its name: the ranges of its reset and of
its later undelete had been merged. Up to 16 of them now stay apart. `resolve_a_time_between_a_reset_and_its_timelines_undelete` failed
without that.

## A regression: refusing the positions under every name

A model tester of the fixes to PostgreSQL found it. To make the answer independent of upgrades and of other names,
1704314 refused every position between a fork point and the fork's creation, and between a last commit and an undelete. It also changed the manual and the model.
That broke the promise of retention in ordinary use, and `pagefork fault-test --duration 5` failed 5 of 5 runs. The rule above is restored, with two additions:

- A generated name contains its fork's LSN, so only a client that chose such a name in advance can have released it. One more bound records those
  releases. Branch jobs with generated names are therefore unaffected by the overflow.
  `refuse_positions_of_a_generated_name_only_if_a_client_used_it` tests both sides.
- The model also requires the refusal after an undelete into a reused name, and forbids it for a time between the fork point and the creation of an unused name.

`resolve_positions_before_an_undelete_under_the_same_name` covers the plain undelete.

## Rules V5: an archive of the retention period's releases

A tenant with a fifth of 1.5 million jobs a day passed 1,024 releases in five minutes, so the overflow was its ordinary state. A fixed table of upper bounds,
indexed by the name's hash, only moves the overflow. Resolving every position after an overflow would turn a refusal into another branch's data.

Releases beyond the 1,024 now go to an archive in the [packed encoding](../../decisions/deleted-branches.md), by the name's hash. It has generations that expire whole, so it
needs no second index by time, and a fork searches only those after its fork point. It holds six times `max_branches` names. A generated name needs no entry,
because it contains its timeline's ID. `resolve_positions_of_an_unused_name_before_many_deletions` was an expected failure before.

A name still counts as reused before the upgrade from 0.1.0, which recorded no names, before a forced recovery, which loses the last ones, and before the
archive's oldest entry. The data stays readable at the fork point or the last commit.
