# A SQLite diff fails after 90 s of tables that only one side has

**Found by** a model tester of the diff's fixes, with 220 added tables and 0.5 s of latency. The diff failed with "the transaction was aborted".

**Cause.** The diff resumed the idle side's transaction only after a single table that took over 10 s. Many shorter tables never triggered that.

**Fix.** The time counts from the last resumption.

**Cost.** One `SELECT 1` on each side, at most every 10 s.

**Test.** The suite has none. The tester's script needs two minutes of real time, and failed without the fix.
