# Lookups did not recover after a stall

**Found by** [the branch job on separate machines](../../measurements/separate-machines.md): at 5,000 jobs a second the cluster collapsed with idle cores, while the busiest leader sent 173 MB/s.
The cause was only inferred there.

**Reproduction.** `admission::recover_lookups_after_a_stall_on_a_link_with_limited_bandwidth`, in `crates/testing/simulator/tests/faults`, runs in virtual time. A tenant forks 1,000 times a second,
and another query node looks up its head 50 times a second over a link of 40 kB/s. Lookups took under 100 ms until the link stalled for one second.
Those that began three seconds after the stall still failed with a timeout of 10 s.

**Cause.** A batch asked for all events since the last *answered* batch. With a latency of L, each of at least 25 batches a second carried L seconds of events, so latency raised the
traffic, and traffic the latency.

**Fix.** A client with two unanswered batches adds a random ID to its next ones. The leader remembers how far it has sent each tenant's events to that ID, and repeats only those of its previous
response. The test now has lookups under 100 ms again three seconds after the stall. Segments, which a read needs to be right, are still listed from the client's `known_lsn`.

| Option | Why it lost |
|---|---|
| A limit on unanswered batches | Events are still repeated that many times, and the lookups that wait need a queue and deadlines of their own |
| No events in overlapping batches | Every changed branch would miss the cache, just when the node is overloaded |

**Cost.** `OpenHeads` has a new field. If responses are lost or applied far out of order, their events are not sent again, which causes cache misses.

The run on separate machines was not repeated, so other causes at that rate are not excluded. The branch lock's limit on the commits of one parent remains.
