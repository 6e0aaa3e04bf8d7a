# Tests failed now and then

**Found by** a model tester, in two runs of `.ci/run` at add4b200, one of them on a heavily loaded machine.

| Test | Cause | Change |
|---|---|---|
| `read_no_outdated_page_or_size` | `start_fork` listed the sandboxes and then required each one's status. The test abandons a fork in each round, so an earlier instance can stop in between | A process that has exited is skipped. The new fork's postmaster must still be found |
| `match_a_local_file`, `run_churn` | Probably `capture_output`, which gave a whole workload the 120 s that are meant for one wait. It discarded the output, so a hang is not excluded | The timeout counts from the last output, up to ten minutes in all. Both programs print their progress, and a timeout shows it |
| `compare_rust_libsql` | A query node exited without a log line. The likeliest cause is a signal for a reused process ID, from the Python harness of another cluster. A crash is not excluded | That harness checks a process's command before it signals it. A failed test prints the status of each node that has exited |
| `show_errors_slow_statements_and_stops` | Not seen to fail. It read the log once, although lines arrive through a pipe. A similar test of ae7a9c49 failed | It waits for the last line |

Other failures were the product's, such as [the dropped write locks](../replication/follower-stall-drops-write-locks.md).
