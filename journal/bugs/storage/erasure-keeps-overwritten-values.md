# A purged branch's overwritten values stayed on storage nodes

**Found by** a model tester of the operator's tools.

## In a folded delta

**Symptom.** A branch inserted a row and deleted it, was forked, and was purged. No position read the row, but it stayed in a layer file of every node.

**Cause.** A collection concatenates dropped deltas with the next needed one. The result kept their bytes, and was no garbage for any later scan.

**Fix.** The fold writes zeros over each written byte that cannot reach the delta's result. One backward pass over the operations finds them. It needs no base, and changes
neither the format nor the delta's length.

**Rejected.** Encoding the delta again needs its base, which costs a lookup for each fold. Storing an image [multiplies the stored bytes](purge-multiplies-stored-bytes.md).

**Tests.** `collection::erase_a_value_that_a_purged_branch_or_its_only_child_overwrote` in the storage node's tests failed before.
`erase_exactly_the_written_bytes_that_the_result_lacks` checks random operations. The tester's script failed with d95cb3f9 and passed with the fix, in one run each.

**Cost.** Two masks of the page's size for each fold. It was not timed.

**Not covered.** A delta that an earlier release has folded keeps its bytes until it is folded again, or dropped.

## In a base that several deltas share: open

**Symptom.** Two forks of a branch each overwrite a value, and are forked. After the purge of all three, the value stays as long as both last forks do.

**Cause.** The version with the value is the base of both deltas, and dropping it turns each into an image.

**Attempt.** Without that limit (`max_folded_images`), the value is erased, but `collect_many_deleted_parents_that_wrote_deltas` fails: small deltas of many forks become
whole pages, and a purge can fill the disks. Zeros in the base instead would break its checksum, and need every delta that any layer holds for it.

**Test.** `collection::expect_failure_value_that_two_purged_children_overwrote_is_not_erased`.

**A lead.** Of the seeds 1000 to 1399 of `match_model_while_the_bases_of_deltas_stay`, two fail, with and without the fix above. With seed 1046, a full collection leaves garbage
for the next one. With seed 1312, the sweep would not notice new garbage. Neither reads a wrong page. The likely cause is that a shared base becomes garbage when the number of its deltas
falls, which no scan records as a dependency. That was not confirmed. `expect_failure_collection_leaves_garbage_beside_kept_bases` runs both.
