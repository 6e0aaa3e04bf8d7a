# The regression suite crashed the stock server that it compares with

**Found by** one run of `regression::match_local_server`, in which 50 tests differed.

**Cause.** The stock PostgreSQL 15.20 had a segmentation fault in `MakeExpandedObjectReadOnlyInternal`, during an `UPDATE` of `foreign_key.sql` that calls a cast function in SQL.
The suite expects that call to be refused, but its `SET ROLE` fails without a superuser. Ten seconds of repetitions did not crash again.

**Fix.** Both servers run the suite without that statement.
