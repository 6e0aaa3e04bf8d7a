# A hidden refusal of `foreign_keys = OFF` let a `DELETE` cascade

**Found by** a model tester of the clients. Python's `connection.executescript('PRAGMA foreign_keys = OFF')` returned, and replacing a
parent row deleted its children.

**Cause.** The pragma ended with its stream, and that method discards the refusal.

**Fix.** For a Python script that ends with this pragma, `close` fails too, so the client keeps the stream and the pragma applies to its
next call or transaction. The error says so. Failing the next call lost: it can be another `executescript()`, which would silently do
nothing. Other pragmas still end, because a program that saw `ignore_check_constraints` refused must not run with it.

**Still open.** After that call or transaction [the pragma ends](used-pragma-is-dropped.md).

**Test.** `test_script_that_only_disables_foreign_keys` in `tests/clients/python_transactions.py`.

**Cost.** A program that sees the error also runs its next call without foreign keys.
