# Clocks that did not agree dated entries by their median

**Found by** a model tester of the core.

**Symptom.** One log node's clock was 8 days ahead, and the node was stopped. Another clock then stepped 4 days ahead. Commits succeeded instead of failing,
and a branch with a TTL of one day and a restorable tenant were purged. With two clocks behind, a fork at a timestamp contained a later commit.

**Cause.** Without a majority for its own clock, the leader took the time that a majority had reached and the time that a majority had not passed. For three
clocks both are the median, so the result looked precise however far apart they were. A stopped node's last report also counted for ever, even if it had been outvoted.

**Fix.** A majority of the clocks must lie within 500 ms of the result. Otherwise only the earliest clock is a bound, and writes are refused. Each second, a
replica drops the reports that the result contradicts. Dropping every report of a stopped node lost: a correct one keeps writes going beside one wrong clock.

**Tests.** `consensus::refuse_commands_while_all_clocks_differ` and `consensus::forget_the_wrong_clock_of_a_stopped_member` in `crates/store/replication` failed before the fix.

**Cost.** A node with a wrong clock is asked for it every second instead of every 10 s.
