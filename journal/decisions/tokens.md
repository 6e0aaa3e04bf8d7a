# Tokens and tenant names

## Problem

Every request carries a token and names a tenant: about 150,000 a second at the target rate of branch jobs. The controller
owns tenant names, but must not be on the path of a read, commit or fork. A name can be deleted and created again, and the
successor must share nothing with its predecessor. Revocation must reach open connections within 5 s.

## Token format

| Option | Cost per request | Verdict |
|---|---|---|
| Random tokens, stored in the catalog | Reasoned only: a lookup before the request can be routed, a log record per token, and state that grows with every CI job | No |
| JWT, EdDSA | 31 to 35 µs to verify (an earlier measurement of the same library): 5 cores at the target rate | No: every node holds the join secret, so a public key protects nothing |
| JWT, HS256, verified every time | 3.8 to 4.8 µs, cache insertion included: 0.6 cores | |
| JWT, HS256, cached | 170 to 187 ns | **Chosen** |

The last two rows are `Authenticator::authenticate` on one thread, three runs each: 20,000 new 217-byte tokens, then
1,000,000 calls over 500 of them. The machine's load average was above 100. Contention between threads was not measured.

The token holds tenant ID, tenant name, token ID, scope and expiry. The query node compares the name with the URL and uses
the ID, so it needs no directory, and a predecessor's token reaches only the deleted ID. The cache holds claims and not
decisions: expiry is compared on each use.

Scope and revocation are checked by the catalog. Every transaction already asks it for the head or commits through it, so
the check adds no message, has no window of staleness, and needs no list pushed to query nodes. The price: a revoked ID
stays in the catalog for the life of the tenant, and tokens cannot be listed.

A first draft used the bare token ID as the public ID. Because nothing is stored, revoking a mistyped ID would have
returned 204 and left the leaked token valid. The public ID now ends in a checksum over the token ID and the tenant ID.

## Names for the admin token

The admin token has no tenant ID, so the name must be resolved. All options were reasoned about, not measured.

| Option | Why not |
|---|---|
| Ask the controller on each request | Fails while the controller is down |
| Trust a mirror of the directory | After delete and create, another query node uses the old ID until its mirror catches up |
| Mirror, and retry when the catalog rejects the ID | **Chosen for REST**: no extra message |
| Mirror, and confirm the ID at the catalog first | **Chosen for SQL**: a Hrana pipeline reports errors per statement and cannot be retried as a whole. One more round trip, for the admin token only |

Both rest on one rule: an ID keeps its name for life, so an ID that the catalog accepts is the right one. The protocol
first allowed restoring a tenant under a new name. With that, a stale mirror would have sent the administrator's writes
for the new `acme` to the old one, now live under another name. The feature was removed.

The mirror was first in memory only, so a query node that restarted while the controller was down could not serve the admin
token. It is now also a file, which is as safe as any other stale mirror. Rotation is in [key-rotation.md](key-rotation.md).

## Tokens of the first release

They record no creator, and no token is stored, so nothing can tell which token created one. Refusing them all would end every
application's access at the upgrade. Revoking them all with any one token would do the same at an unexpected time. They stay valid, and
the upgrade step is one `token rotate` for each tenant whose tokens have created others.
