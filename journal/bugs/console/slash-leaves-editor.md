# A slash could not be typed in the PostgreSQL editor

**Found by** a model tester of the console, in Chromium.

**Symptom.** `/` moved the focus to the field Database. Notices were never shown.

**Cause.** The shortcut exempted only `input` elements, and the client ignored `NoticeResponse`.

**Fix.** It exempts `textarea` and `select` too, and notices precede the results.

**Test.** `type a slash, and show a notice on postgres` in `console/tests/data.test.js` failed on add4b200.
