# Known failures of similar systems

Neon, mvSQLite, Graft and Litestream have published failures in garbage collection, at branch points and after size
changes. Each row stands for a whole kind of failure. Caches hide most of them, so a test must read from layer files or
through a node that has not seen the page.

`layers` is `crates/store/layers/src/tests/`, `storage` is `crates/store/storage/tests/node/`, and `process` is `tests/system/`.
The simulator (`match_the_model_without_faults`, `keep_the_guarantees_under_faults`) also exercises rows 1 to 8 at random.

| # | Failure | Tests |
|---|---|---|
| 1 | Collection removes a version that only a fork reads | process `keep_forks_of_overwritten_and_deleted_parents`; layers `keep_only_the_fork_point_of_an_overwritten_parent`, `collect_a_chain_of_deleted_parents`, `detect_each_broken_collection_rule` |
| 2 | A fork is accepted at a position that was collected | process `fork_at_retention_edge`; `retain_exactly_the_window` in `crates/store/catalog`; layers `detect_each_broken_collection_rule` |
| 3 | A read mixes the layers from before and after a compaction | storage `read_exactly_during_continuous_compaction_and_restarts`; layers `match_model_under_random_operations` |
| 4 | A deferred deletion removes a file that is in use again | layers `survive_a_power_loss_at_every_write_of_a_compaction`, `keep_files_that_a_running_job_reads`; storage `read_exactly_during_continuous_compaction_and_restarts`. Only the simulator moves segments meanwhile |
| 5 | A fork of the head lacks a commit that storage has not ingested | process `fork_commit_that_storage_has_not_ingested` |
| 6 | A restarted replica serves a child before it has its ancestors' writes | storage `wait_for_ancestors_or_fail_after_a_power_loss` |
| 7 | A fork without writes cannot read its parent | process `read_chains_of_unwritten_forks`; layers `read_through_forks_without_writes` |
| 8 | Truncated pages reappear when the database grows again | layers `keep_truncated_pages_zero_after_growth`; `send_truncation_to_every_overlapped_segment` in `crates/store/catalog` |
| 9 | Code assumes pages of 4,096 bytes | process `import_fork_and_export_every_page_size`, `match_local_sqlite_at_every_page_size` |
| 10 | Pages shift at SQLite's lock page, 1 GiB into the file | process `import_fork_and_export_past_the_lock_page`, `match_local_sqlite_past_the_lock_page_with_bounded_memory` |
| 11 | A prefetched page is used after a commit has replaced it | process `prefetch_no_old_version_into_a_small_cache`; `resolve_to_position_with_equal_content` in `crates/store/store-client` |
| 12 | Two writers commit on the same base | node `refuse_a_delayed_writer_whichever_log_node_fails_meanwhile`; `accept_one_of_two_commits_on_the_same_base` in `crates/store/catalog` |
| 13 | A failover discards acknowledged commits | replication `keep_acknowledged_commits_when_the_live_nodes_swap` |
| 14 | A membership change prefers a log that lacks commits | replication `keep_commits_when_a_lagging_member_is_preferred_and_the_leader_is_replaced`, `keep_a_former_member_until_its_replacement_has_caught_up` |
| 15 | A replica with an empty disk votes | replication `count_an_old_or_empty_disk_in_no_quorum_until_it_is_repaired`, `create_no_second_history_when_two_members_are_wiped` |
| 16 | A leader serves a stale read after a pause | replication `refuse_reads_on_a_leader_that_was_paused_and_replaced`, `stay_linearizable_and_converge_under_random_faults` |
| 17 | A power loss, or corruption on a minority, loses commits | replication `keep_commits_through_repeated_cluster_power_loss_under_load`, `repair_a_preferred_leader_with_a_damaged_file`; process `repair_corruption_that_no_read_touches` |
| 18 | A failed write or sync advances the durable position | node `serve_every_commit_from_a_storage_node_whose_writes_or_syncs_failed`; storage `claim_nothing_durable_while_writes_or_syncs_fail`; replication `acknowledge_nothing_while_the_disk_fails_and_resume_afterwards` |
| 19 | A full disk breaks reads or deletions | node `refuse_only_writes_while_most_log_disks_are_full`, `refuse_only_writes_while_most_storage_disks_are_full`, `read_and_delete_after_a_reboot_with_no_free_space`, `keep_writing_while_one_log_disk_and_one_storage_disk_are_full`, `refuse_only_the_tenant_that_would_fill_the_storage_disks` |
| 20 | One tenant's reads dominate a node | storage `keep_quiet_reads_fast_during_floods_of_large_and_small_reads`, `keep_the_indexes_of_others_cached_during_a_scan` |
| 21 | One tenant's branches or long jobs starve background work | storage `collect_one_tenants_garbage_while_another_has_many_branches_and_long_jobs`, `flush_during_a_long_compaction_and_slow_only_the_indebted_tenant` |
| 22 | A bulk load leaves compaction debt, or takes a node's memory | storage `slow_a_bulk_load_on_a_capped_disk_and_keep_all_reads_fast`, `leave_memory_to_others_when_a_tenant_writes_many_segments`; node `commit_ahead_of_a_bulk_load_and_a_branch_storm` |
| 23 | A restored or recreated tenant sees another's data, or an empty ID selects shared data | process `never_show_marker_of_another_tenant`, `refuse_empty_names_and_ids`, `purge_deleted_tenants` |
| 24 | An idle session expires, inside or outside a transaction, also across a restart | process `keep_idle_clients_working` (`@libsql/client` over HTTP and WebSocket, Python `libsql`), `let_writers_pass_an_idle_transaction`, `let_writers_pass_a_transaction_whose_cursor_is_not_read`, `abort_whole_transaction_when_its_node_is_lost` |

`node` is `crates/testing/simulator/tests/faults/`, and `replication` is `crates/store/replication/tests/groups/`. Rows 18 and 19 use
simulated disks only.

## Tests that could not fail

- **No process test of the SQL path saw a collection.** Storage flushes after 15 s and sweeps every 10 s, about as long
  as `fork_at_retention_edge` ran, so it checked little but the catalog's cutoff. It now sets both to 100 ms.
  `keep_forks_of_overwritten_and_deleted_parents` first waits until `usage` and the files of every replica hold all 18
  versions of a table, and then until they hold the 3 that are needed. Only then does it restart the nodes and read.
- **The prefetch test had a cache larger than its table.** The same workload now also runs with a cache of 128 KiB.

With the rule that ignores fork points compiled into the binary, both collection tests fail: one because only 2 versions
remain, and the other because a fork reads pages of zeros. The tests of rows 3 to 11 were judged only by reading them.
