# A copy failed on the default of an array of a domain

**Found by** a model tester of earlier repairs. It reported `function unaccent(text) does not exist`.

**Cause.** Parsing the literal runs the domain's check, under the dump's empty `search_path`.

**Fix.** An export names the array, composite and range types that contain such a domain. A definition with a literal of one gets the session's path.

**Test.** `copies::copy_literals_that_run_a_domain_check`.

**Cost.** None was measured.

**Still open.** A dump creates a domain's or a function's default before the functions that only the body of the check's function names. Stock `pg_dump` and `psql` 15 fail on it too, with `function public.trim_text(text) does not exist`.
Such defaults are copied if the check needs only a `search_path`. A fix would reorder the dump by dependencies that no catalog has, and was not built. `copy_refuses_domain_array_default.py` shows it.
