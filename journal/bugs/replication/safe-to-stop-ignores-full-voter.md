# `--safe-to-stop` approved a stop that cost the quorum

**Found by** a model tester of membership. One log node was down, and another was low on space. Its stop was approved, and reads then failed.

**Cause.** Only ready voters could be required, although a voter that is not ready still votes. A storage node that answered late was never required either.

**Fix.** A voter is required unless the other ready voters are a quorum. A serving storage replica without a status is required unless two others are complete.

**Tests.** `moves::refuse_the_stop_of_a_required_voter_that_is_low_on_space` and `refuse_the_stop_of_a_required_storage_node_that_responds_late`
in `crates/store/node`. Both failed before the fix.

**Cost.** While too few others are ready, the stop of a node that is already dead is refused too. So is that of every log node while all their disks are low.
