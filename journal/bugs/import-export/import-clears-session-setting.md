# An import reset a session's custom setting

A model tester of the tools found that a PostgreSQL import stored `''` where `psql -f` stores a setting's value.
The import resets a setting whose assignments are all local, and missed three session assignments: a dynamic
`SET %s`, a `SET` with a comment before the name, and a `DO` block that assigns the current local value.

The text after `SET` is now tokenized, which skips comments. A computed name disables the reset, so that a change is
refused. The first mention of a session assignment while the setting has a local value is refused too, unless it is a
separate statement. Removing the reset lost: it would refuse ordinary dumps whose triggers set a local flag.

`imports::match_psql` and `imports::leave_nothing_after_failure` have the cases.
The scan still missed two assignments, until [a later fix](import-keeps-transaction-state.md) removed it.
