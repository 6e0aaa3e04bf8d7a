# A repeated key rotation applied twice

**Found by** a model tester of the operator's tools. A rotation was repeated with its `Idempotency-Key` after a second rotation had removed
its key. It rotated again, and ended every token that had been issued meanwhile.

**Cause.** The controller recognized a repetition only by a key that still existed. The response also described the current key instead of the created one.

**Fix.** The controller remembers each created key for ten minutes, and returns it to a repetition. Old log entries keep the old rule.

The repetition of an admin rotation still gets 401 if it uses the token that the rotation ended. Answering it would give the new token to
any holder of the old one who knows the `Idempotency-Key`. `key recover` prints it.

**Test.** `rotation::return_the_original_key_for_a_repeated_rotation` in `tests/system/api/access`, which failed without the fix.

**Cost.** A new command and a new field in the controller's snapshot.
