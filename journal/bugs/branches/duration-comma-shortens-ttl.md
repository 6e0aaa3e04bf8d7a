# `--ttl 3,000s` meant three seconds

Found by a model tester of assumptions about libraries.

## Symptom

The branch was purged after 3 s. Every other duration on the command line was affected too.

## Cause

jiff reads a comma as a decimal separator.

## Fix

A comma before a digit is refused.

## Rejected options

Reading it as a thousands separator would turn `1,500h` into another wrong value for those who mean a fraction.

## Tests

`refuse_a_comma_in_a_number` in `duration.rs`.
