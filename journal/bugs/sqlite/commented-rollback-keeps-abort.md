# `ROLLBACK /* comment */` did not end an abort

**Found by** a model tester of the clients. The stream refused that statement, and so every later one.

**Cause.** The Hrana stream recognized a rollback by splitting at white space.

**Fix.** It uses the engine's tokenizer, which now also accepts a transaction's name.

**Test.** `control_statements::end_an_abort_with_any_form_of_rollback` in the Hrana tests. The fix has no cost.
