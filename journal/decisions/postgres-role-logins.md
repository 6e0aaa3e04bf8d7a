# Passwords of PostgreSQL roles

Only tokens could log in, and both of their roles bypass row security. An application that changed only its URL lost its
policies without an error. A role needs SCRAM, and a client without a credential must not be able to start instances.

| Option | Result |
|---|---|
| Relay SCRAM to the server | Not built. Each failed login would start an instance |
| Parse `pg_authid` from the branch's pages | Not built. The persisted heap lacks the changes that are only in the WAL |
| Keep verifiers in the log's catalog | Not built. Forks at a position, resets and backups would each need their own rule |
| One file with all verifiers | Not built. Creating n roles would write n² entries |
| **One file for each role in `pg_wal`** | Chosen. It is committed with the WAL, so forks, resets and backups carry it, and any query node can read it |

A file and a commit record cannot be written atomically. A marker file is therefore absent during the commit, and a login
that finds no marker has the owner rewrite the files. Branches of earlier releases take the same path. The backend still
compares the matched verifier with `pg_authid`, which also enforces `VALID UNTIL`.

A fork inherits its passwords, so that an application runs on it unchanged. Its verifiers would permit offline guessing of
the parent's passwords, so only the tenant token reads them. Encrypting them was rejected, because dumps and backups would then need a key.

## What a review found

| Finding | Fix | Option that lost |
|---|---|---|
| A write token's trigger copied the verifiers when the tenant token inserted a row | Only `pg_dumpall`, which runs none of a tenant's code, reads them, and a session that asks for it | Permitting top-level queries: a view or a policy becomes part of one |
| Statistics of an earlier release kept verifiers until a role's first login, and at every earlier position. The planner also passed them to a tenant's operator | The library refuses `pg_statistic` while it has them, and gives the planner none | Deleting them at each start: it writes to every fork, and a later copy of `template0` samples them again |
| A role that set `pagefork.read_only` read every large object | The proxy always sets it | |
| A token could test guesses for the password of `postgres` through `pagefork.login_verifier` | The proxy refuses that name | |
| A role could replace its own stored `app.org`, which a stock server refuses | The privilege goes to `postgres`, not `PUBLIC` | |
| A login with a fork's own password gave an address its own limit, also after a reset to the parent's password | The limit's key has the verifier instead of the branch | |
| Logins with ever new role or tenant names caused unlimited lookups | A limit for each tenant and address precedes the lookup | One for each address: behind a load balancer, one tenant would delay all |

## Times

The mean connection time of 50 logins with `pgbench -C`, to a running instance without TLS. Each ran once on an optimized build of commit 2549bae0, at a load average of about 100 on 32 cores.

| Roles with a password | Token | Role's password |
|---|---|---|
| 1 | 17.0 ms | 16.4 ms |
| 1,001 | 19.6 ms | 19.2 ms |

Creating the 1,000 roles in one transaction took 11 s.
