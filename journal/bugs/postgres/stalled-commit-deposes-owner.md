# A fault of the log leader's link deposed a healthy owner, and emptied its unlogged tables

Found by a model tester of recorded client histories.

## How it showed

The leader's link dropped large packets. A login through a second query node took the branch over, although both nodes had the same links.

## Cause

Renewals of the node's lease shared a connection with small commits, so a stalled commit blocked them. The other node sent only small messages, and expired the lease.

## Fix

Renewals use the separate connections of the storage monitor.

## Test

`cut_link::keep_an_owner_whose_commit_is_stalled` in `tests/system/postgres/`.

## Cost

One more connection to each log leader. If only the owner's own links drop large packets, it now keeps its lease while its commits wait.
