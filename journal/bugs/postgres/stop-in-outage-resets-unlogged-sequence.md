# A stop during an outage reset an unlogged sequence

**Found by** a model tester of the clients. A fork's only unlogged data was a sequence. During a pause of the log or of storage of 43 s, its instance
began an idle stop, and was killed after 30 s. `nextval` had returned 100, and then returned 1.

**Cause.** A stop gets more time if the instance has unlogged data. That check compared files, but the sequence's page was only in the server's buffers.
The wait after SIGTERM had the same check.

**Fix.** Both ask whether the running server has an unlogged relation.

**Cost.** A stop that hangs now also takes ten minutes instead of 30 s if every unlogged table is empty. A model tester's logins then waited over 180 s instead of 15 s
behind an abandoned statement that ignores interrupts.

**Test.** `shutdown::keep_an_unlogged_sequence_during_a_log_outage` in `tests/system/postgres` failed on d95cb3f9.
