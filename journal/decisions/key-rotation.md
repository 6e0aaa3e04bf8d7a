# Key rotation

## Problem

The admin token and the signing key were functions of the join secret, so neither could be replaced. A rotation must apply
within 5 s on every query node, but checking a token must not need the controller, and must stay a cache lookup. The hard
case is a query node that misses the rotation: it is down, paused or cut off, and the controllers are down when it returns.

## Where the keys live

All options were reasoned about, not measured.

| Option | Verdict |
|---|---|
| A file on each query node | Not live, and nothing makes the nodes agree |
| The cluster map alone | Free distribution and a disk cache, but a node that missed the update accepts a retired key for as long as the controller is unreachable |
| A lease from the controller | Safe, but every tenant stops when the controller does |
| The key's ID in every request, checked by the catalog like a revocation | No window at all, but each partition needs the change as a record, and the routes that use only the controller are not covered |
| The map, and a 4 s lease from the controller or from a majority of any one log partition | **Chosen** |

Log nodes already cache the map. A rotation is acknowledged once a majority of every partition has it, so any majority that a
query node reaches later includes a node that knows. A query node that reaches no majority could not serve data anyway, so
failing closed costs no availability. The price is one small request per query node and second, and a request to every log
node while the controller is down.

The wait for the log nodes is bounded at 3 s, and then the rotation succeeds regardless. Returning an error would lose the new
admin token after the old one has ended. So a gap remains: a whole partition's majority misses the rotation, a query node misses
it too, and that node cannot reach a controller. One network partition is enough for that, and at first the caller was told
nothing: only the node's log had a warning. The options were reasoned about:

| Option | Verdict |
|---|---|
| Refuse to rotate while a partition is unreachable | Blocks the response to a leak during any outage |
| Take the lease from every partition instead of any one | Without a controller, one partition's outage would stop all tenants |
| Rotate, and say that it is not confirmed | **Chosen.** A rotation returns `confirmed: false`, and a retirement, which can be repeated, fails until it is confirmed |

A token that names a newer key than the node knows makes it refresh before it refuses, so a new token works at once on every
node. Refreshes are at least 20 ms apart, which bounds what forged key IDs can cause.

Measured on a development build and a busy machine, with the default local cluster and two query nodes over TLS, 20 rotations of
the admin token: the request took 58 ms (median; at most 67), most of it one 50 ms interval of polling the log nodes. The other
query node refused the old token 0.9 ms after the response (at most 7), which is one request's time.

## Salts

Deriving key `n` from the join secret and `n` would need no state but a counter. Then rotation would protect against nothing
that leaks the secret, such as a backup of `/etc`. A rotated key therefore also depends on a random salt, which is only in the
map. The way back in for a lost admin token follows: the secret plus access to a controller's port.

## A leaked tenant token

Revoking it was not enough: it can create tokens, and tokens cannot be listed. Storing each token's creator would give up
stateless tokens. Instead the top 16 bits of a token's ID are the tenant's token generation, and one record ends all earlier
generations and empties the revocation list. 48 random bits remain: with 100,000 revoked IDs, one new token in 2.8 billion is
born revoked.

`branch run` needs a token for one fork, and CI should hold only a `fork` token. So a `fork` token may create tokens for its own
forks. They carry its ID, so that revoking it leaves nothing behind.

## What the test for secrets found

clap quoted a token that was passed as an argument by mistake. REST errors quoted names, and so tokens passed as names; both are
now redacted. tungstenite's source shows that it logs whole messages at trace level, the `hello` with its token included, so that
level is never enabled for it.

## Not fixable at the server

`@libsql/client` decodes the path of its URL, and resolves `v2/pipeline` against it. For `/db/t/a%2Fb` without the trailing slash
it sends `POST /db/t/a/v2/pipeline`, which is also the correct request for `/db/t/a/`. Two options use the catalog instead of the
request, and both were rejected. Refusing the URL of `a` while some `a/b` exists lets anyone who forks `main/x` stop production.
Forbidding `a` beside `a/b`, as Git does, refuses a valid Git name whenever a deleted Git branch's database is still alive. The
`url` that the server returns writes the slash as `~`, and is safe.

## Removed log nodes

A model tester suspected that removed log nodes which keep running confirm old keys to a query node with a stale map. In two runs, a query node was paused
while all three were replaced and the admin token was rotated, and then reached only them. It answered the old token with 503.
