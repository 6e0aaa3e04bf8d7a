# Diff did not say what it had compared

**Found by** a model tester of the console, in Chromium.

**Symptom.** "No differences" followed a migration in another PostgreSQL database, or a reset to the branch's own history. A reload forgot the chosen database.

**Cause.** A reset moves the fork point, and the page named neither the base nor the database. The choice was only in memory.

**Fix.** The page names both, and the choice is stored for the tab's session.

**Test.** `use, name and remember the chosen database` in `console/tests/data.test.js` failed on add4b200.
