# A relay's crash aborts forwarded transactions

Open. Found by a model tester of the relays. The link between two query nodes was cut, and the log node that relayed between them
was killed. Forwarded statements got `TRANSACTION_ABORTED` after 2 and 5 of 9 kills, although two other relays worked.

**Cause.** A route search's result is cached for 1 s (`RESULT_TTL`). `forward_request` tries only that route, and its caller
treats `Unavailable` as a failure of the stream's node.

**Possible fix, not attempted.** `Unavailable` means that the request was not sent. If its route was relayed, invalidate the
route, search again and retry once.

**Script.** `tests/known_issues/dead_relay_aborts_transactions.py`.
