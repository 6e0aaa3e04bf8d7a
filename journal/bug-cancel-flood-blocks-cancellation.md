# A flood of cancel requests blocks cancellation

Found by a model tester of isolation. 4,000 requests with wrong keys delayed a tenant's cancel request until its statement had committed.
The bug is open: see `tests/known_issues/cancel_flood_blocks_cancellation.py`.

## Cause

A request takes one of the node's 32 permits before its key is checked, and a wrong key holds the permit for 250 ms.

## Options

None was built.

| Option | Drawback |
|---|---|
| Check the key before the queue | Nothing would limit the guessing of 32-bit secrets, or the messages to other nodes |
| Drop a request whose client has disconnected | Stock clients also disconnect at once |
| Queue by source address | It does not help behind a load balancer |
