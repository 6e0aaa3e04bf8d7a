# A flood of cancel requests blocked cancellation

Found by a model tester of isolation. 4,000 requests with wrong keys delayed a tenant's cancel request until its statement had committed.

## Cause

A request takes one of the node's 32 permits before its key is checked, and a wrong key holds the permit for 250 ms.

## Fix

A request that finds no free permit takes [one of its IP address](cancel-keys-guessed-without-limit.md), and is compared with that address's
sessions. The requests of 10 ms share one message to each other node, so a flood cannot multiply the messages.

`clients::cancel_after_many_wrong_keys` in `tests/system/postgres` tests it.

## Cost and limits

A flood still delays requests from its own address, as behind a load balancer that hides addresses, and from another address than their
session's. `tests/known_issues/cancel_flood_blocks_cancellation.py` shows it.

## Options that lost

| Option | Drawback |
|---|---|
| Check the key before the queue | Nothing would limit the guessing of 32-bit secrets, or the messages to other nodes |
| Drop a request whose client has disconnected | Stock clients also disconnect at once |
| Queue by source address | It does not help behind a load balancer |
| Serve the newest request first | It ends the delay after a burst, but a steady flood still displaces most real requests |
| Limit wrong secrets for each process ID | Process IDs are guessable, so a flood can use up the limit of each |
| Issue 64 random bits as the key, and check it without a limit | Half of the key is the process ID, which clients compare with `pg_backend_pid()` and with the sender of a notification |

A real request differs from a guess only in its 32-bit secret. Any bound on the secrets that are checked for a session therefore lets a flood displace it.
Longer secrets need protocol 3.2, which clients before PostgreSQL 18 do not have.

## The test was flaky

Its flood bound 10,000 sockets to `127.0.0.2`. Each keeps its port for about a minute after its close, so repeated or parallel runs used up the
ephemeral ports: six parallel runs all failed with `AddrInUse`. The session now has the other address, and the flood's sockets are not bound.
