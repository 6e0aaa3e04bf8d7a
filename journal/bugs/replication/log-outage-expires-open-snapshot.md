# A log outage expired an open snapshot

The simulator showed it, and a model tester of the known bugs reproduced it.

## Symptom

With `retention_seconds` of 1, a read transaction got `position_not_retained` after the log nodes had paused for 15 s, or for 35 s if it had its lease.

## Cause

The grace period and the lease elapsed while no leader could accept a lease. The first entry afterwards applied both deadlines.

## Fix

A leader appends an entry at each deadline, so the catalog takes a deadline that is over 1 s late for an outage. The cutoff, the leases and a backup's pins
then get a new grace period. Empty deadlines every 2 s in the last 10 s before an expiry also reveal an outage that ends just before it.
A review showed that a log that is always late would never collect, so only 64 consecutive outages count.
The client repeats a failed renewal after 250 ms instead of 5 s. A restorable tenant accepts renewals, so that a snapshot survives an undelete.

## Rejected options

An extension by each new leader misses a pause after which the same leader continues. Longer leases only move the bound.

## Tests

The three `*_after_an_outage` tests and `renew_a_lease_of_a_restorable_tenant` in the catalog's tests. The simulator no longer excuses a lost lease by a crash or pause of
log nodes, a deleted tenant, or a snapshot that was opened in its grace period. It accepts a cutoff that an outage has postponed.

## Cost

Collection resumes 10 s after an outage. An idle partition appends up to five more entries before an expiry. The catalog's rules have version 4.
A query node that is itself paused, or cut off from a working log, still loses its leases: the log cannot tell it from a dead one, whose leases must end.

`tests/known_issues/paused_query_node_loses_lease.py` shows the paused query node.

A later search for the simulator's failure found none. 150 leaders in a row each lasted 5 ms after their first entry, and an open snapshot kept its position.
`keep_an_open_snapshot_while_leaders_fail_repeatedly` in `crates/testing/simulator/tests/faults` runs 80 of them.
