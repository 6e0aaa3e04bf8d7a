# Neon's API

Teams that come from Neon have pipelines that call `neonctl` and Neon's create-branch action. Both need 13 routes, and both build the connection string themselves from a host, a role and a password.

The routes are a client of the REST API inside the query node, like the diff route. Handlers beside the REST API's own would save a few requests in memory, but would have to repeat its admin roles, audit
events and admission.

## Selecting the branch

Neon selects a branch by its host name. The action takes the user name from its own input, and `neonctl` adds `channel_binding=require`, with which libpq sends no cleartext password.

| Option | Result |
|---|---|
| A host name for each branch | Not built. Every cluster would need wildcard DNS and a wildcard certificate |
| Create a role with a password on each fork | Not built. It would start an instance and write to the branch, and a reset would end the URL |
| **The password names the branch** | Chosen for `neondb_owner`, so the action's `role` stays unchanged |
| **The user name has the token without its signature** | Chosen for `neonctl`. The node signs those claims again, and so knows the password that SCRAM must prove |

The clients derive a pooled URL only by editing the host name, so theirs is a direct one.

The password is a new `write` token for the one branch. Returning the API key would put a credential for production into each preview deployment.

## Figures

On a busy machine, `neonctl` took 0.5 to 0.7 s to create a branch, 0.6 to 0.7 s for a connection string, and 0.7 to 0.8 s to compare two empty schemas, in three runs each.
The unmodified action 6.1.1 created a branch in 0.39 s and reused it in 0.23 s, with a `fork` token, and `psql` connected to its `db_url`. It is in no package registry, so the tests only repeat its requests.

`POST /sql` with `curl` took 126 ms for one row, and 171 ms for 100,000 rows (4.5 MB). Each ran once on an optimized build of commit 2549bae0, on a busy machine.
