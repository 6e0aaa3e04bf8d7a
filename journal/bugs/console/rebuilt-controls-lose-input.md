# Rebuilt controls lost a click or the focus

**Found by** a model tester of the console, in Chromium.

**Symptom.** In Tables, Previous took the position of Next, and the keyboard lost the focus. A click on Run after an edit of Database did nothing. A revoked token kept seeing PostgreSQL's table names.

**Cause.** Each page and each change of the database replaced the buttons. Only HTTP's status 401 ended a session.

**Fix.** The buttons stay, and only the results reload. A refused PostgreSQL password ends the session too.

**Test.** `keep the focus on Next, and sign out a revoked token`, `use, name and remember the chosen database` in `console/tests/data.test.js` failed on add4b200.
