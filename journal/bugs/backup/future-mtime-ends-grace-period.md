# A root with a future modification time ended `--keep`'s grace period

**Found by** a model tester, by reading the code.

**Symptom.** A purged tenant's last backup was deleted at once.

**Cause.** Ages were measured from the latest modification time of any root.

**Fix.** The local clock limits that time, which can only lengthen the period.

**Test.** `keep_the_grace_period_beside_a_root_with_a_future_mtime`.
