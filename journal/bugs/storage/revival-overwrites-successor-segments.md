# A revived log leader wrote to the successors' segments

**Found by** a model tester, together with [the deletion of those segments](revival-deletes-successor-segments.md).

**Symptom.** A tenant that was written during a [revival](../replication/former-log-nodes-revive-controllers.md) could be unreadable after the return to the successors.

**Cause.** Storage nodes that both histories list obeyed any leader. They also adopted the revived map once its version had passed theirs.

**Fix.** Such a node keeps the successors' map, and that map excludes the revived leader:

- Records, repairs and retention snapshots carry the partition's entry in the leader's map. The node refuses them if most of those replicas have left the partition
  according to its own map: its entry is newer, or it has removed them. Equal maps never refuse, and neither does a node whose map only lags.
- A heartbeat names the highest controller ID in the sender's map, with its address. A controller that has not assigned that ID, or gave it to another address,
  refuses the node. The successor controllers joined after the old copy was made, so the revived ones lack their IDs. Maps that precede a forced recovery are exempt.
- A node takes a log node's map only if it already has every entry that is no newer than its own map.

| Other option (reasoned) | Why it lost |
|---|---|
| Require equal replica lists, as for deletions | A storage node whose map lags would refuse records in an ordinary move |
| Store the log's history on each storage node | It changes the manifest, and the cached map already has the evidence |

**Test.** `keep_the_segments_on_storage_nodes_of_both_histories` in `crates/testing/simulator/tests/faults/revivals.rs` writes, purges, and lets the revived map overtake.

**Cost.** One partition entry per batch of records, and one address per heartbeat. No stored format changes. To keep the revived history, or controllers that
were all rolled back past a controller's joining, the operator must delete the cached maps of the refused nodes. The effect on speed was not measured.

**Limit.** A storage node that never stored the successors' map is an old disk, and follows the revived history. The manual's steps empty it.
