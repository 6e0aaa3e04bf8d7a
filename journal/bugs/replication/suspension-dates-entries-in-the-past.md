# Entries were dated in the past after a suspension

**Found by** a model review of the code, and reproduced on simulated nodes.

**Symptom.** Every wall clock advanced by a day while the monotonic clocks stood still, as when a machine with a whole cluster resumes. The next entry was dated a day early.

**Cause.** A peer's clock report advances by the monotonic clock. Until the next heartbeat, the old reports outvoted the leader's correct clock.

**Fix.** When its wall clock gains more than 10 ms on its monotonic clock, a leader dates no entry until a quorum has reported again.

**Rejected.** Dropping the reports would forget the clock of a failed replica just when the leader's own becomes wrong. `CLOCK_BOOTTIME` need not count the pause of a virtual machine.

**Test.** `date_no_entry_before_its_proposal_after_a_suspension` in `crates/store/replication/tests/groups/consensus.rs` failed before the fix. No real machine was suspended.

**Cost.** Writes wait for one heartbeat after such a step.
