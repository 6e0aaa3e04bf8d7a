# One taken port kept `up` from reopening its data

**Found by** a model tester of the known issues.

**Symptom.** Another program listened on a node's random port while the cluster was stopped, and `up` exited.

**Cause.** The launcher required every address, and an address is a node's identity.

**Fix.** A query node gets a new port. One node of each other role is omitted with a warning, if the role has three replicas. It returns in a run that finds the port free.
A second node of a role is still an error, which also keeps a copy of the directory from starting beside its original.

**Rejected.** Translating addresses in every node and client would let such a copy share the original's high-water marks.

**Test.** `reopen_the_data_while_one_port_of_each_role_is_in_use` in `tests/system/cluster/deployment/up.rs`.

**Cost.** That run has one replica fewer.

**Not covered.** After a reboot, log nodes and controllers wait for every member, so `up` times out after its warning. That is the known issue `rebooted_majority_waits_for_operator`.
`tests/known_issues/up_after_reboot_needs_every_port.py` shows it. Forcing a recovery would lose the commits that only the omitted node and a rolled-back one held.
