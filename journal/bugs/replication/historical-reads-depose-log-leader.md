# Concurrent reads at an LSN deposed a log leader

**Found by** a model tester of the log and storage nodes.

**Symptom.** After 4,000 commits of 1,000 pages through one query node, 400 clients read at an LSN through another. The leader's memory grew from 114 MiB to
between 295 and 675 MiB, it lost its leadership, and another tenant's commit took 0.7 s.

**Cause.** A response had up to 4,096 of the tenant's recent events, whatever their size: 6 MB for each of those requests.

**Fix.** A response has only the newest events whose page lists fit in 256 KiB. Every kind of response takes its events from that one function.
In the same run, the memory then grew to 151 MiB, and the leader stayed.

**Cost.** A query node that is further behind reads the affected branches' pages from storage again, as it did after 4,096 events.

**Test.** `limit_a_response_to_the_newest_large_events` in `crates/store/log/src/change_feed.rs`.
