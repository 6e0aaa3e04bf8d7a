# A plain dump was imported in another locale

**Found by** a model that reviewed the recorded limits. Text sorted differently without an error.

**Cause.** A plain script of `pg_dump` has no locale.

**Fix.** A script with that program's header and no locale needs `--skip-locale`.

**Test.** `copies::require_an_option_for_each_omission`.

**Cost.** Such imports need the option.
