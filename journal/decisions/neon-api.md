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

Such a login makes the node derive SCRAM's keys before it knows the client, so failures count against the same limit as the lookups of role logins. Only signing keys complete a token.

## Pooled URLs

Both clients derive a pooled URL only by replacing the endpoint's ID in `host` with `ID-pooler`.

| Option | Result |
|---|---|
| A `host` without the ID, as in ae7a9c49 | `--pooled` silently gave a direct connection |
| Pool every such URL | Not built. Migration tools need the direct one |
| `ID.HOST`, read from the TLS server name | Not built. It needs wildcard DNS and a wildcard certificate |
| **`HOST:PORT?options=endpoint%3DID`** | Chosen. Both clients pass `host` to `new URL()`, which keeps the query. The node removes the option. The cost is that the action's `db_host` is no host name |

## Restores that preserve a branch

The first version forked and then reset. A model tester found that the fork got the tenant's default TTL, stayed after a failed reset, and could lack the last commits. Now the replaced
timeline is undeleted under the new name. A fork remains only for callers and branches that cannot undelete.

The unmodified action 6.1.1 created and reused a branch with a `fork` token. Its `db_url` was direct and its `db_url_pooled` pooled, and both sessions ended 1.7 s after the key's revocation.
It is in no package registry, so the tests only repeat its requests.

## Tokens

The password is a new `write` token for the one branch. Returning the API key would put a credential for production into each preview deployment.
It expires after 7 days. Even a listing of roles creates one, and without an expiry those would fill the tenant's list of tokens.
