# A damaged root blocked every later backup

**Found by** a model tester of backups.

**Symptom.** With the newest root truncated, each `create` failed.

**Cause.** The search for previous entries propagated the error.

**Fix.** It reports the root in `previous_backup_errors` and stops there, so the remaining tenants are copied in full.

**Rejected.** A default `restore` does not skip a damaged root: its scope is unknown, so that could silently restore older data. The error names the backup and points to `backup list`.

**Test.** `failures::replace_a_damaged_root` in the backup tests.

**Cost.** None.
