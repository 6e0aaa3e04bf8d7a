# A partitioned query node accepted a rotated admin token

**Found by** a model audit of the known failures. A query node and two of three log nodes are partitioned from the controllers. The rotation returns `"confirmed": false`, and the old token still commits there.

**Cause.** A majority of one log partition renews the [key lease](../../decisions/key-rotation.md).

**Why no fix keeps both promises.** Take two executions:

1. Every controller and the third log node crash.
2. They are partitioned from the query node and the two log nodes, and the admin token is rotated on their side.

The query node and its log nodes receive the same messages in both. In the first, the manual promises that the admin token keeps working on known tenants, for any length of time. So it works in the second.

| Option (reasoned) | Why it lost |
|---|---|
| The admin token needs a lease from the controller | Withdraws that promise, and retired signing keys would need the same for every tenant token |
| Refuse a rotation that cannot be confirmed | The old token then works on every node, instead of on the partitioned ones |
| Query nodes and log nodes pass keys to each other | Helps only if some link crosses the partition |

**Fix: the first option after all, for the admin token alone.** A leaked admin token reaches every tenant, and no application needs it during an outage. A query node reads the keys
from the controller every 5 s, and accepts the admin token for 60 s from the start of that read. A rotation that a log partition does not confirm waits for those 60 s, less its overlap.

**Exempt.** Status and metrics, which an operator needs most in that outage. Also a PostgreSQL commit that began under the lease, because other sessions' commits wait behind its WAL.

**Tests.** `crates/query/auth/tests/token_leases.rs`, and `refuse_token_that_was_rotated_while_node_was_away` in `tests/system/api/access`.

**Cost.** One request for each query node every 5 s, and one atomic load and clock read for each check of a token.

**Review.** With all controllers down for over 60 s, `cluster status` and both metrics endpoints worked with the admin token, also after a restart of the query node.

**Partial partitions.** The proof above needs a complete partition. A log node without a controller already read the cluster map, which has the keys, from its peers. It now also asks all other
log, storage and query nodes, eight in each round, so the keys cross through any node that reaches both sides. `pass_keys_across_a_partial_partition` in
`crates/testing/simulator/tests/faults/token_keys.rs` failed before that. It costs nothing while a controller responds.

**Why a replaced signing key gets no such lease.** A review proposed one. After a rotation, every token that applications hold is signed by the replaced key, until each is reissued. In the first execution above,
those tokens must keep working for any length of time, and the query node cannot tell it from the second, in which the key is retired. A lease would therefore stop all applications 60 s into any outage of the controllers
during that period, which can last months. It would also miss a key that is both replaced and retired during the cut. Refusing the retirement instead would keep a leaked key valid on every node. So the retirement
applies wherever it can, and fails with `outcome_unknown` until every partition has it. `tests/known_issues/partitioned_node_accepts_retired_key.py` shows the rest.
