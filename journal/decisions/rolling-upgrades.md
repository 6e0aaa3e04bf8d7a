# Rolling upgrades

## Problem

Every upgrade stopped the cluster, and the first start of a new binary made the directory unreadable to the old one.

## Decision

0.2.0 has only cluster version 1. It holds what a later release cannot add to it afterwards: the version in the map, the refusal of a node or a directory that does not
fit, and `cluster finalize`. The rules for that later release are in docs/internals/architecture.md. No code encodes two versions yet, because nothing differs.

| Option for `finalize` | Result |
|---|---|
| Raise the version when the heartbeats show that all nodes support it | Not built. A node can be rolled back between its heartbeat and the entry. It would acknowledge new commands as opaque bytes, and fail when it applies them |
| Exchange the active version in each handshake | Not built. Open connections would have to close at the change |
| **Each node first writes the version to its directory** | The rolled-back binary exits at its start. The simulator races the two at 24 delays, with a controller's crash |

After a `finalize` that fails halfway, some nodes can no longer be rolled back, so its error is `outcome_unknown`.

The fault review found that a reverted VM, with the old binary and an old disk, kept running on its cached map, and was even elected. A node now exits when it receives a map with an unsupported
version. It still runs until then, which is normally one heartbeat.

`fault-test --seed 5 --duration 70 --rotate-secret --next-binary` had no violation, with 13 rotations. The second binary differed only in supporting version 2.

Not built: a generated schema of all messages that CI compares with the last release's. `fault-test --next-binary` is the only check of compatibility.
