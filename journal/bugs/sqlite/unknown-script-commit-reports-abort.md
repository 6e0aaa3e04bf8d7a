# `commit()` reported an abort for a script that had committed

**Found by** a model tester of [the rule for closing pipelines](../../decisions/hrana-closing-pipelines.md). A Python script's `COMMIT` got `outcome_unknown`, and applied.
`commit()` then raised `TRANSACTION_ABORTED`, and the documented retry debited twice.

**Cause.** The reply reported an open transaction and closed the stream. The node took the next `COMMIT`, which had no baton, for that of a
transaction that was rolled back.

**Fix.** That reply and that inference are undone. Answering `outcome_unknown` instead lost: the client would still omit its next `BEGIN`, so
a write with `RETURNING` would commit at once, the next write would fail, and a retry would repeat the first.

**Test.** `test_failed_script_with_own_transaction` in `tests/clients/python_transactions.py`.

**Cost.** [`commit()` again returns after a hidden failure](commit-after-failed-script-reports-success.md). That trigger is more common,
but it needs the method that discards errors. The undone fix also harmed programs that saw every error.
