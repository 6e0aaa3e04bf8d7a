# A diff showed half of a transaction

**Found by** a model tester of connectors.

**Symptom.** Beside a writer on the base, two tables that each transaction updates had different counts.

**Cause.** `changed-pages` used the branch's list for the common timeline, which it had fetched before the base's snapshot.

**Fix.** It takes the union of both lists.

**Test.** `include_a_commit_between_the_two_sides_lists` in `changed_pages.rs`.

**Cost.** None.
