# A large diff hid the change of the schema

**Found by** a model tester of the console, in Chromium.

**Symptom.** With 50,000 changed rows, Diff showed only the memory limit's error. A second click on Compare gave the concurrency error.

**Cause.** The page made one request. A cancelled comparison keeps its tenant's slot for a moment.

**Fix.** After `diff_failed` it compares the schema alone, and says that the rows were not compared. It repeats a request that gets `overloaded` for 10 s.

**Test.** `wait for a cancelled diff, and show the schema of a large one` in `console/tests/data.test.js` failed on add4b200.
