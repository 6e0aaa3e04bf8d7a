# Forks that truncated their database exhausted the log nodes' memory

Found by a model tester of the core.

## Symptom

After 2,060 forks had each run `VACUUM` on 250 MB of free pages, every log node used twice its budget of 256 MiB.

## Cause

Each timeline listed up to 65,536 changed pages, discarded and staged ranges included. Nothing limited the sum.

## Fix

Beyond 64 entries for each timeline, a tenant's lists have at most 2,097,152 entries. A list that would exceed that is dropped, which means that every page may
have changed. The upgrade applies the limit to existing lists. A list that a forced recovery drops stays counted, which only lowers the limit.

## Rejected options

Storing ranges leaves scattered writes unlimited. Charging the entries to `max_storage_bytes` limits nothing, because that quota far exceeds the memory.

## Tests

`limit_the_written_page_lists_of_a_tenant` in the catalog's tests.

## Cost

A query node that has not seen the commits of a fork without a list cannot share its parent's cached pages. This was not timed.

[Commits that grow a database](../sqlite/growing-commits-exhaust-log-memory.md) had a similar effect.
