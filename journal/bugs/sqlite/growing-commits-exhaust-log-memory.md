# Commits that grew a database exhausted the log nodes' memory

Found by a model tester of the core.

## Symptom and cause

Each commit that changed a database's size kept an entry in two B-trees of the catalog for the retention period. Nothing limited them.

## Fix

The entries are stored in blocks of 128, as run-length encoded differences. A tenant's full blocks may occupy 64 MiB, or 1/65,536 of `max_storage_bytes` if that
is more. There it counts as having reached that quota: SQLite commits that change the size or schema are refused, and so are PostgreSQL statements, by their query node.
Deletions have a further eighth.

## Rejected options

Dropping entries makes retained positions unreadable. A limit without compression would refuse an ordinary growing database. Sizes on the storage nodes
would make a fork at an LSN depend on them.

## Tests

`compress_the_history_of_growing_commits` in the catalog's tests requires less than one byte for each commit of a steady growth. The tests of `head_index.rs` compare
the index with a model, and reach the limit.

## Cost

Such a commit encodes one block, and a lookup at an LSN decodes one. This was not timed. The snapshot has version 4. Like the catalog's other limits,
this one applies to each tenant, and their sum is not checked against a node's budget.
