# Purged updates and expired history stayed in the storage count

**Found by** a model tester of the storage quota. **Partly open.**

**Symptom.** A tenant with 4 MB of 30 MB counted 12 MB, and an insert of 20 MB was still refused after 100 s.

**Cause.** What a measurement finds beyond the charges belongs to no timeline, and no measurement applied below half of the quota.

**Fix.** A measurement also applies if it lowers the count by over 1/128 of the quota.

**Test.** `free_collected_history_below_half_of_the_storage_quota`.

**Open.** That excess is freed by the first measurement after its collection, not at the purge.
