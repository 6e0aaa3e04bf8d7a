# A delayed copy of a refused removal applied

**Found by** a model review of [an earlier fix](idempotency-key-applies-twice.md).

**Symptom.** A node's removal or a key's retirement with an `Idempotency-Key` was refused. A copy that arrived after the drain or the rotation applied.

**Cause.** Both routes ignored the header, and the controller refused a removal without a log entry.

**Fix.** Both run under `ApplyWithKey`, and the leader proposes its refusal as `RefuseRequest`. The log now orders all attempts of a removal, so the leader's lock around
removals is gone, and so is the client's conversion of a refusal to `outcome_unknown`.

**Tests.** `keep_the_refusal_of_a_removal_for_its_request_key`, `keep_the_refusal_of_a_retirement_for_its_request_key` and `apply_no_late_copy_of_a_refused_removal`
in `crates/testing/simulator/tests/faults/late_changes.rs`.

**Cost.** One controller entry for each refused removal, and two new variants of commands.
