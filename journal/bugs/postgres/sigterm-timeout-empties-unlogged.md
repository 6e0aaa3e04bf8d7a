# SIGTERM emptied unlogged tables under a low write quota

Found by a model tester of the PostgreSQL engine. A new fork with 120 MB of unlogged rows and a write quota of 2 MiB/s lost them when its
node was stopped.

## Cause

The node exited after 30 s, while the quota was still delaying the persist.

## Fix

The write quota no longer delays the commits of a node that is stopping its instances. After the 30 s, the node waits up to ten more minutes
for the instances that have unlogged data.

## Options that lost

Waiting ten minutes for every instance: a log outage would delay stops that can lose nothing.

## Test

`unlogged::keep_rows_above_the_write_quota` in `tests/system/postgres`. No test covers the longer wait.

## Cost and limits

A tenant can exceed its write quota by its dirty pages when a node stops. The service manager's stop timeout must allow 11 minutes.

Two promises conflict here: a query node exits within 30 s of stopping its instances, and a clean stop keeps unlogged rows. The second protects data, so it stays.

## The ten minutes were removed

A model's review of the recorded bugs found that a longer outage, or full disks, still emptied the tables when the node exited. The node now waits without a limit, and the manual's unit
has `TimeoutStopSec=infinity`. So a query node with an unlogged table that is stopped after the log or storage needs their return, or SIGKILL.
`outlast_an_outage_only_for_unlogged_data` in `crates/query/query/src/shutdown.rs` tests the wait in virtual time.

A model tester then found that a node without any unlogged table never exited while storage was down, because the search for such tables reads directories from storage.
That search keeps the limit of ten minutes, which `limit_only_the_search_for_unlogged_relations` tests. `sigterm_waits_without_unlogged_table.py` in `tests/known_issues` shows the remaining wait.
