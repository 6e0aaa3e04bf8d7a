# A fault of the log leader's link deposed a healthy owner, and emptied its unlogged tables

Found by a model tester of recorded client histories.

## How it showed

The leader's link dropped large packets. A login through a second query node took the branch over, although both nodes had the same links.

## Cause

Renewals of the node's lease shared a connection with small commits, so a stalled commit blocked them. The other node sent only small messages, and expired the lease.

## Fix

Renewals use the separate connections of the storage monitor. With only that change, a second model tester saw an owner keep its lease while its own links alone
dropped large packets. So each renewal also has 9,000 bytes of padding: a fault of the leader then interrupts every node's renewals, and one of the owner only its own.

## Test

`cut_link::keep_an_owner_whose_commit_is_stalled` and `replace_the_only_node_whose_commits_are_stalled` in `tests/system/postgres/`.

## Cost

One more connection to each log leader. Each query node sends 36 KB a second to each partition in which it holds a lease.
