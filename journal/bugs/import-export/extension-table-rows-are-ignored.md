# A diff and a copy ignored an extension's rows

**Found by** a model tester of reports about other systems. A diff missed changes to `spatial_ref_sys`, and a copy reverted an update.

**Cause.** The diff skipped an extension's tables, and `pg_dump` omits their built-in rows.

**Fix.** The diff compares them. A copy replaces the rows of each one whose hash differs, and rebuilds materialized views and indexes on expressions. [An export now has those rows](export-omits-updated-extension-row.md), which replaced that step.

**Test.** `copies::copy_and_compare_the_rows_of_an_extension`.

**Cost.** Those tables are read too. That was not timed.
