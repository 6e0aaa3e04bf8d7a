# Keeping the stored formats of a release readable

## The problem

Almost everything on disk is `postcard`, which is positional. A field added to a stored struct compiles, passes every test that
writes and reads with one build, and makes the data of the last release undecodable. Nodes treat undecodable bytes as corruption,
so the mistake would also start a repair or a quarantine.

## Options

| Option | Why not, or why |
|---|---|
| Expected bytes for each stored type | Dozens of types, and nothing shows that the list is complete or that the replay of old records gives the old result |
| Building the old release in CI | Doubles the build time, and needs the old toolchain forever |
| **An archive that the old binary wrote** | Chosen: 2.3 MB. One script reads it through the public commands, and the old release's own output is the expectation |

`tests/releases/generate.sh` writes the same history twice, before and after a forced snapshot, so each kind of state is in a snapshot
and in a WAL. A snapshot normally needs 128 MiB of WAL. The script instead lowers the free space of a private tmpfs below 64 MiB, which
shrinks the window to one 16 MiB segment. A stage, a lease and a backup's pin are open when the snapshot is taken.

The archive has one log node and one controller, so the script causes none of the controller's commands `MarkLost`, `SetReplicas` and
`RemoveReplacedController`, and does not force a `ChangeLoad`; a unit test holds their bytes. Its TTLs and deleted branches end in January 2037, because the catalog accepts
no longer duration.

## Newer formats

A node reads its `identity` file before any other, and exits if the version is newer. That version therefore stands for the whole
directory, and a release that can write anything that its predecessor cannot read must raise it, also for an appended enum variant.
