# A failed script did not show what it had stored

**Found by** a model tester of the console, in Chromium.

**Symptom.** After `UPDATE ...; SELECT nope`, the page showed only the error. The corrected script then applied the update twice.

**Cause.** Both clients discarded the earlier results on an error, and Hrana's `sequence` does not say which statement failed.

**Fix.** The console splits a SQLite script by the rules of `sqlite3_complete`, and runs it as a cursor's batch whose steps each require the previous one. On both engines it lists the statements that ran, and says which are stored.

**Test.** `report what a failed script has stored`, `split a SQLite script only between its statements` in `console/tests/data.test.js` failed on add4b200.

**Cost.** A SQLite run takes a second request, which closes its stream.
