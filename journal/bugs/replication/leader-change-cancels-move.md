# A change of leader cancelled a tenant's move

**Found by** the simulator, in `model` seeds 200297 and 200350: a restart that `--safe-to-stop` had approved made a move fail with 503.
A model tester of tenant moves also found that a tenant moved after a 503, although the API reference said that it had stayed.

**Cause.** A new leader of the source cancels a frozen move, which uses up its epoch, and the controller took that as final. The other 503 was `outcome_unknown`,
which the reference did not distinguish from `unavailable`.

**Fix.** The controller repeats such a move under a new epoch, up to three times. It does the same after a timeout of the target or of a replica.
The reference now distinguishes the two codes. While the source has no quorum, no node can know whether it has committed the move, so no answer can be definite.

**Test.** `tenant_moves::interruptions` in `crates/testing/simulator/tests/faults` required cancelled moves, and now requires repeated ones and no cancellation.

**Cost.** A target that answers small requests but not the copy can pause the tenant's writes four times for 2 s, instead of once.
