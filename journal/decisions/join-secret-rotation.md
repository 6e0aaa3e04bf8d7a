# Replacing the join secret

## Problem

One secret gave the nodes' TLS key, the cluster's ID in every data directory, the token keys and the baton key. After a leak, the only remedy was a new cluster and a restore.

## Options

| Option | Result |
|---|---|
| The controller distributes the new secret | Not built. The holder of the leaked secret is a member, and would receive it |
| Derive everything from the new secret | Not built. Every token would end at once, and every identity file would change |
| Three steps with restarts: trust both, present the new key, trust only the new key | Not built. Three rolling restarts |
| **Only the TLS key changes, nodes reload the file, and each connection negotiates its key** | Two copies of a file, and no restart |

The first secret stays in the file, and still derives everything but the TLS key. Each token key also has a random salt that only the cluster holds,
so keys that are rotated afterwards are unknown to the holder of the old file.

A client tries its keys from the newest, and names each in ALPN. A server answers an unknown key with its newest certificate. That gives the command positive
evidence that a node refuses the old secret, where a closed connection could also be a crash.

## What the design review found

- A file with one secret on each line would, when half copied, hold only the leaked secret, and a node would trust that again. The rotated file is JSON, and no prefix of it is valid.
- The baton key does not change, and a baton's pragmas ran without the authorizer. A holder of the old secret and of any token could have set `hard_heap_limit` for a
  whole node. Changing that key would fail every open HTTP stream, so batons are checked when they are decoded instead.
- Connections that use the old key must close, or an intruder keeps the one that it has. That ends PostgreSQL sessions that are forwarded between query nodes.
- The fault review found that a node would reload the original file, as a configuration manager would restore it, and trust the leaked secret again. A running node now refuses that.
- That check first compared the secrets in the two files. A model tester showed that it still accepted the original file between the two steps, and then refused the final one, so the node stayed
  outside the cluster. The file now counts its changes, and a node loads any later one.

The simulator has no TLS, so `fault-test --rotate-secret` tests this on real processes.
