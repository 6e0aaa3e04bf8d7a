# A constraint that uses another domain stayed valid

**Found by** a model that reviewed the recorded limits. After a change of glibc, a stored value violated it.

**Cause.** The node cannot evaluate such a constraint, and skipped it.

**Fix.** It becomes `NOT VALID` if any table stores a value of its domain.

**Test.** `collations::invalidate_a_constraint_that_uses_another_domain`.

**Cost.** That includes constraints that still hold, until `VALIDATE CONSTRAINT`.
