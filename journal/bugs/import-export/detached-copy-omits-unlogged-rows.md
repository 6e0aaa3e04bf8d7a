# A detached copy omitted unlogged rows

**Found by** a model that reviewed the recorded limits. The command succeeded with empty tables.

**Cause.** It reads a fork, which starts as after a crash.

**Fix.** It refuses a database with unlogged relations unless `--skip-unlogged-rows` is set. Reading them from the parent would mix two positions.

**Test.** `copies::require_an_option_for_each_omission`.

**Cost.** Such copies need the option.
