# Setup keys

**Problem.** A hundred forks that built the same index stored 1.3 GB and took 57 core-seconds, and two failed on the tenant's SQL memory. Pages are shared only through ancestry.

| Option | Result |
|---|---|
| Deduplicate equal pages between siblings | Not built. It saves the bytes but not the SQL, and PostgreSQL's pages differ in their LSNs |
| The command line alone derives a branch name from the key | Not built. A test's `run` token sees that name as its fork's parent, and could create it after the expiry, with other data |
| One branch, whose TTL shows whether it is ready | Not built. A result near its expiry looks like a running setup |
| A record and state in the catalog | Not built. It needs a rules version, and a place in backups, moves and forced recoveries |
| **Two throwaways with reserved names, which the REST API derives** | Chosen. The catalog's unique names are the lock, and a TTL ends a killed holder's claim |

The result is a fork of the claim, which is then deleted. So a process that the setup left behind has no token for the result.
Completing needs the claim's timeline ID, because after an expiry the name can belong to another client's unfinished claim.
The names include the principal: a `fork` token can use only its own forks, and must not supply a more trusted token's data.

Two cases changed the first design:

- A migration tool can handle SIGTERM by stopping with status 0. A setup now counts as failed whenever the runner has received a signal.
- With a broken migration, a hundred waiting runs would each claim and fail in turn. After two failures of others, a run executes the setup on its own fork.

## Without a key

On d13ccc8c, 64 and 200 forks that built the same index at once all succeeded, in 22 and 57 s on a busy machine. The queue for SQL memory already admits them a few at a time, so nothing was added.

## Checks

A model tester killed and paused runners, killed the log and query nodes beside eight waiting runs, and reset the parent during a setup, on both engines. No failed or foreign setup was used.
A reset of the parent fails the run that holds the claim. A token's revocation during a setup was not tried.
