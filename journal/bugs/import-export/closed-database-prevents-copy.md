# Another role's closed database prevented a copy

**Found by** a model tester of copies. `--detach` failed if a database with `ALLOW_CONNECTIONS false` belonged to a role of which `postgres` was no member.

**Cause.** The copy opens such a database on its temporary fork, which only the owner's members may do.

**Fix.** It first grants itself that role, on the fork.

**Test.** `copies::copy_the_closed_database_of_another_role`.
