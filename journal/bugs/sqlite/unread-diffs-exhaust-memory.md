# Unread diffs exhausted a query node's memory

**Found by** a model tester of access control. Seventy unread responses of `GET B/diff` took a node beyond its budget, and so did lists of sessions.

**Cause.** The permits of these routes and of `changed-pages` ended with their handlers, and SQLite's schema was not compared with the limit.

**Fix.** Each response holds as many of its tenant's list permits as a list of its size, until it is sent or its token ends. The schema is checked.

**Test.** `branch_diff::bound_the_unread_responses_of_diffs`.
