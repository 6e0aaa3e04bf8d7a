# A fork's role password also opened its protected parent

Found by a model tester of access control. A job logged in as `shop~job~~app`, changed the user name to `shop~main~~app`, and deleted the rows of `main`.

## Cause

A verifier is part of the branch's pages, and nothing recorded on which branch it was set.

## Fix

The server's library stores an origin with each password: the token, the creation times of the tenant and the branch, and the branch's protection.
A login refuses an inherited password if its branch was protected, or if a branch between the two is. Creating or starting a fork writes nothing for this.

The first version followed today's parent names. A model tester found that a recreated or reset ancestor then disabled a password, and that a deleted one enabled a protected branch's.
The login now looks up the origin's branch itself, and follows only parents with the recorded ID. A protected branch between the two is missed once a branch below it has been deleted.

[Protection epochs](../../decisions/protection-epochs.md) have since replaced the walk of parents.

Branch IDs lost against creation times, because a restore assigns new ones.

## Test

`passwords::refuse_passwords_of_a_protected_parent`, `keep_inherited_passwords_after_changes_of_ancestors` and `keep_own_passwords_after_a_restore` in `tests/system/postgres`.

## Cost and limits

A role's login takes one more lookup in the catalog, and one for each ancestor if it has an unprotected branch's password. Neither was timed.
Each role with a password has a second file.

A password that an earlier release with role logins set has no origin. The catalog stores the time of each tenant's upgrade, and such a password counts as set
on every branch that precedes that time. It therefore still opens the forks that existed then, on which an
application depends.
