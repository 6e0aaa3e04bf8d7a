# Positions between a fork's history entries could not be forked

Found by a model tester of the fixes to the catalog and backups.

## Symptom

A fork with a name that had never been used gave 410 for the LSNs between its fork point and its creation.

## Cause

[An earlier fix](bug-position-before-branch-creation.md) refused them on every timeline, and the simulator's model had been changed to accept that.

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
