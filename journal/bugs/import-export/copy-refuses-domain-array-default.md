# A copy failed on the default of an array of a domain

**Found by** a model tester of earlier repairs. It reported `function unaccent(text) does not exist`.

**Cause.** Parsing the literal runs the domain's check, under the dump's empty `search_path`.

**Fix.** An export names the array, composite and range types that contain such a domain. A definition with a literal of one gets the session's path.

**Test.** `copies::copy_literals_that_run_a_domain_check`.

**Cost.** None was measured.
