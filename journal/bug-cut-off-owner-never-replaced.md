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

`cut_link::commit_while_the_owner_cannot_reach_the_log` in `crates/cli/tests/postgres`.

## Cost and limits

The takeover needs two timeouts of 5 s. The cut from storage is open, and no fix was built: see
`tests/known_issues/cut_off_owner_never_replaced.py`. To tell it from an outage of storage, the other node would have to read the failing
pages itself, bypassing its cache.
