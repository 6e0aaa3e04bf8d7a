# A role's settings made a valid partition fail its check

**Found by** a model tester of [the fix](collation-check-runs-function-as-superuser.md) that caused it.

**Symptom.** With `extra_float_digits = 0` or an ambiguous `DateStyle` for `postgres`, a valid branch refused connections after a change of ICU.

**Cause.** The checker role has the settings of `postgres`, and formatted the bounds with them.

**Fix.** Each formatting transaction sets the three output settings that `pg_dump` sets.

**Test.** `collations::format_bounds_without_the_tenants_settings` in the PostgreSQL tests.

**Open.** Another model tester locked out valid branches with `quote_all_identifiers = on`, which is new with that role, and with `array_nulls = off`.
Adding both to `ADMIN_SETTINGS` was not tried, and neither has a test.

**Later.** `ADMIN_SETTINGS` has both settings.
