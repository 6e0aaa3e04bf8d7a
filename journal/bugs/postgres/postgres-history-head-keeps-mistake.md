# The newest `previous_lsn` kept a PostgreSQL branch's last transaction

Found by a model tester of the command line.

## How it showed

Ten seconds after an `UPDATE`, a fork at the newest entry's `previous_lsn` still had its result.

## Cause

The newest entry was the last commit of pages, which is soon a checkpoint or another background write.

## Fix

The owner marks the first commit of WAL after a client's transaction has begun to commit, and the catalog keeps the LSN of the last marked
one. The head's entry covers every commit from there on, and has that commit's time.

Row locks, `ANALYZE` and temporary tables take a transaction ID too, and at first hid the last change in the same way. A backend now asks for the
mark only after a schema change, a statement that needs the privilege to change a permanent table's rows, its `TRUNCATE`, or a function that
writes a large object or a sequence. The token is still confirmed before every commit.

## Options that lost

A transaction counter in the attributes. Retention records each change of them, so every transaction would take memory on log nodes.

## Test

`branches::undo_the_last_transaction_after_background_writes` and `branches::undo_the_last_change_after_transactions_without_changes` in `tests/system/postgres`.

## Cost and limits

One more field for each written timeline in the catalog's snapshot. Transactions of earlier releases are unmarked, and older `commit`
entries can still be background writes. A transaction with an ID is marked also if its writing statement matched no row,
or its sequence is temporary. Size changes after the last transaction, as by a checkpoint or an aborted
insert, have no entries of their own until the next one. The head's entry has the current size.
`tests/known_issues/history_head_hides_size_changes.py` shows that. An entry for such a change would be the newest one, and its `previous_lsn`
would keep the last transaction, which is this bug. Both cannot hold, so the manual promises the undo, which protects data.
