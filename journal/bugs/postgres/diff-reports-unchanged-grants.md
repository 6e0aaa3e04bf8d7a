# A diff reported unchanged grants

**Found by** a model tester of reports.

**Symptom.** A grant and its revocation gave `Changed table`.

**Cause.** The text of an ACL depends on the order of grants, and is null only before the first.

**Fix.** The items are sorted, and omitted if they equal the default.

**Test.** `diffs::report_exactly_the_changed_objects`.

**Cost.** None.
