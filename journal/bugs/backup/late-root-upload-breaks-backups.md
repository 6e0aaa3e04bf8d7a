# A late root named objects that `delete` had removed

**Found by** a model tester of the operator's tools.

**Symptom.** S3 stored a root after `create` had failed and `delete` had freed its objects.

**Cause.** `create` removed its lock although the outcome of that upload was unknown.

**Fix.** The lock then stays until it expires after 10 minutes. A root that is later still is found damaged by the next `create`.

**Test.** `s3_faults::keep_the_lock_after_an_unconfirmed_root` in the backup tests.

**Cost.** `delete` is refused for those 10 minutes.
