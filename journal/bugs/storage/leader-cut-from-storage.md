# A log leader without access to storage nodes kept leading

**Found by** a model tester of histories. The leader acknowledged commits that no storage node received, so other query nodes could not read them.

**Cause.** Only the leader delivers records, and it retried for ever.

**Fix.** While delivery to a healthy storage node fails, the leader and its voters ping the partition's storage nodes. It transfers leadership to
a voter that reaches more of them twice in a row. The preferred member gets leadership back only if it reaches as many as the leader, so the two rules do not alternate.

**Option that lost.** Resigning after any failure of delivery would move leadership in circles while a storage node is cut from every log node.

**Test.** `partitions::move_leadership_off_a_node_while_it_is_cut_from_storage_nodes` in `crates/store/node`, which failed before the fix.

**Cost.** A return to the preferred member takes one more round of pings.
