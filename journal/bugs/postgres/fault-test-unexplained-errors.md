# The fault test accepted errors and stalls without a cause

**Found by** a model reviewer of the checks. The checker accepted twelve error codes at any time, and required progress only after the
last fault, so a cluster that failed every commit for 90 s passed.

**Change.** The history records the end of each fault, and `checker/availability.rs` requires a cause:

- An error of an outage needs a fault during the operation, or in the 30 s before it.
- `SQLITE_BUSY` and `40001` are accepted only from a writer, beside a fault or another writer that was not refused. Writers that all fail do
  not excuse each other.
- A branch's deletion also explains the end of its PostgreSQL sessions. The first version missed that, and a model tester of the change found it.
- A full disk is accepted only with `--url`, because the test's own faults fill none.
- Faults follow each other within 3 s, so the first rule excuses every error between the first and the last. Two additions cover that phase.
  Clients start 3 s before the first fault, and the time without a fault is summed over a branch's consecutive failed commits.

The seeds, the faults, their duration and the workload are unchanged.

**Rejected.** A bound below the 3 s between faults would report a vanished client's write lock, which the manual allows for 10 s.
Deciding from the failed nodes which requests must succeed needs each replica's catch-up state, which the history lacks. An isolated
error between two faults therefore still passes.

**Tests.** `detect_error_that_no_fault_explains`, `detect_conflict_without_concurrent_writer` and `detect_stall_that_spans_faults` plant each case.
Four runs of a debug build (three of 15 s on PostgreSQL, one of 150 s on both engines) had no violation at a load average near 100 on 32 cores.
