# A tenant moved after its move had failed with 503

**Found by** a model tester of tenant moves. The source had no quorum, the move returned `outcome_unknown`, and the tenant moved when the quorum returned.

**Cause.** The controller began an operation that only the source can cancel, without knowing whether the source responds.

**Fix.** It first waits up to 7 s for the source, which covers a restart of all its replicas. Otherwise it stores "the tenant stays" as the outcome of the request's key.

**Test.** `cut_links::refuse_a_move_for_good_while_its_source_has_no_quorum` in `crates/testing/simulator/tests/faults/tenant_moves` failed before the fix.

**What no fix can remove.** If the source loses its quorum during the move, the controller sees the same silence whether or not a majority has stored the `Commit`.
In one case the tenant must move, because the source has given it up, and in the other it stays. Only `outcome_unknown` is true in both, and a repetition with the same key returns the result.

**Cost.** One round trip for each move, before the pause.
