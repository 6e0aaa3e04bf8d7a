# A SQLite result of over 32 MiB showed no row

**Found by** a model tester of the console, in Chromium.

**Symptom.** The page showed the response limit's error instead of the first rows.

**Cause.** It requested all rows in one pipeline response.

**Fix.** It reads a cursor, and keeps only the rows that it shows.

**Test.** `show the first rows of a SQLite result of over 32 MiB` in `console/tests/data.test.js` failed on add4b200.
