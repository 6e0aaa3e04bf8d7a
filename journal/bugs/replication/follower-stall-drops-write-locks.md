# A leader that kept its term dropped every write lock

**Found by** a model tester, from two tests that failed on a loaded machine: `count_every_concurrent_increment_once` and `prefetch_no_old_version_into_a_small_cache`.

**Symptom.** Both followers of a log partition paused for 0.6 s, and no election followed. A waiting writer then committed first, and the lock holder's `COMMIT` got `SQLITE_BUSY`.

**Cause.** A leader stops serving after 475 ms without a quorum, and resumes the same term when its followers return. It took the interruption for the end of its term, and cleared the locks
and the quota accounts. Waiters retry at once, and a holder only with its next renewal.

**Fix.** Both are cleared when the node begins another term. An interruption only fails the waiting requests, which keep their positions, so that they can find a new leader. When the term
resumes, every lock's lease is extended by the interruption. Node leases are still cleared, because their expiry assumes that renewals could arrive.

**Rejected.** A new leader could grant no lock until the holders have had time to renew. That would delay every write after an election by a second. The manual permits `SQLITE_BUSY`
after an election, so the two system tests can still fail if a machine is loaded enough to cause one.

**Test.** `keep_locks_and_their_queue_while_a_leader_has_no_quorum` in `crates/testing/simulator/tests/faults/partitions.rs` failed without the fix.

**Cost.** A holder that fails during the interruption keeps its lock for up to 3 s after it. A former leader keeps its last term's tables in memory.
