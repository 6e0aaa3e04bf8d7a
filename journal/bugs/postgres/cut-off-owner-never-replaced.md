# An owner that was cut off from the log or from storage was never replaced

Found by a model tester of the PostgreSQL engine. Connections through a healthy query node failed for as long as the cut lasted.

## Cause

The owner still answered the other node, which forwarded its error to the client instead of taking over.

## Fix

An owner that cannot reach the log for 5 s declines a forwarded session. The forwarding node takes over after two such refusals, each of
which follows a lookup of its own in the log.

## Options that lost

Taking over after one refusal or after 2 s: an election of the log would depose healthy owners, and so empty their unlogged tables.

## Test

`cut_link::commit_while_the_owner_cannot_reach_the_log` in `tests/system/postgres`.

## Cost and limits

The takeover needs two timeouts of 5 s.

## The cut from storage

During a forwarded login, the other node asks the owner for a read that has failed and is being repeated. It reads those pages itself,
bypassing its cache. If it can, both before and after 10 s in which the owner still cannot, it takes over. In an outage of storage its own
read fails, so the owner keeps its sessions and unlogged tables. A node that cannot read the first pages of a branch releases it.

Letting the owner give up after a timeout lost, because it cannot tell a cut from an outage.

`cut_link::read_while_the_owner_cannot_reach_storage` tests it. Each forwarded login costs one more request. A read fails after 10 s, so the
takeover follows the first stalled read by at least 20 s. Without a new login, open sessions wait until the owner gives up after 120 s.
