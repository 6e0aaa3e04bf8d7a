# A paused relay purged a tenant a second time

**Found by** a model tester of durability. A query node reached the controller through a follower, which was paused with a copy of a purge in
its socket. The purge succeeded by another route, and the tenant was created again. When the follower resumed after 610 s, the copy purged the new tenant.

**Cause.** The controller forgets an outcome after ten minutes, and a request had no expiry. Drains were not deduplicated at all.

**Fix.** A node first fetches a ticket, with a deadline 60 s ahead in the controller's time, and sends it with every copy of one change. The
state machine remembers the ticket's result until the deadline, and refuses the ticket from then on. Both rules compare with the same replicated
time, so no clock can make a change apply twice. This covers tenants, drains, removals, token keys and audit events.
[The log](paused-relay-repeats-log-request.md) has its own rule.

**Rejected.** A deadline from the sender's clock fails if that one clock is wrong. Closing idle connections misses a copy in a paused sender's own queue.

**Tests.** `late_changes::ignore_a_copy_of_a_purge_that_outlasts_its_stored_outcome` and `ignore_a_late_copy_of_a_cancelled_drain`
in `crates/testing/simulator/tests/faults`. Both failed without the check. `accept_changes_while_any_one_clock_is_wrong` checks availability.

**Cost.** One more round trip for each change of the controller.
