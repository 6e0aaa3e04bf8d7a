# A forced recovery made one wrong clock the group's time

**Found by** a model tester of membership changes.

**Symptom.** The only log node with a disk was 10 days ahead, and all three started with `--force-recovery`. Deleted branches were purged early. The
partition's time then stood still, so TTLs did not expire, and a fork at the current time lacked the latest commit.

**Cause.** The survivor is the only voter until the others have caught up, so its own clock was a quorum. It also dated the recovery's entry alone.

**Fix.** That entry takes a time on which a majority of the survivors agrees to within 1 s. While the voters are so few that a minority of the members
is a quorum, entries are dated by a majority of the members that have responded. Refusing writes until the voters are complete lost, because a sole
survivor must be able to continue. Remembering the survivors lost, because a restart would forget them.

**Test.** `forced_recovery::date_no_entry_by_the_wrong_clock_of_the_only_voter` in `crates/store/replication` failed before the fix.

**Cost.** Two survivors whose clocks disagree wait until one is corrected. A survivor refuses writes for up to 0.6 s after its start, while it asks the members.
A sole survivor still has only its own clock.
