# One stopped log node kept a key from being retired

**Found by** a model tester of the founding fixes. While any log node was down, `key retire` failed with `outcome_unknown` and a rotation was unconfirmed.

**Cause.** The fix for [a rotation that a crash undid](../access/confirmed-rotation-lost-in-crash.md) waited for every log replica, because a node that
missed the change and a rolled-back disk could form a majority with the old keys.

**Fix.** A synced majority of each partition confirms a change again. Instead, a log node counts in a majority only once it is verified, as in replication:

- It records the version of its keys in a mark beside the WAL's high-water mark, before it reports that version. A restarted process whose cached map
  is as new as the mark counts at once.
- After a reboot, or with an older map, it first reads the keys from the controller or from a quorum.
- A quorum is a verified majority of one partition, or all its replicas. All replicas include an intact one that confirmed the change.

**Rejected.** Ignoring the unreachable nodes in the confirmation brings back the old majority. Keys in each partition's log need a new record and snapshot format.

**Tests.** `rotation::confirm_a_rotation_only_once_a_log_majority_has_stored_it` in `tests/system/api/access`, and `token_keys` in `crates/testing/simulator/tests/faults`.
`keep_a_rotation_that_a_majority_confirmed_beside_a_rolled_back_disk` failed without the verification.

**Cost.** With the controllers down, a rebooted log node and one other of three confirm no keys until the third returns. Their partition waits for it too.
