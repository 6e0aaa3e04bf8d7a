# One restore removed another's marker

**Found by** a model tester of the operator's tools.

**Symptom.** After a drill into another cluster, `delete --keep` removed the source of a running restore.

**Cause.** A marker's name depended only on the backup and the tenants' names.

**Fix.** Each run has its own markers, and removes no others.

**Test.** `failed_tenants::keep_the_source_of_a_failed_restore_beside_a_successful_one` in the backup tests.

**Cost.** The source of a killed restore stays for a day even after a successful rerun. `keep_the_source_of_an_unrecorded_restore_for_a_day` now expects that.
