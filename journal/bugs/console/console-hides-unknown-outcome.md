# The editor implied that a commit with an unknown outcome was not stored

**Found by** a model tester of [the report of failed scripts](failed-script-hides-commits.md).

**Symptom.** The log was unreachable during a script's `COMMIT`, which was applied later. The page said that a transaction without a commit is not stored.

**Cause.** It showed the error's message, and ignored the code `outcome_unknown`.

**Fix.** For that code and PostgreSQL's equivalents, it says only that the changes may have been applied.

**Test.** `report that a SQLite commit has an unknown outcome` in `console/tests/data.test.js` failed without the fix.
