# A token's end killed the instance if its commit was queued

**Found by** a model tester of [the commit deadlines](authorized-commit-outlasts-revocation.md). A commit waited behind one that the write quota
delayed, and its token was revoked. All sessions ended, and unlogged tables were emptied.

**Cause.** Only the tokens of the WAL in flight were confirmed, so the queued commit missed its deadline.

**Fix.** Each commit of WAL or data also confirms the tokens that wait behind it, and skips the quota's delay while one is invalid.

**Test.** `sessions::keep_the_instance_after_revoking_a_queued_writer` in `tests/system/postgres`.
