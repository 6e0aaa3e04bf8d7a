# An import of about 148,000 large objects failed

**Found by** a model tester of other systems' bug reports. It ended with `out of shared memory`.

**Cause.** A dump sets each object's owner, and the import's one transaction kept each object's lock. Comments, and on version 18 grants, take one too.

**Fix.** The library releases these locks if the same transaction has created the object, which no other session can see. 200,000 objects now load.

**Test.** `dumps::hold_no_lock_on_new_large_objects`.
