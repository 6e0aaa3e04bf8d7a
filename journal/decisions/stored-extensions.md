# Stored fields without a new format version

## Problem

The encoding is positional, so each new stored field needed a new format version. The catalog had reached 8. Eight planned features each need a field.
A raised version also prevents a rolling upgrade: a replica records it at its start, and ignores members that have another.

## Options

None was measured, because the chosen one adds one byte to each struct.

| Option | Verdict |
|---|---|
| Add every planned field at once | Nobody knows their types yet, and they would be unused |
| A self-describing encoding, such as Protobuf or CBOR | A tag for every field of every timeline, and a second decoder for the old data |
| A count of trailing fields | A later field forces the earlier ones out, so the bytes change although nothing has set them |
| A length before each value, so that unknown tags can be skipped | An older release would drop the value in its next snapshot, and its replica would diverge silently |
| **A trailing list of the fields that differ from their default, each with a tag** | A new binary writes the bytes of its predecessor until a new rule sets the field. An unknown tag is an error |

A packed timeline appends the list only if it is not empty, because existing rows have no byte for it and a replay must reach the same bytes.

## Limits

Only the catalog, its tenants and timelines, the controller's state, the map and four structs of a backup have the list. A field of another struct goes into a map in its tenant's list.
A field is inline in memory, so a large one in a timeline needs a box.
