# A query node with a stalled disk never answered a revocation

Found by a model tester of node faults.

## Symptom

With its file system frozen, a node answered neither a revocation nor a deletion in 60 s, and the token kept writing.

## Cause

An audited request waited without a timeout for its event's write to the local disk.

## Fix

It proceeds after 2 s, as it does after a failed write. Pending writes are kept by slot, so they stay bounded.

## Tests

The unit test of `slot_file.rs`.

## Cost

A node that is killed while its disk stalls can lose the events of its running requests.
