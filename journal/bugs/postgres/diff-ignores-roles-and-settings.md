# A diff ignored roles, comments, settings and sequences

**Found by** a model that reviewed the recorded limits. `--exit-code` returned 0 for branches that differed in those.

**Cause.** The query did not list them.

**Fix.** It lists them, with the database's properties and grants on an extension's objects. Sequences are equal if their next values are, now or after a recovery, because every fork starts with one. A tester's `REVOKE` on a function of `pgcrypto` is rightly no difference: PostgreSQL warns `no privileges could be revoked`.

**Test.** `diffs::report_exactly_the_changed_objects` and `report_only_the_changed_sequences`.

**Cost.** It was not timed.
