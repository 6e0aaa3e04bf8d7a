# A PostgreSQL import succeeded although its `REVOKE` had no effect

Found by a model tester of suspected bugs.

## Symptom

A function or `DO` block lowered `client_min_messages`, and revoked a privilege on a built-in object. The import succeeded, and the privilege remained.

## Cause

The import detects such a command by its warning, and restored the level only between statements.

## Fix

During an import, the library restores the level before each `GRANT` and `REVOKE`.

## Tests

`copies::refuse_a_revoke_whose_warning_is_suppressed` in the `postgres` tests.
