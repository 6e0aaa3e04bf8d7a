# A diff after a forced recovery reported no change

**Found by** a model tester of forced recoveries. A fork had dropped a table, and `branch diff --exit-code` exited with 0.

**Cause.** The recovery gives each branch a new timeline whose fork point is its head, and that is the diff's default base.

**Fix.** The catalog marks those timelines. `changed-pages` without `base` fails on them with 410, and both engines' diffs take their base from it.

**Test.** `forced_recovery::refuse_a_diff_against_a_discarded_fork_point` in the cluster tests.

**Cost.** One more request in a PostgreSQL diff. A recovery under an earlier release left no mark, so its branches need `--base` without being told. `diff_misses_changes_before_earlier_recovery.py` shows it.

**After a restore.** A model tester of the operator's tools found that a restore lost the mark: in a backup, such a timeline equalled that of a reset to the branch's own head.
A pin now captures the marks, format 7 stores them, and `RestoreStep::ExtendTimelines` sets them. The test is `forced_recovery::refuse_the_diff_of_a_lost_fork_point_after_a_restore` in the backup tests.
