# `delete --keep` removed the source of a failed restore

**Found by** a model tester of the operator's tools.

**Symptom.** A restore failed when its query node restarted. The cron job deleted its backup before the rerun.

**Cause.** A restore removed its markers whatever its result was.

**Fix.** The markers stay for a day, unless the restore succeeded or failed only because its names were taken.

**Test.** `failed_tenants::keep_the_source_of_a_failed_restore_beside_a_successful_one` in the backup tests. `backdate_roots` now ages the markers too, and
`report_damaged_objects` calls it after its failed restores.

**Cost.** A failed restore of a backup with a damaged manifest makes `delete --keep` fail for a day, unless that backup is deleted by its ID.
