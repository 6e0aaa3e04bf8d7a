# A review of the tests that changed after add4b200

A model reviewer that wrote none of the changes read every test from which `git diff add4b200 d95cb3f9` removes a line, except those of `tests/known_issues` and the Django example.
It judged from the diffs and the journal, and planted no faults. It found no test that was weakened without a reason.
`answer_like_a_catalog_that_packs_no_timeline`, `may_have_lost_name`, `sandbox::check_limits`, `keep_the_lock_after_an_unconfirmed_root` and
`back_up_after_a_recovery_of_the_controller` were left to other reviewers.

## Weaker, for a reason

| Test | What it no longer requires | Reason |
|---|---|---|
| `forward_to_a_home_and_avoid_a_failed_one`, and two unit tests of forwarding | Forwarding to a home | That mechanism is deleted. `avoid_a_failed_home` keeps the rest |
| `refuse_only_stale_real_tokens_of_a_contentless_index` | The refusal of a short stale number | A correct index of `round(price, 2)` has the same terms. It is a known issue |
| The simulator's moves | Success while a replica is down | A move now needs every replica. The exemption matches only that error, and only after faults |
| The layers' model | The exact count of versions | Only in the new test whose deltas keep their bases. The older tests still count exactly, but fold without a limit, unlike a node |
| `look_up_stored_columns`, the table of `extension_indexes.py` | Indexes on `round()`, on a real number's text and on a real default | SQLite versions can compute those differently, so the extension now refuses them. New cases require that |
| `idle_client.py` | "transaction was aborted" from Python's `libsql` | Its lost request can have been a `COMMIT`, so `outcome_unknown` is the correct answer |
| `roles.rs` | Inherited passwords on forks of a protected `main` | Such forks now refuse them |
| `imports.rs`, `separate_tenants_with_one_name`, the export in `collations.rs` | Success without an option | Each command now refuses without it |
| `reset_to_the_parent_and_list_tokens` | That an ended run's token is unlisted, and the list's order | The token is listed while it can use a branch |
| `read_no_shared_pack_until_its_verification_is_due` | That `delete --keep` reads no pack, and that `create` accepts empty ones | Both checks protect the last correct backup |
| `keep_the_source_of_an_unrecorded_restore_for_a_day` | That a successful restore removes a killed one's marker | The marker may belong to another cluster's restore |
| `inspect_at_most_64_ancestors_of_the_source` | That limit under the current rules | New tests cover 70 and 200 ancestors |
| The volume's persist policy | A persist as soon as a recovery has ended | It follows once the server is in production, so that full disks do not hang a login |
| `logs.rs`, `shutdown.rs`, `zygotes.rs` | A log line at once, and that no process exits during a listing | Those were races of the tests |
| `capture_output` | An end within the test timeout | A command now fails after that much silence, or after 600 s. No test asserts speed |
| The runner of `tests/known_issues` | The symptom in the first run | One of three runs proves that a bug is open. It can hide a rare setup failure, but no fix |

## As strict, or stricter

| Tests | Change |
|---|---|
| `home_nodes.rs` | No request may fail, where writes could before |
| The simulator's `model/branches.rs` | One exemption is gone, and a reset's new parent is predicted |
| `partitions.rs`, `placement.rs`, `random_recoveries.rs`, `full_text.rs`, `branch_identity.rs` | Expected failures, and a cycle of parents, became tests of the correct result. The console's test still gets a cycle, from a mock |
| `tenant_moves` | An interrupted move must now complete, and a recovered target must keep the tenant |
| `read_replaced_branches` | It requires each error that it suppressed |
| `branch_diff.rs`, `extensions.rs`, `full_disks.rs`, `collations.rs`, `overlaps.rs`, `bootstrap.rs` | More cases or assertions |
| `erase_interior_index_page_below_ambiguous_page_count` | Replaced by a comparison of a very large file with a small one |
| `stop_early_and_restart_without_copying` | It stops `main` instead of forking it. The bound is the same |
| `match_local_sqlite_past_the_lock_page_with_bounded_memory` | Only the reference database moved into memory |
| `keep_the_last_backup_of_a_tenant_that_the_directory_lost` | It rolls the log back too, because the directory now recovers the tenant otherwise |
| `admin_tokens.rs`, `bulk_writes.rs`, `bulk_load.rs`, `log_disk_use.rs`, the fixtures | Only imports, visibility and shared helpers |

The rows that left `inherent-limits.md` are: a domain's constraint, an unchecked partition key, LSNs beyond the time, a removed client header, `delete --keep` during a
read-only restore, and a plain dump's locale. Each has a fix or a refusal. What remains of the partition key is among the README's known issues.

## Tests that were loosened before add4b200

| Test | State at d95cb3f9 |
|---|---|
| The random diff's 24 forks | Restored, with moved rows and renames |
| Signals to clones without a volume | Restored, in `start_a_fork_whose_clone_is_killed_or_paused` |
| The benchmark's limit of 36 loads | Removed. `slow_120_concurrent_loads_and_fail_none` tests that load |
| 10 seeds for each planted collection fault | Restored for the four older faults. The two newer ones need more |
| Four failing simulator seeds | Their bugs are fixed, and directed tests interrupt each step of a move |
| The model's three exemptions | `BranchNotFound` is gone. A late purge and `HeadMoved` during faults **are still accepted** |
| Seven deleted expected failures | Five remainders have one again, and the domain's is fixed. Statements that need over 8 MiB in an overload **have none** |
| `position_not_retained` after a pause within a lookup | Kept. It matches the manual |
| `VACUUM`'s warnings in the regression comparison | Kept. The manual says that they are not counted |
| The bound of 30 layers in a bulk load | Kept. It is stricter for the isolated run, and the control still exceeds it |
| A rotated admin token | `rotation` tests require the refusal right after the rotation, without a wait |
| A collection that does not fit | Tested on simulated disks, **not on real ones** |
| The log's pauses of 300 ms in the overload test | **Not restored.** Milder stalls start no limit |
| The planted bug that removes two guards | **Not restored.** No simulation protects the check of tombstones alone |
| Scripts with `depends_on_timing` | **Unchanged.** 15 can end as inconclusive, also after most errors |
| The fault test's operations and accepted errors | **Unchanged** |
| JavaScript and Rust calls that end with a pragma or savepoint, and the Go client | **Not added** to the random comparison |
