# The index rebuild after an upgrade locked branches out and disabled working indexes

**Found by** a model tester of the [rebuild for branches of 0.1.0](glibc-change-skips-unstarted-branch.md). No library had changed.

| Symptom | Cause |
|---|---|
| Every login failed | The rebuild used the database's `maintenance_work_mem`, and exceeded the instance's memory limit |
| Upserts failed, and an export omitted a unique index | Its function needed the session's `search_path`, so the rebuild failed and marked it invalid |

**Fix.** That rebuild is undone. It ran every upgraded tenant's functions without their sessions' settings, whereas the old bug needs a change
of glibc before a branch's first start. Keeping each index that fails lost, because a function can also hang, or return other keys.

The remaining rebuilds and checks use PostgreSQL's default memory settings. A start with the former versions keeps an index whose names do not
resolve, because the refused start cannot have rebuilt it.

**Tests.** `collations::start_without_recorded_versions`, `collations::accept_valid_constraints` and
`storage::rebuild_indexes_for_other_collation_libraries` in `tests/system/postgres`.
