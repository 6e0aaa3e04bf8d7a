# A description reset `defer_foreign_keys`

**Found by** a model tester of the [pooling fix](deferred-keys-statement-cache.md). After the pragma and a `describe`, the next
transaction checked its keys at once.

**Cause.** The description parsed the schema outside a transaction, and the end of that read resets the pragma.

**Fix.** A description sets the pragma again. Keeping the parsed schema would not have helped a connection that has none yet.

**Test.** `deferred_transactions::keep_foreign_keys_deferred_across_a_description` in the Hrana tests. The fix has no cost.
