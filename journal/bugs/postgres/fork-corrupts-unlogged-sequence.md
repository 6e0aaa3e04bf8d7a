# A fork or takeover corrupted a new unlogged sequence

Found by a model tester of PostgreSQL tenants.

## How it showed

On PostgreSQL 18.1 and 18.4, `INSERT` into a new unlogged table with a `serial` column failed with `bad magic number in sequence`
after a recovery. 15.20 and 18.6 were not affected.

## Cause

A local server has the sequence's init fork in its file, whereas Pagefork had it only in the WAL. These releases apparently replay
the page into a buffer, and then copy the file, which has only zeros. That was inferred, not read in their source.

## Fix

A write of a sequence's page to a new init fork waits until the data is persisted, so it precedes the transaction's commit.

## Options that lost

Refusing the affected releases. Their full list is not known.

## Test

`unlogged::persist_init_fork_of_a_sequence` in `tests/system/postgres`.

## Cost and limits

On every release, creating or rewriting an unlogged sequence waits for one persist. In a new fork, that includes the recovered pages.
