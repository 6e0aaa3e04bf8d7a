# A slow retention snapshot stopped garbage collection

**Found by** a model tester that read the code.

**Symptom.** In a simulation with responses that took 4 s, nothing was ever collected.

**Cause.** Sweeps abandoned the request after the 2 s that a flush may wait.

**Fix.** A sweep waits as long as any request to the log, 10 s.

**Test.** `collect_garbage_when_a_snapshot_takes_longer_than_the_retention_timeout` in `crates/store/storage/tests/node/collection.rs`.

**Cost.** Sweeps take longer while a partition is unavailable.
