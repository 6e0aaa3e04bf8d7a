# After a reboot, no error named the member that the cluster waited for

**Found by** a model tester of the operator's tools. Of three machines, each with a controller and a log node, one stayed down after a power loss.

**Cause.** The check of the token failed before any request reached the log, and discarded its errors. So did the status.

**Fix.** Both ask the members of a group without a leader why they wait, and report that.

**Test.** `controllers::name_the_absent_members_of_rebooted_groups` in `crates/testing/simulator/tests/faults` failed before the fix. It covers the status.

**Cost.** The status takes up to 0.5 s longer while a group has no leader.
