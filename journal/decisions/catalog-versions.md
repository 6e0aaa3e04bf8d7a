# Changing the catalog's rules and snapshot

## Problem

Several fixes change what a record or a deadline does. A purge allocates an LSN, so replaying an old log under a new rule would renumber
every later commit, while storage nodes keep the old numbers. A variant such as `LegacyFork` versions a record, but a deadline has no
record. The same fixes add fields to a positional snapshot.

## Options

All were judged by reasoning.

| Option | Verdict |
|---|---|
| The rules version in every record | An idle partition would keep the old deadlines |
| **`Command::SetRulesVersion`, which a leader commits when its term starts, and before any record** | Chosen. It is one entry in a partition's life |
| Frozen copies of the old snapshot structs | One new field of `CommitState` needs copies of the four structs that contain it |
| New fields in a trailer of the snapshot | Separates each field from its struct, and pins copy timelines |
| **`deserialize_since`, which reads the version from a thread-local** | Chosen. A field costs one attribute. Serde's derived code passes no context |

## Test

`versions::replay_a_version_1_log_from_each_of_its_snapshots` in the catalog's tests has a log that a program linked to the catalog of
35b8736 wrote, with that release's snapshot after each entry. From each snapshot, every later entry must produce the recorded state.
