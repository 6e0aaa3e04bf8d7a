# A rebuilt cluster accepted the rotated first admin token

**Found by** a model tester of the operator's tools. The first admin token is rotated, and the cluster is rebuilt on empty directories with the same join secret. The old token works again.

**Cause.** `cluster init` derives that token from the join secret, before any node exists.

**Why the nodes cannot fix it.** Take two executions:

1. `cluster init` writes the secret and the token. The nodes start on empty directories.
2. The same, and the token is rotated. Every directory is emptied, and the nodes start again.

The nodes have the same files, arguments and messages in both. The manual's first deployment needs the token to work in the first, so it works in the second.

| Option (reasoned) | Why it lost |
|---|---|
| Salt the first admin key with the bootstrap ID | The file that `cluster init` writes would never work, which breaks every deployment that follows the released manual |
| Let the first token expire, or bind it to a founding soon after `cluster init` | A rebuild with an unrotated token, as before a restore, would lock the operator out, and an early rebuild would still revive it |
| Record the rotation beside the secret file | That file is often read-only or provisioned anew, and new machines lack the record |

**Fix: the first option after all.** A rebuild after a disaster is likely to reuse the secret, and a first token is often rotated because it has leaked. That outweighs one more command in a new deployment.
`cluster init` writes only the secret, and `key recover` prints the token. The founding is a new controller command, so old logs replay to their old keys.
The controller returns no keys before that command has applied.

**Test.** `refuse_the_admin_token_of_a_former_cluster_with_the_same_secret` in `tests/system/cluster/deployment`.

**Review.** Clusters of 1f8eafa and 94ad23a kept their admin and tenant tokens in an upgrade. A forced recovery of an upgraded cluster, after every controller had lost its whole state,
salted the admin key. The old token was then refused, and the controllers' current one worked. That is the safe outcome, because the lost state may have held a rotation.

**The reproduction scripts of earlier releases** read the file that `cluster init` no longer writes. [A patch](rebuild-revives-first-admin-token.patch) makes their seven support files call `key recover`.
Apply it with `patch -p1` in a copy of the scripts' directory, and set `PYTHONPATH` to that copy. It also adapts two scripts:

- `rotated_admin_token_still_works` allows 120 s for its rotation, which [now takes 60 s](rotated-admin-token-still-works.md).
- `upgrade_breaks_idempotent_fork` accepts [the refusal after an upgrade](../replication/retry-after-upgrade-reaches-new-tenant.md), and checks that the fork exists once.

Seven scripts passed with it, on a development build. They cover every support file but that of the audit.
The patch also gives the backup scripts the new number of the listing request that three of them intercept.
