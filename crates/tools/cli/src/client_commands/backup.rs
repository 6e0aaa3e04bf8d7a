use std::{num::NonZeroUsize, process::ExitCode, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use pagefork_backup::{
    CreateOptions, Repository, RestoreOptions, create_backup, delete_backups, list_expired_backups,
    restore_backup, verify_backup,
};

use super::{ClientOptions, confirmation::Consequence, duration::parse_seconds, output::Output};

pub const EXAMPLES: &str = "\
`create` and `restore` require the admin token. The other commands need no cluster.
An s3:// location reads AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_SESSION_TOKEN, AWS_REGION and
AWS_ENDPOINT_URL.

Examples:
  pagefork backup create s3://bucket/pagefork
  pagefork backup create /mnt/backups --tenant acme
  pagefork backup list s3://bucket/pagefork
  pagefork backup restore s3://bucket/pagefork
  pagefork backup restore s3://bucket/pagefork 12-5f3a09c4 --tenant acme --as acme-old
  pagefork backup verify s3://bucket/pagefork
  pagefork backup delete s3://bucket/pagefork --keep 30";

const MAX_REPORTED_FAILURES: usize = 20;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Args)]
pub struct Location {
    /// s3://BUCKET[/PREFIX], or a directory.
    location: String,
}

#[derive(Args)]
pub struct Selection {
    #[command(flatten)]
    location: Location,
    /// An ID from `backup list` [default: the newest that has the tenants]
    backup: Option<String>,
    /// Only this tenant; can be repeated [default: all]
    #[arg(long = "tenant", value_name = "NAME")]
    tenants: Vec<String>,
}

#[derive(Subcommand)]
pub enum BackupCommand {
    /// Back up tenants with their live branches. Copies only what the location lacks.
    Create {
        #[command(flatten)]
        location: Location,
        /// Only this tenant; can be repeated [default: all]
        #[arg(long = "tenant", value_name = "NAME")]
        tenants: Vec<String>,
        /// Copy every page again, and share nothing with earlier backups.
        #[arg(long)]
        full: bool,
        /// Verify the objects that are shared with earlier backups only once in this time. Until then,
        /// a new backup can build on a corrupt object.
        #[arg(long, value_name = "DURATION", value_parser = parse_seconds, default_value = "0")]
        verify_interval: u64,
    },
    /// List the backups, newest first, or the tenants of one.
    List {
        #[command(flatten)]
        location: Location,
        /// List the tenants of this backup.
        backup: Option<String>,
    },
    /// Restore tenants that do not exist in the cluster. Can be run again after an interruption.
    Restore {
        #[command(flatten)]
        selection: Selection,
        /// Restore the one --tenant under this name.
        #[arg(long = "as", value_name = "NAME", requires = "tenants")]
        new_name: Option<String>,
        /// Write nothing to the location. `backup delete --keep` must not run until the restore has succeeded.
        #[arg(long)]
        read_only: bool,
    },
    /// Read a backup, and compare its branches with digests from their source.
    Verify(Selection),
    /// Delete backups, and the data that no other backup uses.
    Delete {
        #[command(flatten)]
        location: Location,
        /// IDs from `backup list`.
        #[arg(required_unless_present = "keep", conflicts_with = "keep")]
        backups: Vec<String>,
        /// Delete all but this many newest backups of the cluster, and of each selection of tenants.
        #[arg(long, value_name = "COUNT")]
        keep: Option<NonZeroUsize>,
    },
}

impl BackupCommand {
    pub async fn run(self, options: ClientOptions) -> Result<ExitCode> {
        options.run_with_output(async |output| self.run_subcommand(&options, output).await).await
    }

    async fn run_subcommand(self, options: &ClientOptions, output: &mut Output) -> Result<()> {
        match self {
            Self::Create { location, tenants, full, verify_interval } => {
                let client = options.create_client()?;
                let repository = Repository::open(&location.location, true)?;
                let verify_interval = Duration::from_secs(verify_interval);
                let options = CreateOptions { tenants, is_full: full, verify_interval };
                let backup = create_backup(&client, &repository, options);
                let report = show_progress(&repository, backup).await?;
                for error in &report.previous_backup_errors {
                    eprintln!(
                        "warning: copied in full, because the previous backup is unusable for {error}"
                    );
                }
                let message = format!(
                    "Created backup {} of {} tenants, of which {} had changed. Uploaded {}.",
                    report.id,
                    report.tenant_count,
                    report.changed_tenant_count,
                    ByteSize(report.uploaded_bytes)
                );
                output.print_message(&report, &message)?;
                let failures = &report.failed_tenants;
                let messages: Vec<_> =
                    failures.iter().take(MAX_REPORTED_FAILURES).map(ToString::to_string).collect();
                ensure!(
                    failures.is_empty(),
                    "backup {} lacks {} tenants:\n{}",
                    report.id,
                    failures.len(),
                    messages.join("\n")
                );
            }
            Self::List { location, backup } => {
                let repository = Repository::open(&location.location, false)?;
                if let Some(id) = backup {
                    let fields = ["name", "id", "created_at", "branch_count"];
                    output.print_list(&repository.list_tenants(&id).await?, &fields)?;
                } else {
                    let fields = [
                        "id",
                        "created_at",
                        "scope",
                        "tenant_count",
                        "branch_count",
                        "failed_tenant_count",
                    ];
                    output.print_list(&repository.list_backups().await?, &fields)?;
                }
            }
            Self::Restore {
                selection: Selection { location, backup, tenants },
                new_name,
                read_only,
            } => {
                let client = options.create_client()?;
                let repository = Repository::open(&location.location, false)?;
                let options = RestoreOptions {
                    backup_id: backup,
                    tenants,
                    new_name,
                    is_read_only: read_only,
                };
                let report =
                    show_progress(&repository, restore_backup(&client, &repository, options))
                        .await?;
                let message = format!(
                    "Restored and verified {} tenants of backup {}; {} had been restored before.\n\
                     Tokens are not restored: `pagefork token rotate TENANT` prints a new one.",
                    report.restored_tenant_count, report.id, report.skipped_tenant_count
                );
                output.print_message(&report, &message)?;
            }
            Self::Verify(Selection { location, backup, tenants }) => {
                let repository = Repository::open(&location.location, false)?;
                let verification = verify_backup(&repository, backup.as_deref(), &tenants);
                let report = show_progress(&repository, verification).await?;
                let message = format!(
                    "Backup {} is intact: {} tenants, {} pages.",
                    report.id, report.tenant_count, report.verified_pages
                );
                output.print_message(&report, &message)?;
            }
            Self::Delete { location, mut backups, keep } => {
                let repository = Repository::open(&location.location, false)?;
                if let Some(kept_count) = keep {
                    let expired = list_expired_backups(&repository, kept_count.get()).await?;
                    for id in expired.retained_ids {
                        let reason = if let Some(name) = expired.failed_names.get(&id) {
                            format!("the newest one failed for tenant {name:?}")
                        } else if let Some(name) = expired.undeleted_names.get(&id) {
                            format!(
                                "it is the last one of tenant {name:?}, whose undelete a rollback may \
                                 have reverted"
                            )
                        } else {
                            "no newer one continues the history of its tenants".to_owned()
                        };
                        eprintln!(
                            "warning: backup {id} is kept, because {reason}; delete it by its ID once \
                             its data is no longer needed"
                        );
                    }
                    for id in expired.deferred_ids {
                        eprintln!("backup {id} is kept for a day after the deletion of a tenant");
                    }
                    for id in expired.restore_source_ids {
                        eprintln!(
                            "backup {id} is kept for a day, because its restore has not finished"
                        );
                    }
                    backups = expired.superseded_ids;
                }
                let action = format!("Delete {} backups", backups.len());
                output.confirm_action(&action, Consequence::Permanent)?;
                let report = show_progress(
                    &repository,
                    delete_backups(&repository, backups, keep.is_some()),
                )
                .await?;
                let (count, size) = (report.deleted_ids.len(), ByteSize(report.freed_bytes));
                output.print_message(
                    &report,
                    &format!("Deleted {count} backups, and freed {size}."),
                )?;
            }
        }
        Ok(())
    }
}

/// Shows the transferred bytes if standard error is a terminal, and prints the operation's warnings.
async fn show_progress<T>(
    repository: &Arc<Repository>,
    operation: impl Future<Output = Result<T>>,
) -> Result<T> {
    let style = indicatif::ProgressStyle::with_template("{spinner} {bytes} ({bytes_per_sec})")?;
    let bar = indicatif::ProgressBar::new_spinner().with_style(style);
    let update_bar = async {
        loop {
            tokio::time::sleep(PROGRESS_INTERVAL).await;
            bar.set_position(
                repository.uploaded_bytes.get_value() + repository.downloaded_bytes.get_value(),
            );
        }
    };
    let result = tokio::select! {
        result = operation => result,
        result = update_bar => result,
    };
    bar.finish_and_clear();
    for warning in repository.warnings.take_messages() {
        eprintln!("warning: {warning}");
    }
    result
}
