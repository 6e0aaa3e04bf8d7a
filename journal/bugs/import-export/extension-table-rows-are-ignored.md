# A diff and a copy ignored an extension's rows

**Found by** a model tester of reports about other systems. A diff missed changes to `spatial_ref_sys`, and a copy reverted an update.

**Cause.** The diff skipped an extension's tables, and `pg_dump` omits their built-in rows.

**Fix.** The diff compares them. A copy replaces the rows of each one whose hash differs, and rebuilds materialized views and indexes on expressions. An export still omits such an update, as `pg_dump` does. No fix of that was attempted.

**Test.** `copies::copy_and_compare_the_rows_of_an_extension`.

**Cost.** Those tables are read too. That was not timed.
