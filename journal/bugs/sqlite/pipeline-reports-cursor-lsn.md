# `Pagefork-Lsn` named an earlier cursor's commit

**Found by** a model tester of the history. A fork at the reported LSN lacked a row that the pipeline had read.

**Cause.** Only a pipeline cleared the session's LSNs, so those of a cursor stayed for the next request.

**Fix.** Every HTTP request clears them when it returns its stream.

**Test.** `cursors::report_no_lsn_of_an_earlier_cursor` in the Hrana tests. The fix has no cost.
