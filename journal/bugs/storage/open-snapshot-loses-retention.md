# An open snapshot lost its position without a fault

Found by a model tester of branch history.

## Symptom

A transaction at a retained LSN got `position_not_retained` if `retention_seconds` was lowered in its first 2 s.

## Cause

A snapshot requests its lease after 2 s, and relies on the 10 s grace period until then. Lowering the period moved the cutoff at once. A snapshot that was opened
near the end of the grace period had no time either.

## Fix

Lowering the period starts a grace period. A lookup reports a position that is already in its grace period, and the client leases it before it returns the snapshot.

## Rejected options

An immediate lease for every snapshot at an LSN adds two log records to each such read. A second, later cutoff for leases delays all collection by 10 s.

## Tests

`start_a_grace_period_when_the_retention_is_lowered` and `require_an_immediate_lease_only_in_the_grace_period` in the catalog's tests, and the simulator.

## Cost

A shorter period frees space 10 s later. A read in the grace period appends two records.
