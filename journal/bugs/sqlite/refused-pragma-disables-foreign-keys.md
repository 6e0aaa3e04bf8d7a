# A refused `foreign_keys = OFF` applies to the next transaction

**Found by** a model tester of [the rule for closing pipelines](../../decisions/hrana-closing-pipelines.md). `Cursor.executescript("PRAGMA foreign_keys = OFF")` raised, and the
next transaction committed an orphan row.

**Cause.** [The fix for a hidden refusal](executescript-pragma-cascade.md) keeps the pragma.

**Still open.** `Connection.executescript()` sends an identical request, and needs the pragma. Undoing that fix lost, because the old bug was
worse: a usual migration deleted child rows without an error. Here the program asked for the pragma, the error says that it applies, no row is
lost, and `PRAGMA foreign_key_check` finds the orphans. `tests/known_issues/refused_pragma_disables_foreign_keys.py` shows it.

**Later.** [Session URLs](../../decisions/hrana-session-urls.md) decide what was open here, and that script was removed.
