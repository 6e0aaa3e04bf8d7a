# A stalled import kept the write lock

**Found by** a model tester of histories under faults. After an upload went silent, another writer got `SQLITE_BUSY` after 40 s.

**Cause.** A lock was renewed for as long as its object existed.

**Fix.** A lock has a stall check. While that succeeds, the renewal task releases the lock instead of renewing it, and afterwards
takes it again if it is free. This is safe because the log refuses a commit whose snapshot is no longer the head. An import stalls
when it has waited 10 s for a chunk.

**Cost.** An import that pauses for 10 s fails if another writer commits before it.

**Test.** `release_the_lock_of_an_import_without_chunks` in the engine tests.
