# `pagefork sql` reported a committed transaction as rolled back

**Found by** a model tester of the command line. A transaction spanned two requests, and the response to the second was lost.

**Cause.** After any error, the command asked the stream whether it was in a transaction, and took a yes as proof of a rollback.
The old baton says yes whether or not the `COMMIT` has run.

**Fix.** It claims a rollback only if every statement that it sent has a definite result. A cursor that ends early now also counts as an
unknown outcome.

**Test.** `proxies::report_an_unknown_outcome_when_the_response_to_a_commit_is_lost` in `tests/system/api/operations`, which failed
without the fix. The fix has no cost.
