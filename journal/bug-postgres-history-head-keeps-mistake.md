# The newest `previous_lsn` kept a PostgreSQL branch's last transaction

Found by a model tester of the command line.

## How it showed

Ten seconds after an `UPDATE`, a fork at the newest entry's `previous_lsn` still had its result.

## Cause

The newest entry was the last commit of pages, which is soon a checkpoint or another background write.

## Fix

The owner marks the first commit of WAL after a client's transaction has begun to commit, and the catalog keeps the LSN of the last marked
one. The head's entry covers every commit from there on, and has that commit's time.

## Options that lost

A transaction counter in the attributes. Retention records each change of them, so every transaction would take memory on log nodes.

## Test

`branches::undo_the_last_transaction_after_background_writes` in `crates/cli/tests/postgres`.

## Cost and limits

One more field for each written timeline in the catalog's snapshot. Transactions of earlier releases are unmarked, and older `commit`
entries can still be background writes. A transaction that writes only temporary tables counts as one.
So do `SELECT ... FOR UPDATE` and `VACUUM ANALYZE`, which take a transaction ID; a plain `VACUUM` of a small table did not.
`tests/known_issues/row_lock_hides_last_transaction.py` shows it. Size changes after the last transaction, as by a checkpoint or an aborted
insert, have no entries of their own until the next one. The head's entry has the current size.
