# A session kept its relay after a cut had ended

Found by a model tester of instances. A forwarded session that had lived through a cut of 6 s ended with the next restart of a log node.

## Cause

A link searched for a route only while a renewal was unanswered.

## Fix

A relayed link pings the direct address after each renewal, and returns to it.

## Test

`cut_link::leave_the_relay_after_a_cut_has_ended` in `tests/system/postgres`.

## Cost and limits

One ping every 2 s for each relayed link. A reset of the current connection still ends its sessions.
