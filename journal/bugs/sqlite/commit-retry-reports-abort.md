# A repeated COMMIT was reported as rolled back

**Found by** a model tester of SQLite. The response to a `COMMIT` was lost, and Python's `libsql` sent it again. It got
`TRANSACTION_ABORTED`, so the documented retry debited twice.

**Cause.** A node took every baton whose stream it did not hold for an aborted transaction.

**Fix.** An abort now needs evidence.

| The node knows | Answer |
|---|---|
| That the baton was used, from one of its last 65,536 ended streams | `BATON_REUSED`, [except for a `ROLLBACK`](lost-commit-response-leaves-python-stuck.md) |
| That the stream expired while it was idle | `TRANSACTION_ABORTED` |
| Nothing, and the request has a `COMMIT`, `END` or `RELEASE` | `outcome_unknown` for each statement |
| Nothing, and the request cannot commit | `TRANSACTION_ABORTED`: no copy of it has committed either |

Recording each transaction's outcome in the log would answer the third case exactly, at the cost of replicated state for every commit.
It was not built. So after a lost response and a node failure together, a `ROLLBACK` still succeeds and says nothing about that commit.
Failing that `ROLLBACK` without such a record is no fix. Its bytes equal those after any other statement whose response the failed node did not send, so the error would
escape from the handler of every retry loop in an ordinary failover.
Comparing the branch's head with an LSN in the baton would still fail it whenever another writer has committed, and would miss a commit that is in flight. That was not built.
`aborts::expect_failure_rollback_succeeds_after_a_lost_commit` shows what remains.

**Tests.** `aborts::report_an_unknown_outcome_for_a_commit_whose_node_is_lost` and `batons::continue_transaction_through_either_node` in
`tests/system/sqlite/hrana`. Both failed without the fix; the second had expected the wrong code.

**Cost.** A first `COMMIT` after its node's failure also gets `outcome_unknown`.
