# The old report of a stopped replica confirmed a wrong clock

**Found by** a model tester of the core.

**Symptom.** One log node had been down for 400 s, and the leader's clock fell 80 ms behind. Forks at a timestamp contained a commit that was sent 40 ms after it.

**Cause.** A report widens by the possible drift, 12 ms a minute on each side, and confirmed any clock that it overlapped.

**Fix.** For a confirmation, the drift counts against the tolerance of 10 ms, so a report confirms nothing after 50 s. It still bounds the time, and the leader waits for that uncertainty.

**Rejected.** Dropping old reports would refuse writes with one replica down and one wrong clock.

**Test.** `confirm_no_wrong_clock_by_the_old_report_of_a_stopped_replica` in `crates/testing/simulator/tests/faults/clocks.rs` failed before the fix.

**Cost.** If one of three replicas has been down for 50 s and the other two clocks disagree, each entry waits for their difference, or for the drift if that is less.
In one simulated run with a follower's clock an hour ahead, a commit took 151, 266 and 389 ms after 10, 20 and 30 minutes of the outage. After 43 minutes a fork
was refused while reads continued, and it succeeded once the clock was corrected. This stays: two of three replicas have then failed, and the two running clocks
cannot show which of them is wrong.
