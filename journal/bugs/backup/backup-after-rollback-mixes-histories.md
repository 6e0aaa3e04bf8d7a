# A backup after a rollback mixed two histories

**Found by** a model tester of backups.

**Symptom.** Every disk was reverted to a snapshot. The next incremental backup verified, but restored pages of the abandoned commits.

**Cause.** The log reused LSNs, and a backup identified versions, unchanged segments and unchanged tenants by LSN alone.

**Fix.** Each leader's term has a random nonce. A tenant records the nonce and LSN of the last pin of each of its last 32 pinning terms, and so does each manifest.
A rollback begins a new term, so a log with the previous backup's pin has that backup's history. Otherwise `create` copies the tenant in full, and `delete --keep` retains the abandoned backup.
The list is part of the fingerprint.

**Rejected.** Comparing page checksums reads every stored block for each backup, also of idle tenants. A list of pin IDs would let a frequent job evict the pin of a rare one.

**Test.** `forced_recovery::separate_the_histories_of_a_rolled_back_log` in the backup tests.

**Cost.** Backups have format version 3. The first backup after the upgrade is a full one, as is one after 32 other terms have pinned the tenant. A tenant takes up to 512 more bytes in the catalog.
