//! PostgreSQL tenants on real clusters.

mod access;
mod autovacuum;
mod backup;
mod benchmarks;
mod branches;
mod bulk_writes;
mod clients;
mod collations;
mod commands;
mod commit_visibility;
mod copies;
mod cut_link;
mod database_copies;
mod diffs;
mod directories;
mod dumps;
mod extensions;
mod failover;
mod file_requests;
mod fixture;
mod former_recovery;
mod full_disks;
mod idle_instances;
mod import_properties;
mod imports;
mod interruptions;
mod live_imports;
mod local_server;
mod lockouts;
mod log_outages;
mod logical_replication;
mod logs;
mod major_upgrades;
mod metering;
mod neighbors;
mod neon_api;
mod passwords;
mod pinned_branches;
mod pool;
mod pool_protocol;
mod preloading;
mod random_recovery;
mod recovery;
mod regression;
mod relation_files;
mod relcache_files;
mod removals;
mod roles;
mod sandbox;
mod sequences;
mod sessions;
mod shutdown;
mod sizing;
mod spilling;
mod start_placement;
mod storage;
mod storage_quota;
mod templates;
mod throwaways;
mod tracer;
mod unlogged;
mod volume_files;
mod workflow;
mod write_queue;
mod zygote_faults;
mod zygotes;

use std::{env, process::ExitCode};

use libtest_mimic::{Arguments, Completion, Trial};
use pagefork_test_support::create_trial_with_requirements;

use crate::fixture::{MissingRequirement, TestResult};

/// Of the whole suite. Most tests need only PostgreSQL.
const REQUIREMENTS: [&str; 5] = ["PostgreSQL", "root", "Node.js", "Python", "downloads"];
/// Names a major version on which to run the tests of version 18.
const VERSION_VARIABLE: &str = "PAGEFORK_TEST_POSTGRES_VERSION";

fn create_trial<F: Future<Output = TestResult>>(
    name: &str,
    major_version: u8,
    test: impl FnOnce(u8) -> F + Send + 'static,
) -> Trial {
    let major_version = match env::var(VERSION_VARIABLE) {
        Ok(text) if major_version == 18 => text.parse().expect(VERSION_VARIABLE),
        _ => major_version,
    };
    let name = format!("{name}::version_{major_version}");
    create_trial_with_requirements(name, &REQUIREMENTS, async move || {
        test(major_version).await.map_err(|MissingRequirement(message)| message)?;
        Ok(Completion::Completed)
    })
}

macro_rules! list_trials {
    ($($test:path: $major_versions:expr),* $(,)?) => {
        [$(Vec::from($major_versions.map(|version| create_trial(stringify!($test), version, $test)))),*]
    };
}

fn main() -> ExitCode {
    let trials = list_trials![
        regression::match_local_server: [15],
        shutdown::finish_a_forwarded_session_before_stopping: [15],
        shutdown::keep_acknowledged_commits_in_a_stop_during_a_log_outage: [15],
        shutdown::omit_a_draining_node_with_a_public_url: [15],
        access::refuse_tokens_without_access: [15],
        access::keep_read_token_from_writing: [15, 18],
        access::keep_read_token_from_writing_through_extensions: [15],
        access::close_sessions_of_invalid_tokens: [15],
        access::connect_reader_without_the_public_privilege: [15, 18],
        access::connect_reader_during_a_grant: [15, 18],
        access::require_tls: [18],
        access::require_tls_behind_a_proxy: [18],
        access::refuse_other_engine_and_bad_input: [15],
        access::restrict_parallel_workers_of_readers: [15, 18],
        access::discard_in_concurrent_readers: [15, 18],
        autovacuum::apply_hooks_to_index_expressions: [15, 18],
        full_disks::log_in_while_another_program_fills_the_disk: [15, 18],
        full_disks::keep_commits_of_a_branch_that_is_reset_on_a_full_disk: [18],
        full_disks::prune_no_rows_during_a_scan: [15, 18],
        full_disks::stop_pruning_when_the_disk_fills_during_a_scan: [15, 18],
        full_disks::drop_a_table_whose_load_has_filled_the_disk: [18],
        full_disks::recover_and_truncate_after_a_load_has_filled_the_disk: [18],
        full_disks::expect_failure_truncate_waits_for_refused_wal: [18],
        full_disks::expect_failure_drop_frees_nothing_after_a_refused_persist: [18],
        backup::restore_running_branches: [18],
        benchmarks::keep_guarantees_under_faults: [15],
        benchmarks::run_churn: [15],
        benchmarks::run_demo: [15],
        benchmarks::run_jobs_on_templates: [15],
        benchmarks::run_noisy_neighbors: [15],
        benchmarks::run_pgbench: [15],
        benchmarks::run_production: [15],
        branches::isolate_forks: [15, 18],
        branches::fork_at_timestamp: [15, 18],
        branches::list_schema_changes: [15, 18],
        branches::undo_the_drop_of_a_database: [15, 18],
        branches::undo_concurrent_schema_changes: [15, 18],
        branches::undo_the_last_transaction_after_background_writes: [15, 18],
        branches::undo_the_last_change_after_transactions_without_changes: [15, 18],
        branches::end_sessions_on_reset_and_delete: [15],
        branches::stop_idle_instances: [15],
        branches::bound_instances_and_connections: [15],
        branches::start_on_a_peer_beyond_the_instance_limit: [15],
        branches::explain_missing_installation: [15],
        bulk_writes::keep_pages_that_are_written_after_a_checkpoint: [15, 18],
        clients::run_stock_tools: [15, 18],
        clients::run_psycopg: [15, 18],
        clients::run_neon_driver: [15],
        clients::run_django: [15, 18],
        clients::cancel_through_any_node: [15, 18],
        clients::cancel_after_many_wrong_keys: [15],
        clients::limit_wrong_keys_from_the_session_address: [15],
        collations::check_every_kind_of_partition: [15, 18],
        collations::check_domain_constraints: [15, 18],
        collations::invalidate_a_constraint_that_uses_another_domain: [15, 18],
        collations::format_bounds_without_the_tenants_settings: [15, 18],
        collations::evaluate_no_partition_key_as_the_superuser: [15, 18],
        collations::start_without_recorded_versions: [15, 18],
        collations::verify_indexes_without_recorded_versions: [15, 18],
        collations::accept_valid_databases: [15, 18],
        collations::accept_valid_constraints: [15, 18],
        collations::check_constraints_with_casts: [15, 18],
        collations::accept_no_duplicate_into_an_index_that_was_not_rebuilt: [15, 18],
        collations::find_rows_of_an_unverified_partition: [15, 18],
        collations::expect_failure_unrecorded_char_signedness_hides_rows: [15],
        collations::expect_failure_constraint_exclusion_trusts_an_unverified_partition: [18],
        collations::serve_what_cannot_be_verified: [15],
        collations::find_rows_that_violate_a_constraint: [15, 18],
        collations::rebuild_indexes_for_another_char_signedness: [15],
        collations::skip_checks_with_the_former_libraries: [15, 18],
        commands::import_and_export_dumps: [15, 18],
        commands::refuse_incomplete_exports: [15],
        commands::run_sql_command: [15],
        commands::run_command_on_fork: [15],
        cut_link::commit_while_the_owner_cannot_reach_the_log: [15],
        cut_link::commit_while_the_owner_cannot_reach_a_log_node: [15],
        cut_link::read_while_the_owner_cannot_reach_storage: [15],
        cut_link::take_no_ownership_while_storage_is_unreachable: [15],
        cut_link::keep_an_owner_whose_commit_is_stalled: [15],
        cut_link::replace_the_only_node_whose_commits_are_stalled: [15],
        cut_link::keep_an_owner_that_only_a_slow_relay_reaches: [15],
        cut_link::continue_a_forwarded_session_after_its_link_is_cut: [15],
        cut_link::leave_the_relay_after_a_cut_has_ended: [18],
        cut_link::copy_each_byte_once_while_routes_alternate: [15],
        cut_link::forward_and_cancel_without_a_link_to_the_owner: [15],
        database_copies::remove_the_copy_of_an_aborted_statement: [15, 18],
        database_copies::keep_file_copies_in_repeated_recoveries: [15, 18],
        database_copies::disconnect_from_the_template_during_a_slow_checkpoint: [15, 18],
        directories::list_all_files_beside_other_scans: [15],
        copies::combine_the_grants_of_one_membership: [18],
        copies::copy_a_grant_on_the_statistics_functions: [15, 18],
        copies::copy_the_properties_that_a_dump_omits: [15, 18],
        copies::export_during_a_migration: [15, 18],
        copies::keep_the_operators_of_row_comparisons: [15, 18],
        copies::copy_literals_that_run_a_domain_check: [15, 18],
        copies::copy_the_stored_text_of_xml: [15, 18],
        copies::export_many_domains_over_xml: [18],
        copies::print_raw_xml_only_with_the_setting: [15, 18],
        copies::keep_the_xml_newline_of_an_earlier_export: [18],
        copies::name_each_column_that_would_change: [15, 18],
        copies::accept_derived_columns_under_other_settings: [15, 18],
        copies::copy_the_leading_newlines_of_xml: [15, 18],
        copies::copy_a_privilege_that_the_owner_has_revoked: [15, 18],
        copies::copy_a_revocation_beside_a_grant_option: [15, 18],
        copies::copy_the_grants_on_parameters: [15, 18],
        copies::copy_text_that_the_client_encoding_changes: [18],
        copies::copy_settings_that_an_empty_database_refuses: [15, 18],
        copies::copy_and_compare_the_rows_of_an_extension: [15],
        copies::export_the_changed_rows_of_an_extension: [15],
        copies::copy_the_sequences_of_an_extension: [15],
        copies::build_indexes_with_the_text_search_configuration: [15, 18],
        copies::list_the_obstacles_of_one_transaction: [18],
        copies::copy_a_scalar_comparison_with_a_subquery: [15, 18],
        copies::export_the_settings_of_the_role_postgres: [15, 18],
        copies::apply_the_owner_and_grants_of_an_archive: [15, 18],
        copies::copy_compressed_values_with_little_temporary_space: [15],
        copies::copy_the_closed_database_of_another_role: [15, 18],
        copies::copy_the_large_object_of_a_role: [15, 18],
        copies::require_an_option_for_each_omission: [18],
        copies::skip_a_partly_dropped_database: [18],
        copies::refuse_a_revoke_whose_warning_is_suppressed: [18],
        copies::rescue_a_partitioned_table_as_the_guide_says: [18],
        copies::resolve_names_like_the_source: [15, 18],
        copies::restore_the_locale_after_an_interrupted_statement: [15],
        dumps::hold_no_lock_on_new_large_objects: [15, 18],
        dumps::join_imported_roles_at_the_end: [15, 18],
        dumps::import_roles_and_a_created_database: [15, 18],
        dumps::list_every_obstacle: [18],
        extensions::install_and_use_the_default_extensions: [15, 18],
        extensions::gain_no_privilege_from_a_script: [15],
        failover::keep_commits_of_killed_owner: [15, 18],
        failover::fork_without_the_paused_owner: [15],
        failover::expect_failure_killed_owner_delays_the_next_login: [18],
        failover::fence_paused_owner: [15, 18],
        failover::keep_sessions_while_the_tenant_moves: [15, 18],
        failover::release_locks_of_killed_forwarder: [15],
        failover::recover_record_above_half_of_the_memory_limit: [15, 18],
        idle_instances::stop_only_the_oldest_during_a_shortage: [15],
        idle_instances::start_autovacuum_only_after_many_changes: [15, 18],
        import_properties::keep_locale_and_settings: [15, 18],
        import_properties::skip_only_named_properties: [15, 18],
        import_properties::call_no_function_on_search_path: [15, 18],
        import_properties::name_unsupported_formats: [15],
        import_properties::prefer_newer_program_on_path: [15],
        major_upgrades::upgrade_a_small_branch_under_writes: [15],
        major_upgrades::follow_a_large_branch_through_kills: [15],
        major_upgrades::keep_databases_and_passwords: [15],
        major_upgrades::keep_the_passwords_of_the_source: [15],
        major_upgrades::copy_a_commit_that_follows_the_last_snapshot: [15],
        major_upgrades::change_nothing_after_a_failure: [15],
        major_upgrades::release_the_locks_without_a_switch: [15],
        major_upgrades::keep_the_version_of_each_branch: [15],
        live_imports::follow_every_kind_of_change: [15, 18],
        live_imports::resume_after_kills: [18],
        live_imports::resume_with_tables_of_different_snapshots: [15],
        live_imports::copy_a_truncated_table_from_a_later_snapshot: [15],
        live_imports::name_obstacles_before_any_change: [15, 18],
        live_imports::stop_at_schema_changes: [15],
        live_imports::refuse_a_wrong_cutover: [15],
        live_imports::copy_once_without_a_slot: [15, 18],
        live_imports::keep_bytes_of_other_encodings: [15],
        live_imports::log_in_with_tls_and_hide_the_password: [18],
        imports::match_psql: [15, 18],
        imports::match_psql_in_session_state: [15, 18],
        imports::leave_nothing_after_failure: [15, 18],
        log_outages::keep_the_instance_during_a_long_log_outage: [18],
        log_outages::keep_the_instance_when_a_token_expires_during_its_commit: [18],
        logical_replication::stream_every_commit_through_kills_of_the_owner: [15, 18],
        logical_replication::keep_each_change_of_a_slot_after_a_kill: [15, 18],
        logical_replication::send_no_commit_before_it_is_durable: [18],
        logical_replication::keep_slots_only_on_their_own_timeline: [15, 18],
        logical_replication::permit_only_logical_replication_with_pgoutput: [15, 18],
        logical_replication::end_a_stream_at_a_revocation_or_a_restart: [18],
        logical_replication::count_retained_wal_against_the_quota: [18],
        metering::count_instance_time_and_egress_by_kind_of_branch: [18],
        logs::show_errors_slow_statements_and_stops: [18],
        logs::hide_parameters_and_passwords_of_failed_statements: [15, 18],
        logs::list_and_terminate_sessions: [15, 18],
        logs::analyze_without_warnings_about_catalogs: [15, 18],
        logs::report_a_long_statement_at_the_memory_limit: [15, 18],
        file_requests::transfer_vectors_that_exceed_a_slot: [15],
        file_requests::refuse_invalid_requests: [18],
        file_requests::execute_requests_only_on_their_own_branch: [15],
        file_requests::serve_requests_beside_full_or_missing_doorbells: [18],
        file_requests::free_a_removed_file_once_no_process_has_it_open: [15, 18],
        file_requests::fail_waiting_requests_when_the_instance_ends: [15],
        file_requests::read_and_write_streams: [15, 18],
        file_requests::replace_every_imported_file_function: [15, 18],
        write_queue::apply_queued_writes_in_order: [15],
        write_queue::restart_after_an_invalid_queued_write: [18],
        write_queue::discard_an_outdated_block_of_a_scan: [15],
        neighbors::evict_another_instance_during_a_throttled_stop: [18],
        neighbors::commit_while_other_branches_spill_to_a_stalled_disk: [15],
        neighbors::bound_the_pending_prefetches_of_a_branch: [18],
        lockouts::keep_the_roles_of_tokens: [15, 18],
        lockouts::log_in_with_a_long_setting_and_any_role_name: [18],
        lockouts::reserve_sessions_for_the_tenant_token: [18],
        commit_visibility::acknowledge_a_fork_once_its_parent_shows_its_commits: [15, 18],
        passwords::refuse_passwords_of_a_protected_parent: [15, 18],
        passwords::keep_inherited_passwords_after_changes_of_ancestors: [18],
        passwords::refuse_a_password_that_a_reset_gave_to_a_protected_branch: [18],
        passwords::disable_the_passwords_of_a_revoked_token: [15, 18],
        passwords::keep_the_passwords_of_an_expired_token: [18],
        passwords::disable_the_passwords_of_a_retired_key: [18],
        passwords::disable_the_passwords_of_a_revoked_admin_token: [18],
        passwords::accept_only_the_passwords_that_an_earlier_release_accepted: [15, 18],
        passwords::keep_own_passwords_after_a_restore: [18],
        passwords::refuse_a_promoted_password_after_removals_and_a_restore: [18],
        passwords::accept_a_password_through_thirty_forks: [18],
        passwords::keep_passwords_disabled_after_a_restore: [18],
        former_recovery::start_unrecoverable_positions: [15, 18],
        interruptions::keep_rows_after_failed_start: [15, 18],
        interruptions::keep_rows_after_a_stop_during_the_start: [15, 18],
        interruptions::keep_rows_of_a_paused_instance: [15],
        interruptions::keep_rows_above_the_write_quota: [18],
        interruptions::keep_rows_after_a_forced_recovery: [18],
        removals::keep_sessions_after_a_refused_removal: [15],
        removals::keep_sessions_after_a_replayed_tenant_deletion: [15],
        removals::keep_commits_after_a_tenant_deletion_during_logins: [15, 18],
        removals::keep_commits_after_a_deletion_during_an_outage: [18],
        random_recovery::fork_every_position_of_a_random_load: [15, 18],
        recovery::recover_a_truncation_during_a_checkpoint: [15, 18],
        recovery::recover_a_reused_heap_page: [15, 18],
        recovery::recover_a_dropped_brin_index: [15, 18],
        recovery::keep_the_brin_range_map_of_a_copied_database: [15, 18],
        recovery::repeat_no_committed_transaction_id: [15, 18],
        recovery::repeat_no_committed_identity_value: [15, 18],
        recovery::write_no_wal_for_a_scan_in_a_new_fork: [15, 18],
        recovery::expect_failure_fork_copies_the_pages_that_it_recovers: [18],
        recovery::expect_failure_temporary_view_blocks_a_change_on_a_fork: [18],
        roles::log_in_with_a_password: [15, 18],
        roles::store_the_setting_of_an_extension_that_is_not_loaded: [15, 18],
        roles::store_a_new_custom_setting_in_two_transactions: [15, 18],
        roles::match_the_password_of_every_position: [15, 18],
        roles::hide_verifiers_from_the_tokens_of_a_fork: [15, 18],
        roles::hide_the_statistics_of_an_earlier_release: [15, 18],
        roles::match_the_password_after_a_killed_owner: [18],
        relcache_files::follow_changes_of_the_catalogs: [15, 18],
        relcache_files::log_in_during_rewrites_of_the_catalogs: [15, 18],
        relcache_files::publish_files_without_a_new_tenant: [15],
        sandbox::limit_role_privileges: [15, 18],
        sandbox::limit_memory_and_cpu_without_cgroups: [15],
        sandbox::create_no_tenant_if_initdb_fails: [15],
        sandbox::refuse_unsuitable_installations: [15],
        sandbox::refuse_installation_below_tmp: [15],
        sandbox::refuse_logins_near_the_memory_limit: [18],
        sandbox::separate_instances: [15],
        sandbox::inherit_no_descriptor_of_the_node: [15],
        sandbox::limit_memory_and_cpu: [15],
        sandbox::kill_an_instance_at_twice_the_memory_limit: [15],
        sandbox::keep_the_instance_after_sessions_free_memory: [15, 18],
        sandbox::charge_idle_sessions_for_no_freed_memory: [18],
        sequences::keep_committed_values_in_forks: [15, 18],
        sequences::keep_committed_values_of_copied_sequences: [15, 18],
        sequences::commit_at_wal_boundaries: [15, 18],
        sessions::end_logins_of_invalid_tokens: [15, 18],
        sessions::resolve_the_branch_again_after_a_pending_login: [15],
        sessions::end_sessions_with_the_connection_of_their_forwarder: [15],
        sessions::end_session_of_slow_reader_with_its_forwarder: [15],
        sessions::discard_authorized_commit_after_a_pause_of_the_owner: [15, 18],
        sessions::keep_the_instance_after_revoking_a_throttled_writer: [18],
        sessions::keep_the_instance_after_revoking_a_queued_writer: [18],
        sessions::log_in_after_an_undelete_during_the_start: [15, 18],
        sessions::signal_backends_without_the_postmaster: [15, 18],
        sessions::terminate_paused_backend: [15, 18],
        sessions::confirm_tokens_after_a_pause_of_the_owner: [15],
        sessions::refuse_commit_after_a_pause_of_the_owner: [15, 18],
        sessions::serve_requests_while_a_commit_waits_for_a_lock: [15, 18],
        sessions::cancel_held_statements_during_a_log_outage: [15, 18],
        sessions::hold_statements_during_a_log_outage: [15],
        sessions::notice_disconnect_behind_unread_requests: [15, 18],
        spilling::keep_running_when_pages_cannot_spill: [15, 18],
        spilling::leave_the_disk_reserve_free: [15],
        spilling::expect_failure_one_tenant_takes_all_temporary_space: [18],
        start_placement::start_on_a_peer_while_local_starts_wait: [15],
        neon_api::preserve_the_data_of_a_restored_branch: [18],
        neon_api::run_neonctl: [18],
        neon_api::serve_the_create_branch_action: [18],
        pool::run_an_application_as_its_role_on_a_fork: [15, 18],
        pool::separate_the_state_of_clients: [15, 18],
        pool::keep_a_backend_with_session_objects: [15, 18],
        pool::check_tokens_and_logins: [15, 18],
        pool::end_the_clients_of_a_revoked_password: [18],
        pool::give_each_password_the_origin_of_its_client: [18],
        pool::serve_many_clients: [18],
        pool::refuse_clients_beyond_the_memory: [18],
        pool::recover_from_lost_backends: [18],
        pool::cancel_a_request_that_waits_for_a_backend: [15, 18],
        pool::end_idle_clients_with_their_instance: [18],
        pool_protocol::match_a_direct_session: [15, 18],
        sizing::apply_the_settings_of_tenants_and_branches: [15, 18],
        sizing::keep_the_settings_in_a_backup: [18],
        storage::fork_deeply_under_load: [15, 18],
        storage::write_little_in_a_fork_without_recorded_versions: [15, 18],
        storage::write_little_in_a_fork_of_a_busy_parent: [15, 18],
        storage::recover_at_every_lsn: [15, 18],
        storage::keep_commits_after_a_clean_stop: [15, 18],
        storage::reset_statistics_in_a_fork_of_a_stopped_parent: [15, 18],
        storage::rebuild_indexes_for_other_collation_libraries: [15, 18],
        storage::recheck_constraints_for_other_collation_libraries: [15, 18],
        storage::checkpoint_idle_and_busy_branches: [15],
        storage::keep_temporary_files_out_of_the_log: [15],
        storage::serve_other_branches_while_reads_wait: [15],
        storage::collect_dropped_tables_and_old_wal: [15, 18],
        storage::refuse_growth_at_the_storage_quota: [15, 18],
        storage_quota::accept_only_statements_that_free_space: [15, 18],
        storage_quota::read_and_drop_without_a_reserve: [15, 18],
        storage_quota::initialize_no_empty_branch: [18],
        storage_quota::cancel_running_statement_that_writes_only_wal: [18],
        storage_quota::count_and_keep_the_rows_of_a_fork: [18],
        preloading::read_no_outdated_or_foreign_page: [15, 18],
        templates::share_neither_identifier_nor_data: [15, 18],
        pinned_branches::keep_the_owner_through_a_pause_and_a_restart: [15],
        pinned_branches::read_while_the_log_is_paused_and_notice_the_deletion: [18],
        throwaways::keep_sequences_and_rows_across_stops: [15, 18],
        throwaways::restart_without_copying: [15, 18],
        diffs::read_one_state_beside_a_migration: [15, 18],
        diffs::compare_a_database_that_one_side_lacks: [15, 18],
        diffs::report_only_the_changed_sequences: [15, 18],
        diffs::count_added_columns_and_large_objects: [15, 18],
        diffs::report_changed_passwords: [15, 18],
        diffs::report_exactly_the_changed_objects: [15, 18],
        workflow::copy_without_original_values: [15, 18],
        workflow::diff_branches_and_run_the_example_pipeline: [15, 18],
        workflow::run_migration_tools: [18],
        workflow::share_a_setup: [18],
        unlogged::store_every_declaration_as_logged: [15, 18],
        unlogged::keep_rows_after_a_kill_and_in_forks: [15, 18],
        unlogged::convert_the_tables_of_a_stopped_branch: [15, 18],
        unlogged::continue_a_conversion_from_every_position: [15, 18],
        unlogged::convert_at_the_storage_quota: [18],
        unlogged::convert_the_tables_of_a_running_position: [15, 18],
        relation_files::read_no_outdated_page_or_size: [15, 18],
        relation_files::flush_rows_at_a_clean_stop: [15, 18],
        relation_files::show_writes_to_other_sessions_and_forks: [15, 18],
        zygote_faults::start_forks_while_zygotes_are_killed_and_paused: [15, 18],
        zygote_faults::start_a_fork_whose_clone_is_killed_or_paused: [15, 18],
        zygote_faults::log_in_right_after_the_crash_of_a_backend: [18],
        zygotes::share_no_state_between_clones: [15, 18],
        zygotes::detect_write_skew_in_new_clones: [15, 18],
        zygotes::reuse_only_the_cgroup_of_an_ended_instance: [15],
        zygotes::give_sessions_their_priority_and_all_cpus: [18],
        zygotes::map_libraries_at_their_first_use: [15, 18],
        zygotes::keep_a_zygote_only_for_repeated_starts: [15],
        zygotes::refuse_an_invalid_control_file: [15, 18],
        zygotes::replace_zygote_after_an_upgrade: [15],
        zygotes::start_the_checkpointer_on_demand: [15, 18],
        zygotes::start_background_processes_on_demand: [15, 18],
    ];
    libtest_mimic::run(&Arguments::from_args(), trials.into_iter().flatten().collect()).exit_code()
}
