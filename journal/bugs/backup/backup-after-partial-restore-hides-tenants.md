# A backup after a partial restore hid the other tenants

**Found by** a model tester of the operator's tools.

**Symptom.** A replacement cluster could not begin one tenant. The next backup succeeded without it, and became the source of the rerun.

**Cause.** Only a tenant with the status `Restoring` showed an incomplete restore.

**Fix.** A cluster that shares no tenant with the newest backup must have each of its restorable names. A cluster that has deleted all of those tenants is
exempt, unless a restore's marker names that backup.

**Test.** `overlaps::keep_the_source_of_an_incomplete_restore` in the backup tests. It expected that `create` to succeed.

**Cost.** A replacement cluster that omits a tenant on purpose needs another location.
