# A SQLite real looked like an integer

**Found by** a model tester of the console, in Chromium.

**Symptom.** 1.0 was shown as `1`, and 2^62 as `4611686018427388000`. The guide did not mention that long values are cut.

**Cause.** The value went through JavaScript's `String`.

**Fix.** A real always has a decimal point or an exponent. The guide states the cut.

**Test.** `show a SQLite real as a real` in `console/tests/data.test.js` failed on add4b200.
