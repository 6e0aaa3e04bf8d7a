# Unread forwarded replies were charged to nobody

Found by model testers of commits and of access control.

## Symptom

A `read` token sent 50 queries of 28 MB to another node than that of their transactions, and read none. That node held 1,470 MiB with a budget of 256 MiB.
Such replies also delayed other tenants' on the shared connection, and a node that got SIGTERM exited before a slow client had its forwarded cursor.

## Cause

A reply was one message, after which its producer released the memory permit and counted no work.

## Fix

The forwarding node fetches 64 KiB at a time, as its client reads, and charges those chunks. The rest stays charged where it was produced, and counts as work of that node.
A request of over 64 KiB uses a separate connection.

## Tests

`hrana::forwarded_replies`. Both fail without the change.

## Cost

A forwarded reply takes a round trip for each 64 KiB. One of over 16 KiB has no `Content-Length`, and is cut off instead of replaced by `outcome_unknown` if its node fails meanwhile.
