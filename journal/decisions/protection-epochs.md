# Protection epochs decide which branches a password opens

## Problem

A role's password is part of a branch's pages, so every fork has it. A login walked the branch's current parents, with one lookup each, to learn whether the password had
passed through a protected branch. Model testers showed that a deleted or reset branch on that path, or a fork without a parent, hid the protected one.
The walk also ended at 16 ancestors, which refused inherited passwords in a stack of 30 forks.

## Options

| Option | Assessment |
|---|---|
| A new epoch for each fork of a protected branch, and a login compares two epochs | The first plan, and O(1). But protecting a branch also disables its passwords on its existing forks, which two tests and the manual promise. Equal epochs cannot show that |
| The same, and a protection renumbers all descendants | One record would visit up to a million timelines, and disable the descendants' own passwords on their forks |
| The timeline's ID or creation time as the epoch | A restore assigns new IDs, and one log entry creates many timelines at one time |
| A counter along the ancestry, and a scan of the timelines up to the password's epoch | Chosen |

## Design

A fork, and a reset from another branch, increment the parent timeline's epoch, and record in one bit whether the source was protected. A password stores the epoch of its session.
The catalog follows the ancestry of timelines, which no deletion or reset changes, until it reaches that epoch. It refuses at a set bit, and at a timeline whose branch is protected now.
A timeline that outlives its branch's reset keeps that branch's ID for this.

A role's login now needs one lookup for this check instead of up to 19. The scan is in memory, and as long as the number of timelines between the login and the password. It was not timed.
The epoch fills 4 bytes of padding, so an idle timeline keeps its 144 bytes in memory. In a snapshot it adds 2 bytes up to epoch 63, and 3 up to 8,191.

No upgrade step is needed. Earlier timelines have epoch 0, and a new password can reach another branch only through a new timeline, whose epoch is higher.

## Passwords of earlier releases

They have no epoch, and the purged timelines of those releases do not name their branch. If a protected branch is new enough to have such a password, the login refuses it unless its path is certain.

The former walk served as an oracle in 200 random histories with an upgrade, resets, purges, undeletes and forced recoveries.

| Version of the rule | Former refusals that became acceptances | Former acceptances that became refusals |
|---|---|---|
| Follow only the ancestry of timelines | 50 of 47,471 checks | 1,162 |
| Also refuse if a recorded parent has left that ancestry | 0 of 120,132 | 2,743, of which 342 had been leaks |

In the 50, the password had not passed through a protected branch, and the former walk had refused in doubt. The second rule was kept, so that an upgrade opens no branch
while a protected one may have the password. It locks out 2% of these logins until their password is set again. A tenant whose only protected branch is a `main` that was never reset loses none.

## Tests

`passwords::refuse_exactly_the_passwords_that_passed_through_a_protected_branch` of the catalog compares 400 random histories with a model of each password's path.
It found that one undeleted copy of the origin could be protected without effect on a password of an earlier release. That remains, as before, where the password has returned to its origin or the fork's parent is the origin.
