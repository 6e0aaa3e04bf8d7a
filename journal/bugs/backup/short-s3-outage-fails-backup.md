# Two seconds of errors from S3 failed a backup

**Found by** a model tester of the operator's tools.

**Symptom.** `create` failed after 1.8 s of `503 SlowDown`, although its retry timeout is 60 s.

**Cause.** The library's default of 10 retries ended first.

**Fix.** Only the timeout ends the retries, which are at most 2 s apart. That applies to every command.

**Test.** `s3_faults::retry_until_the_timeout` in the backup tests. It failed before. `keep_the_lock_after_an_unconfirmed_root` refuses the retry of a 504 with 400, because a lasting 504 fails the command only after minutes.

**Cost.** An endpoint that refuses connections fails a command after 60 s instead of 2 s.
