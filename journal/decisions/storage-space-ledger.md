# One ledger of a storage node's disk space

## Problem

Four mechanisms each had their own idea of free space: the reservations of merges, the reservations of moves, an estimate of merge output from the
dead bytes of all segments, and a flag that refused every page write. The gaps between them were known issues.

| Issue | Gap |
|---|---|
| A collection made other tenants' writes fail | Its output counted as used for the flag, and nothing stopped it before the disk was full |
| A PostgreSQL login hung on full disks | The flag also refused the few pages that a start must commit |
| `DROP` hung after a PostgreSQL load | The share for deletions could be smaller than the pages that PostgreSQL had buffered, and nothing came after it |
| A drain did not end | A move waited for a replica that could not flush |

## Decision

`SpaceLedger` holds the measurement and every reservation, and gives the space to flushes first, then to the reserve, then to new data.

- **A merge borrows.** It enters its real output after each step of 512 KiB, and that output still counts as free for writers. It is cancelled before it takes the space
  of a flush. Small collections and relocations now obey the same rule. A cancelled collection waits six sweeps, or until the space has grown by an eighth.
- **Growth leaves room for a collection.** A tenant's share excludes the size of its own largest segment, up to a twentieth of the space. It first excluded the node's largest,
  and `leave_space_for_other_tenants_after_a_fast_load` failed: beside a full tenant, one of 2 MB was refused although 5.5 MB were free.
- **Restrictions are ordered:** none, deletions only, small deletions only, read-only. One rule moves a tenant through them, and the node as a whole has one too.
  Without free space, deletions and PostgreSQL's starts use three quarters of the reserve. If the disk has no space at all, they stay in memory and in the log's backlog.
- **A move also replaces a kept replica that cannot become complete**, if its node reports that it cannot write and the new node keeps the failure domains distinct.
  The rule for removing a replica has not changed: all that remain must be complete.

## Options that lost

Only the first was built.

| Option | Why not |
|---|---|
| A share for deletions of at least the reserve, which holds PostgreSQL's buffers | On a small disk, one tenant's deletions took all free space, and `leave_space_for_other_tenants_after_a_fast_load` failed |
| Estimate a collection's output | [Tried before](../bugs/storage/collection-fills-storage-disks.md), and wrong in both directions |
| Keep a quarter of the reserve from collections | It cancels collections that fit, and garbage that is never freed is worse than a short refusal. A sixteenth is kept |
| Preallocate the reserve as a file | The program that filled the disk takes the space when the file is deleted |
| Give deletions all free memory | Their flushes would take the reserve, which the collection that frees the data needs |
| Let a drain drop a replica while a full one is incomplete | It weakens the rule for removals |

## Cost

Deletions on a full disk leave only a quarter of the reserve for collections. A login or `DROP` that needs more than the remaining share still waits.

## What remains

- **Uneven backlogs.** A static limit for the worst case divides one node's memory among all partitions, which would slow every bulk load in a large cluster.
  A fix needs storage nodes to lease memory to partitions.
- **`DELETE` and `VACUUM` of a restricted PostgreSQL tenant.** Both write more than they free at first, by an amount that is unknown when they start, and PostgreSQL cannot abandon
  a refused commit. Admitting them would let them block `DROP`.
- **A failure domain that is full** cannot take a replica. The alternatives to a second replica in another domain are two replicas, or refusing the write.

## Tests

`restrict_no_other_tenant_during_a_collection_that_needs_the_reserve_or_does_not_fit` in `crates/store/storage`, the tests of deletions and drains in
`crates/testing/simulator/tests/faults/disks.rs`, and `tests/system/postgres/full_disks.rs`.

`stage_a_deletion_of_a_rationed_tenant` stopped terminating. Its probe for the refusal rewrote a page with the same content, which the client omits if it has the page cached.
The probe now writes new content. The former script for a collection that does not fit could no longer load 240 MB onto disks of 420 MiB, presumably because of the room
left for a collection. With 216 MB, it passed.

## Independent review

Two defects were fixed, each with a test that failed before.

- **A balancing move could drop a failure domain.** The domain check covered only additions. With a full third node, the move kept its own source and target, which share a domain,
  and removed the replica on the full node. Three of six segments did so in the test. A removal must now keep as many domains as the original plan.
- **One tenant could take the whole share for small deletions.** The node then became read-only for all tenants. Each tenant now leaves half of what remains.
  Three tenants that delete until they are refused are all admitted, but eight are not, which is a known issue.

These points come from reading the code, and are unchanged.

- A report without free space refuses PostgreSQL's statements at once, while other writes wait 800 ms for a confirmation. The same delay would let a PostgreSQL load write into the reserve.
- Nodes that share a disk do not see each other's ledgers. The output of one node's collection counts as used for the others, so it can restrict writes if less than that output is free.
- The thresholds depend on the node's own data and on the available space, not on the disk's size. A unit test checks a load of 8 GiB with 10 GiB available to each node.

To check that the tests can fail, the reviewer made a node without free space read-only, and removed the share for small deletions. The tests of logins, of bounded deletions and of
a small deletion after a refused commit then failed. `drop_a_table_whose_load_has_filled_the_disk` still passed, so it does not protect that share.
