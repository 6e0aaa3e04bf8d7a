# A restored tenant exceeded its storage quota

**Found by** a model tester of the operator's tools.

**Symptom.** A tenant of 3.9 MB with 20 slightly changed forks took 74.6 MB after its restore, and could not write.

**Cause.** The restore committed as images the versions that storage had held as deltas.

**Fix.** For pages that a timeline already has, the restore reads them from the new tenant and commits deltas. The same tenant now takes 3.9 MB.

**Rejected.** Deltas in the backup would make its blocks depend on each other.

**Test.** `recovery::restore_small_changes_as_deltas` in the backup tests.

**Cost.** Such pages take one more read, and their chunks are committed in sequence. The backup itself is as large as before.

Overwritten pages are therefore restored at 256 KiB per round trip. A model tester restored 200 MB, half of it overwrites, on a loaded machine:

| Delay per request | Before | After |
|---|---|---|
| 50 ms | 3.9 s | 31.0 and 28.0 s (control run: 4.5 s) |
| None | 1.9 s | 2.8 s |

Each figure is one run. Staging the pages that remain full images, and committing only the deltas, should remove most of that cost. It was not tried.
