# Importing roles took quadratic time

**Found by** a model tester of other systems' bug reports. A `pg_dumpall --roles-only` of 200 and 2,000 roles took 2.7 and 93 s.

**Cause.** `postgres` became a member of each new role, and after each change of a role the server lists its memberships again.

**Fix.** The import merges each `ALTER ROLE ... WITH` into its `CREATE ROLE`, which checks no membership, and joins the roles at the end. On version 15 that is one `GRANT`. Later versions check the grantor for each role of a `GRANT`,
so there the library inserts the memberships, for roles that the session could grant itself.

| Roles | Seconds on 15 | The instance's CPU | Seconds on 18 | The instance's CPU |
|---|---|---|---|---|
| 200 | 0.9 | 0.18 | 0.9 | 0.22 |
| 2,000 | 9.7 | 1.35 | 11.3 | 2.29 |

These are single runs on a busy machine. From version 16 on, the server still lists the memberships for each `GRANT` between imported roles and each `ALTER ROLE ... SET`. A detached copy and an upgrade create their roles as before.

**Test.** `dumps::join_imported_roles_at_the_end`.
