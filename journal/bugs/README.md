# Bugs

Each report has the cause, the fix and the attempts that failed, as of the time of its writing. The tests that it names can have been replaced since.

The tables list the reports that are **open**, wholly or in part. Most of these bugs were fixed, and a narrower case remains, which the named test shows as an
[expected failure](../../docs/internals/testing.md#known-issues). When you fix one, delete its row here.
The manual's [known issues](../../docs/reference/known-issues.md) and [inherent limits](../../docs/reference/inherent-limits.md) also have the open bugs that have no report.

## Tokens and the audit log

The reports are in [access/](access/).

| Open report | What remains is shown by |
|---|---|
| [The tokens that a revoked admin token had created stayed valid](access/admin-revocation-spares-tenant-tokens.md) | `provisioned_token_outlasts_revocation.py` |
| [An authorized commit outlasted its token's revocation](access/authorized-commit-outlasts-revocation.md) | `commit_completes_after_token_expiry.py` |
| [A write for a missing branch `a/b` reaches `a`](access/missing-branch-url-writes-to-prefix.md) | `missing_branch_url_writes_to_prefix.py` |
| [A restarted query node recorded no request of a revoked admin token](access/restart-forgets-revoked-admin-key.md) | `emptied_node_skips_audit_of_revoked_admin.py` |
| [A partitioned query node accepted a rotated admin token](access/rotated-admin-token-still-works.md) | `partitioned_node_accepts_retired_key.py` |
| [Three actions left no audit event](access/three-actions-leave-no-audit-event.md) | No test; only the report notes it |

## Backups

The reports are in [backup/](backup/).

| Open report | What remains is shown by |
|---|---|
| [A backup stored a relisted tenant under its former name](backup/backup-keeps-former-name-of-relisted-tenant.md) | `backup_refuses_only_relisted_tenant.py` |
| [A move marked a tenant as undeleted, so its last backup never expired](backup/moved-tenant-backup-never-expires.md) | `keep_retains_purged_tenant.py` |

## Branches and quotas

The reports are in [branches/](branches/).

| Open report | What remains is shown by |
|---|---|
| [A diff after a forced recovery reported no change](branches/diff-after-recovery-reports-no-change.md) | `diff_misses_changes_before_earlier_recovery.py` |
| [A diff missed an added column's values, and several kinds of object](branches/diff-misses-added-columns-and-other-objects.md) | `diff_misses_reserved_sequence_values.py` |
| [Purged updates and expired history stayed in the storage count](branches/purged-updates-keep-quota.md) | `expect_failure_measured_excess_of_a_branch_delays_its_release` |
| [One position had two contents after its name was reused](branches/reused-name-position-has-two-contents.md) | `reused_name_position_has_two_contents.py` |
| [Resets of a branch to itself use up the limit on timelines](branches/self-resets-block-forks.md) | `expect_failure_expired_self_resets_block_forks` |
| [Every cache miss on a deep fork downloaded its ancestors' written pages again](branches/written-page-lists-flood-log-link.md) | `expect_failure_small_cache_requests_a_list_at_every_miss` |

## CI

The reports are in [ci/](ci/). None is open.

## The console

The reports are in [console/](console/). None is open.

## The SQLite extension

The reports are in [extension/](extension/).

| Open report | What remains is shown by |
|---|---|
| [An index on an added column with a default misses every older row](extension/added-column-default-makes-index-stale.md) | No test; only the report notes it |
| [With `auto_vacuum`, a refused index blocks deletes from other tables](extension/auto-vacuum-refuses-unrelated-delete.md) | `auto_vacuum_refuses_unrelated_delete.py` |
| [A temporary database without a journal does not roll back](extension/extension-journal-off-memory-loses-rows.md) | `extension_journal_off_memory_loses_rows.py` |
| [A partial index with `LIKE` misses a blob that Debian's SQLite has written](extension/extension-like-index-misses-blob.md) | `extension_like_index_misses_blob.py` |
| [The extension's transaction read a deleted branch](extension/extension-reads-deleted-branch.md) | `extension_reads_cached_pages_after_reset.py` |
| [A repeated `RELEASE` made the extension's `ROLLBACK` fail while a cursor was open](extension/extension-repeated-release-blocks-rollback.md) | `extension_repeated_release_blocks_rollback.py` |
| [`serialize()` returns zeros for live pages](extension/extension-serializes-zeroed-pages.md) | `extension_serializes_zeroed_pages.py` |
| [An index that is created later on a stored column misses rows](extension/later-index-on-stored-column-misses-rows.md) | No test; the manual lists it |
| [A prepared `PRAGMA pagefork_lsn` returned an earlier position](extension/prepared-lsn-pragma-is-stale.md) | No test; only the report notes it |
| [`get()` of `better-sqlite3` returns a row whose commit has failed](extension/returning-get-hides-failed-commit.md) | `returning_get_hides_failed_commit.py` |
| [The rollback of a refused transaction commits its attached branch](extension/rollback-commits-refused-transaction.md) | `extension_refused_commit_changes_converted_file.py` |
| [`tenant sessions` omitted the extension's connections](extension/sessions-omit-extension-lock-holder.md) | No test; the manual lists it |

## Import and export

The reports are in [import-export/](import-export/).

| Open report | What remains is shown by |
|---|---|
| [A copy failed on the default of an array of a domain](import-export/copy-refuses-domain-array-default.md) | `copy_refuses_domain_array_default.py` |
| [A copy reset the sequences of an extension](import-export/copy-resets-extension-sequence.md) | `import_refuses_target_with_extension_sequence.py` |
| [An export omitted changes to an extension's rows](import-export/export-omits-updated-extension-row.md) | `psql_ignores_exported_extension_rows.py` |
| [Real numbers in an unindexed full-text column refused or slowed an import](import-export/intact-full-text-index-is-refused.md) | `import_refuses_formatted_full_text_index.py` |
| [An interrupted PostgreSQL import left the dump's locale](import-export/interrupted-import-changes-locale.md) | `killed_import_changes_locale.py` |
| [A killed template copy left a tenant without its data](import-export/killed-template-copy-leaves-empty-tenant.md) | No test; only the report notes it |

## PostgreSQL

The reports are in [postgres/](postgres/).

| Open report | What remains is shown by |
|---|---|
| [A flood of cancel requests blocked cancellation](postgres/cancel-flood-blocks-cancellation.md) | `cancel_flood_blocks_cancellation.py` |
| [A branch of 0.1.0 missed a change of glibc](postgres/glibc-change-skips-unstarted-branch.md) | `glibc_change_skips_unstarted_branch.py`, `expect_failure_unrecorded_char_signedness_hides_rows` |
| [A fork showed a commit that a later read of its parent missed](postgres/postgres-fork-ahead-of-parent.md) | `postgres_fork_ahead_of_parent.py` |
| [A PostgreSQL tenant at its storage quota could neither read nor drop](postgres/postgres-hangs-at-storage-quota.md) | `repeated_truncate_exceeds_reserve.py` |
| [The newest `previous_lsn` kept a PostgreSQL branch's last transaction](postgres/postgres-history-head-keeps-mistake.md) | `history_head_hides_size_changes.py` |
| [One cut link between query nodes failed HTTP transactions](postgres/query-link-cut-aborts-transactions.md) | No test; only the report notes it |
| [A rationed PostgreSQL tenant hung after `VACUUM FULL`](postgres/rationed-postgres-tenant-hangs.md) | `rationed_postgres_tenant_cannot_delete.py` |
| [One tenant's sorts on a stalled disk hung every branch of the node](postgres/stalled-disk-hangs-all-branches.md) | No test; the manual lists it |

## The log and the controller

The reports are in [replication/](replication/).

| Open report | What remains is shown by |
|---|---|
| [A backlog fills one log node's disk for good (open)](replication/backlog-fills-one-log-disk.md) | `expect_failure_follower_fills_its_disk_reserve` |
| [After an election, a waiter overtook the holder of a write lock](replication/election-drops-write-locks.md) | `expect_failure_new_writer_overtakes_a_holder_after_an_election` |
| [Removed log nodes revived the former controllers](replication/former-log-nodes-revive-controllers.md) | `former_log_nodes_revive_controllers.py` |
| [A log outage expired an open snapshot](replication/log-outage-expires-open-snapshot.md) | `paused_query_node_loses_lease.py` |
| [Keyed requests for a lost tenant kept getting 503](replication/lost-tenant-retries-for-ever.md) | No test; only the report notes it |
| [A move beside a one-way cut made the tenant unavailable](replication/one-way-cut-strands-moved-tenant.md) | No test; only the report notes it |
| [A follower's own snapshots took its snapshot reserve](replication/own-snapshots-take-snapshot-reserve.md) | `expect_failure_follower_fills_its_disk_reserve` |
| [A rebooted majority waits for an absent member (open)](replication/rebooted-majority-waits-for-operator.md) | `rebooted_majority_waits_for_operator.py` |
| [A partition without survivors kept every recovered partition from serving](replication/recovery-waits-for-destroyed-partition.md) | No test; only the report notes it |
| [The admin token reached a lost tenant after its name was reused](replication/recreated-name-reaches-lost-tenant.md) | `expect_failure_name_of_a_lost_tenant_is_free_while_its_partition_is_down` |
| [Restored controllers refuse every node, and the status is healthy](replication/rollback-past-controller-join-refuses-nodes.md) | No test; the manual lists it |
| [One taken port kept `up` from reopening its data](replication/up-cannot-reopen-taken-port.md) | `rebooted_majority_waits_for_operator.py`, `up_after_reboot_needs_every_port.py` |
| [A node with a full disk exited at its first start after an upgrade](replication/upgrade-fails-on-full-disks.md) | No test; only the report notes it |
| [An upgraded cluster accepted the disks of a former cluster](replication/upgraded-cluster-accepts-former-disk.md) | `upgrade_adopts_former_disk.py` |

## SQLite

The reports are in [sqlite/](sqlite/).

| Open report | What remains is shown by |
|---|---|
| [A repeated COMMIT was reported as rolled back](sqlite/commit-retry-reports-abort.md) | `expect_failure_rollback_succeeds_after_a_lost_commit` |
| [A disconnect after pipelined input did not stop the statement](sqlite/disconnect-unnoticed-after-pipelining.md) | `pipelined_input_hides_disconnect.py` |
| [A large autocommit write was sent and charged five times](sqlite/large-write-is-charged-five-times.md) | No test; only the report notes it |
| [The CPU quota refused a `ROLLBACK TO`, and its transaction committed](sqlite/refused-savepoint-rollback-commits.md) | `lost_savepoint_rollback_commits.py` |
| [A repeated `commit()` returned after its transaction was rolled back](sqlite/repeated-commit-reports-success.md) | No test; the manual lists it |
| [A writer on a slow link lost its lock in every attempt](sqlite/slow-prefetch-starves-writer.md) | `expect_failure_another_scan_keeps_the_lock_of_a_stalled_reader` |
| [A terminated session kept its lock, or ran later statements](sqlite/terminated-session-continues.md) | `expect_failure_baton_of_a_cursor_continues_its_terminated_session` |
| [Frame headers exhausted a query node's memory](sqlite/unauthenticated-websockets-exhaust-memory.md) | `unfinished_headers_exceed_memory_budget.py` |
| [A pragma ends with the call that used it](sqlite/used-pragma-is-dropped.md) | `foreign_keys_pragma_ends_with_stream.py` |

## Storage

The reports are in [storage/](storage/).

| Open report | What remains is shown by |
|---|---|
| [A purged branch's overwritten values stayed on storage nodes](storage/erasure-keeps-overwritten-values.md) | `expect_failure_collection_leaves_garbage_beside_kept_bases`, `expect_failure_value_that_two_purged_children_overwrote_is_not_erased` |
| [Acknowledged commits were unreadable on full storage disks](storage/full-disk-blocks-reads.md) | `expect_failure_uneven_backlog_blocks_reads_on_full_disks` |
| [Deletions stalled on log disks that another program had filled](storage/full-log-disks-stall-deletions.md) | `expect_failure_deletions_stall_while_another_program_takes_all_freed_space` |
| [An old retention snapshot collects a new commit after the log has lost a purge](storage/old-retention-snapshot-collects-new-commit.md) | `expect_failure_old_retention_snapshot_collects_a_branch_whose_purge_was_lost` |
| [With one storage replica, writes stop once the backlog is full](storage/one-storage-replica-stops-writes.md) | `one_storage_replica_stops_writes.py` |
| [A forced recovery replayed from a collected position](storage/recovery-replays-from-collected-position.md) | `recovery_replays_unconfirmed_commit.py` |
| [Retained sets exceeded a storage node's memory budget](storage/retained-sets-exceed-memory-budget.md) | `expect_failure_branches_of_many_tenants_exceed_the_memory_budget` |
| [Storage nodes dropped the record of a reused LSN as a duplicate](storage/reused-lsn-counts-as-duplicate.md) | `expect_failure_read_before_the_first_report_returns_a_lost_commit` |
| [A corrupt inode kept a node from starting](storage/unreadable-file-prevents-start.md) | `unreadable_file_prevents_start.py` |
