# The editor showed another user's statement

**Found by** a model tester of the console, in Chromium.

**Symptom.** After a token was revoked, the next user of the tab saw its draft. A fork's draft also appeared on `main`.

**Cause.** Only the button **Sign out** cleared the drafts, and their key was the tenant.

**Fix.** Every return to the sign-in page clears them, and the key includes the branch.

**Test.** `show a draft only on its branch, and to its author` in `console/tests/data.test.js` failed on add4b200.

**Cost.** A user whose token expires loses the draft.
