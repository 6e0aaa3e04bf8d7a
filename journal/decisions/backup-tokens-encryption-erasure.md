# Tokens, encryption and erasure in backups

After a trial recovery, every old token got 401, so each customer would have had to deploy a new one. Backups were readable by whoever could
read the bucket, and a purged customer stayed in them. Only the chosen options were built.

## Tokens

A token names a signing key, a tenant ID and possibly a branch ID. A restore changes all three.

| Problem | Option | Result |
|---|---|---|
| The key | Store the key in the backup | Rejected: a reader of the bucket could sign tokens of the live cluster |
| | Store the old keys with each restored tenant | Rejected: `key retire` would need a record for each tenant |
| | **Store its ID and salt, and derive it from the same join secret** | Chosen. The new cluster lists it as an imported key. Only an encrypted location gets the salt, because a leaked and retired join secret still derives token keys |
| The tenant ID | Keep it | Rejected: it contains a partition, and may be in use or purged in the target |
| | Find the tenant by name | Rejected: the tokens of a purged tenant would open its successor |
| | **The tenant lists the cluster and tenant IDs of its sources** | Chosen. A query node looks that up once for each token. An imported key opens no other tenant, so a `backup` token gains nothing by importing one |
| Branch IDs | Keep them, and begin the new tenant at the old LSN | Rejected: after a forced recovery, that LSN is in the range that marks a recovered tenant |
| | **Add an offset above every LSN** | Chosen. One number translates every token, and a second restore takes the next range |
| A key's ID in the new cluster | The next version of its keys | The first design. A password stores the ID of its token's key, so each further restore would need a table of former IDs |
| | **A hash of the key's cluster and ID** | Chosen. It is the same in every cluster that imports the key |
| The admin token that created a token | Import the old cluster's revoked admin keys | Rejected: every cluster numbers its admin tokens from 3, so a revocation in either cluster would end the other's tokens |
| | **Replace that creator's ID by a hash that includes its cluster** | Chosen. A revoked one is then an ordinary revoked ID of the tenant |
| A tenant that was restored before | Keep no tokens if a newer backup has another tenant of the name | The first design. After one recovery, no restore to an earlier time kept tokens, and it still revived the passwords that the restored tenant had disabled |
| | **Add the revocations of each tenant that lists the source as an origin** | Chosen. It covers the location's newest copies, and the cluster's live and deleted tenants of that name |

Keeping tokens is an option, because it revives those that were revoked after the last backup. Tokens and passwords use one set of revocations: the union
of the restored copy, the newest copy and the cluster. So a restore to the time before an intrusion does not undo the revocation that followed it.
A password names its token under the source's IDs. The catalog translates it at each login, so a revocation after the restore still disables it.

A model tester of the first design compared 144 combinations of token, branch and statement before and after two restores, and found them equal. It also found that a second
`restore --keep-tokens` imported a retired key again. A retired imported key now stays in the list.

A second model tester revoked a token, a creator, an admin token, a generation and a signing key in nine graphs of restores between three clusters. Four graphs revived some:

| Graph | Cause | Fix |
|---|---|---|
| A and B are restored from one source, A revokes, and B's backup is restored; or the source itself revokes later | Only the successors of the restored tenant counted | Every tenant with a common origin counts |
| A second cluster revokes an admin token of the first, and the tenant returns to the first | The revoked ID stayed a hash, and the tokens had their original creator again | Revocations are collected under each origin's IDs, and translated once |
| A second cluster retires a key of the first, and either backup returns to the first (two graphs) | A cluster imports nothing about its own keys | The restore fails. Retiring the key there would end the tokens of tenants that are not restored |

A third model tester found that a key came back in a cluster that had never imported it while it was valid, and so had no retired entry for it. Any backup of a cluster that still listed the key added it.
Every import copies all valid keys of a cluster, so a list with a later key of that cluster and without the earlier one proves its retirement. Imports now apply that proof in both directions, with no new stored field.

## Encryption

The commands use AES-256-GCM from `aws-lc-rs`, which TLS already needs. A restore reads ranges of packs, so each block is its own message.
A streaming format for whole files would need a request for each pack's header. The CRC covers the ciphertext. Otherwise a wrong key would look like
damage, and `create` would answer with a full backup under that key. A command with a key refuses plain objects, so a writer to the bucket cannot
substitute one.

## Erasure

| Option | Result |
|---|---|
| Destroy a key for each tenant | Not built. It covers only encrypted locations, and a tenant's objects already have their own directory |
| Rewrite every root and point | Not built. A week has 120,000 points, and objects would no longer be immutable |
| **Write a record that hides the tenant, then delete its directory** | Chosen. With 40,000 tenants and one backup on a tmpfs, it took 0.13 s. The name stays in the roots |

The record names the backups and followers to which it applies. A record for all time would silently hide a live tenant from every later backup.
