# A statement that runs during an upload misses rows through a stale index

**Found by** a model tester of suspected bugs. A client repeated an `UPDATE` while `PUT .../database` uploaded a file of SQLite 3.40.1 with an index
on `round(price, 2)`. It updated 1,000 of 1,100 rows. A fork at that moment, or the node's crash, kept the stale index.

**Cause.** The upload committed the file, released the lock, and only then rebuilt its stale indexes in a second commit.

**Fix.** The node checks and rebuilds the indexes in the spooled file, erases the result, and commits once. A file whose index cannot be rebuilt is
refused with `invalid_argument`, and nothing is stored; before, it was stored, with `outcome_unknown`. The second idempotency record, which reported
the second commit, is deleted.

**Cost.** The branch stays empty and locked during the check. A file with a rebuilt index is read once more from the spool. This was not timed.

**Test.** `full_text::store_no_stale_index_at_any_position_of_an_upload` in the transfer tests failed without the fix.
