# Positions between a fork point and the fork's creation resolved unpredictably

Found by model testers of the fixes to the catalog.

## Symptom

[An earlier fix](bug-position-before-branch-creation.md) refused these positions on every fork, although the manual promised every position between the
entries of a history. The second attempt refused them only under reused names, but also under any name after an upgrade, a forced recovery, or about
5,000 deletions. The simulator's model had been loosened to accept either answer.

## Cause

Two promises conflict. A read at P never returns other data than that of P, so a name that had other data at P must refuse it. Every position between
history entries can be forked, so it must not. The second attempt limited the conflict to reused names, with a record of the last 1,024 released names and
4,096 hashes. No such record can be complete: earlier releases kept none, a forced recovery loses its end, and branch jobs release millions of names within
one retention period.

## Fix

A branch has no position at which it did not exist. The LSNs between its fork point and its creation or reset, those between its last commit and an
undelete, and the corresponding times give 410, whatever its name was used for.

The first promise stays, because breaking it lets a reset to a time silently install the parent's data. The manual's second is corrected. That loses no
data: each refused position equals the fork point or the commit before it, and no history entry or `previous_lsn` lies in such a range.

`name_history.rs` remains only to replay the entries of the second rules version, where a refusal decides later LSNs. The third version empties it.
Undeletes of earlier versions keep the ranges that those recorded. After 16 undeletes without a commit, further ones extend the last range.

## Rejected options

Resolving all of them, as 35b8736 did, restores the wrong answer. Making a fork's `fork_lsn` its creation LSN closes the range only for forks at the head.

## Tests

`resolve_the_fork_point_and_each_position_since_the_creation_of_any_name` and `refuse_positions_of_another_timeline_between_a_deletion_and_its_undelete` in
the catalog's tests. The simulator knows each range's LSNs, requires the refusal inside it and forbids it outside. It allows both answers only for a time within,
or a lookup concurrent with, the request that bounds the range.

## Cost

A fork with a new name refuses these positions too. Each undelete stores one range. A deletion no longer updates two indexes.
