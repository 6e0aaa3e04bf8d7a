# The first renewal of `branch run` came after its fork expired

Found by a model tester of the fixes to the command line.

## Symptom

With `--ttl 30`, a proxy answered 502 for 23 s after the fork had applied. The fork expired while the command ran.

## Cause

The first renewal was scheduled from the fork's response, but the TTL counts from the attempt that applied.

## Fix

It is scheduled from the first attempt. A renewal that fails with any 5xx status is now also repeated after 500 ms.

## Rejected options

An immediate renewal would add a log record to every run.

## Tests

`renew_before_the_expiry_of_a_fork_whose_response_was_late` in `branch_run.rs`, in virtual time.
