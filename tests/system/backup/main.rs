//! Backup and restore on real clusters.

mod costs;
mod digests;
mod drill;
mod encryption;
mod erasure;
mod failed_tenants;
mod failures;
mod fixture;
mod follow;
mod forced_recovery;
mod overlaps;
mod page_model;
mod passwords;
mod pins;
mod proxy;
mod recovery;
mod replacement_clusters;
mod s3;
mod s3_faults;
mod tokens;

use std::process::ExitCode;

use libtest_mimic::{Arguments, Completion};
use pagefork_test_support::create_trial_with_requirements;

macro_rules! create_trial {
    ($test:path $(, needs $($requirement:literal),+)?) => {
        create_trial_with_requirements(stringify!($test), &[$($($requirement),+)?], async || {
            $test().await;
            Ok(Completion::Completed)
        })
    };
}

fn main() -> ExitCode {
    let trials = vec![
        create_trial!(costs::read_no_shared_pack_until_its_verification_is_due),
        create_trial!(costs::free_the_later_pages_of_a_purged_parent),
        create_trial!(costs::store_small_changes_of_branches_as_deltas),
        create_trial!(costs::divide_the_timelines_of_a_tenant_among_requests),
        create_trial!(digests::detect_a_page_that_the_backup_omitted),
        create_trial!(digests::keep_the_backup_that_a_wrong_one_would_replace),
        create_trial!(digests::detect_a_page_that_the_restore_discarded),
        create_trial!(digests::compute_digests_after_the_former_head_was_collected),
        create_trial!(digests::compute_the_digest_of_a_large_segment_in_parts),
        create_trial!(encryption::encrypt_pages_and_names),
        create_trial!(erasure::erase_a_tenant_from_every_backup),
        create_trial!(erasure::refuse_to_erase_during_a_restore),
        create_trial!(erasure::erase_tenants_beside_a_follower),
        create_trial!(failed_tenants::restore_a_failed_tenant_from_its_last_backup),
        create_trial!(failed_tenants::report_a_failed_tenant_that_no_backup_has),
        create_trial!(failed_tenants::start_the_grace_period_of_a_failed_tenant_at_its_purge),
        create_trial!(failed_tenants::keep_the_last_backup_of_an_undeleted_tenant_that_fails),
        create_trial!(failed_tenants::back_up_the_other_tenants_during_a_restore_in_place),
        create_trial!(failed_tenants::keep_a_restore_source_of_another_selection),
        create_trial!(failed_tenants::keep_a_restore_source_until_the_tenant_is_copied),
        create_trial!(failed_tenants::delete_the_oldest_root_first),
        create_trial!(failed_tenants::keep_the_source_of_an_unrecorded_restore_for_a_day),
        create_trial!(failed_tenants::keep_the_source_of_a_failed_restore_beside_a_successful_one),
        create_trial!(failed_tenants::take_a_restored_tenant_from_its_source_until_it_is_copied),
        create_trial!(failures::refuse_bad_input),
        create_trial!(failures::report_damaged_objects),
        create_trial!(failures::replace_damaged_objects),
        create_trial!(failures::build_on_no_missing_or_truncated_object),
        create_trial!(failures::replace_a_damaged_root),
        create_trial!(failures::remove_partially_written_objects),
        create_trial!(failures::refuse_a_postgres_tenant_permanently_without_postgres),
        create_trial!(failures::keep_the_only_intact_backup),
        create_trial!(failures::separate_nested_locations),
        create_trial!(failures::outlast_node_restarts),
        create_trial!(failures::survive_killed_commands),
        create_trial!(follow::replace_a_copy_that_lacks_a_pack),
        create_trial!(follow::follow_a_replacement_cluster),
        create_trial!(follow::restore_to_a_time_and_refuse_a_gap),
        create_trial!(follow::omit_a_new_tenant_only_for_ten_seconds),
        create_trial!(follow::archive_the_available_partitions),
        create_trial!(follow::list_only_changed_tenants),
        create_trial!(follow::archive_other_tenants_during_a_slow_copy),
        create_trial!(follow::catch_up_after_an_outage_of_the_location),
        create_trial!(follow::delete_backups_beside_a_follower),
        create_trial!(follow::keep_the_points_that_a_recovery_abandoned),
        create_trial!(follow::keep_a_tenant_that_only_points_have),
        create_trial!(follow::refuse_a_missing_or_damaged_point),
        create_trial!(follow::report_progress_with_a_backup_token),
        create_trial!(forced_recovery::keep_the_last_backup_of_lost_commits),
        create_trial!(forced_recovery::keep_the_last_backup_of_a_tenant_that_the_directory_lost),
        create_trial!(forced_recovery::refuse_the_diff_of_a_lost_fork_point_after_a_restore),
        create_trial!(forced_recovery::separate_the_histories_of_a_rolled_back_log),
        create_trial!(forced_recovery::refuse_to_omit_a_tenant_that_the_log_lost),
        create_trial!(forced_recovery::keep_the_last_backup_of_a_tenant_that_a_rollback_lost),
        create_trial!(forced_recovery::keep_the_last_backup_of_a_reverted_undelete),
        create_trial!(forced_recovery::back_up_without_the_partition_of_a_purged_tenant),
        create_trial!(forced_recovery::keep_the_grace_period_beside_a_root_with_a_future_mtime),
        create_trial!(forced_recovery::back_up_the_tenants_of_the_available_partitions),
        create_trial!(forced_recovery::restore_a_tenant_whose_last_commit_was_replayed),
        create_trial!(forced_recovery::restore_a_replayed_commit_from_format_4),
        create_trial!(forced_recovery::back_up_after_a_recovery_of_the_controller),
        create_trial!(forced_recovery::keep_the_last_backup_of_a_lost_tenant_whose_name_is_reused),
        create_trial!(forced_recovery::store_a_relisted_tenant_under_its_new_name),
        create_trial!(overlaps::back_up_during_a_restore_under_a_reused_name),
        create_trial!(overlaps::keep_the_last_backup_of_a_purged_tenant_for_a_day),
        create_trial!(overlaps::detect_a_restore_that_begins_during_the_copy),
        create_trial!(overlaps::omit_a_tenant_that_is_deleted_after_its_listing),
        create_trial!(overlaps::stop_retrying_the_reads_of_a_purged_tenant),
        create_trial!(overlaps::keep_later_commits_of_overlapping_backups),
        create_trial!(
            overlaps::keep_the_backup_of_an_undeleted_tenant_that_is_deleted_after_its_copy
        ),
        create_trial!(overlaps::omit_only_unnamed_tenants_that_stay_deleted),
        create_trial!(overlaps::keep_the_source_of_an_incomplete_restore),
        create_trial!(overlaps::refuse_a_pin_that_lapsed_and_was_created_again),
        create_trial!(overlaps::renew_a_stage_whose_chunks_are_delayed),
        create_trial!(overlaps::complete_a_backup_whose_release_was_applied_twice),
        create_trial!(overlaps::include_a_tenant_that_is_undeleted_during_the_backup),
        create_trial!(overlaps::keep_the_backup_of_a_tenant_that_is_deleted_twice_in_one_pass),
        create_trial!(overlaps::omit_a_tenant_that_is_replaced_between_two_pages_of_the_listing),
        create_trial!(overlaps::back_up_after_the_deletion_of_a_restored_tenant),
        create_trial!(replacement_clusters::ignore_the_receipt_of_a_test_restore),
        create_trial!(replacement_clusters::require_the_restore_of_a_recreated_tenant),
        create_trial!(
            replacement_clusters::report_tenants_that_only_a_former_cluster_has_backed_up
        ),
        create_trial!(replacement_clusters::ignore_the_deletions_of_another_cluster),
        create_trial!(replacement_clusters::count_no_renamed_or_recreated_tenant_as_restored),
        create_trial!(replacement_clusters::back_up_the_original_cluster_after_a_test_restore),
        create_trial!(failures::build_on_no_corrupt_pack_by_default),
        create_trial!(failures::refuse_a_restore_that_cannot_write_its_marker),
        create_trial!(digests::keep_the_backup_that_a_wrong_increment_would_replace),
        create_trial!(s3_faults::retry_until_the_timeout),
        create_trial!(page_model::match_model_after_random_changes),
        create_trial!(pins::keep_pinned_branch_during_collection),
        create_trial!(pins::back_up_one_position_under_writes),
        create_trial!(recovery::recover_from_directory),
        create_trial!(recovery::restore_parent_ids),
        create_trial!(recovery::restore_small_changes_as_deltas),
        create_trial!(recovery::separate_tenants_with_one_name),
        create_trial!(recovery::share_pages_between_forks),
        create_trial!(s3_faults::refuse_a_server_that_ignores_ranges),
        create_trial!(s3_faults::keep_the_lock_after_an_unconfirmed_root),
        create_trial!(tokens::keep_scopes_and_revocations_through_two_restores),
        create_trial!(tokens::keep_later_revocations_in_a_restore_in_place),
        create_trial!(tokens::keep_the_revocations_of_deleted_tenants),
        create_trial!(tokens::separate_the_admin_tokens_of_two_clusters),
        create_trial!(tokens::keep_a_retired_key_retired),
        create_trial!(tokens::keep_a_key_retired_that_another_cluster_still_lists),
        create_trial!(tokens::keep_the_revocations_of_another_copy_of_the_source),
        create_trial!(tokens::keep_the_revocations_of_an_undeleted_source),
        create_trial!(tokens::keep_revocations_in_a_restore_to_the_first_cluster),
        create_trial!(tokens::revoke_no_admin_token_of_another_cluster),
        create_trial!(tokens::refuse_to_keep_tokens_without_encryption),
        create_trial!(tokens::keep_tokens_after_a_restore_with_another_join_secret),
        create_trial!(tokens::refuse_the_tokens_of_other_tenants),
        create_trial!(tokens::restore_more_tokens_than_one_message_holds),
        create_trial!(passwords::disable_passwords_with_their_kept_tokens, needs "PostgreSQL"),
        create_trial!(drill::lose_every_disk_under_load, needs "SeaweedFS", "PostgreSQL"),
        create_trial!(s3::export_usage_to_a_bucket, needs "SeaweedFS"),
        create_trial!(s3::recover_from_bucket, needs "SeaweedFS"),
        create_trial!(s3::report_the_versions_that_a_bucket_retains, needs "SeaweedFS"),
    ];
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
