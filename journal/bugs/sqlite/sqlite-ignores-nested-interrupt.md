# SQLite ignores or converts the interrupt of a speculative write

**Found by** a model tester of commits, in three forms. Within a second of another commit, a batch returned a row that called an intact FTS4 index
malformed. A valid `INSERT` with window functions failed with `SQLITE_ERROR`. A pooled connection lost the statistics of `ANALYZE`, so other sessions
used the wrong index.

**Cause.** A speculative attempt is interrupted after 10 ms. SQLite ignores the error of some nested statements, and replaces it in others, so the
attempt counted as final.

**Fix.** The progress handler records every interrupt as the statement's error. Whatever SQLite then does, the statement returns no further row,
cannot commit, and discards its parsed schema. A speculative attempt runs again under the lock. The [special case for
`writable_schema`](interrupted-schema-load-corrupts-index.md) is deleted.

**Cost.** After each interrupted attempt, one connection parses the schema again. This was not timed.

**Test.** `repeat_a_speculative_write_whose_compilation_was_interrupted` and `discard_planner_statistics_whose_load_was_interrupted`, in
`interrupts.rs` of the engine tests, failed without the fix.
