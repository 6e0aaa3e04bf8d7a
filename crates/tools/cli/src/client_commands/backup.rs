use std::{
    io::Write, num::NonZeroUsize, path::PathBuf, process::ExitCode, sync::Arc, time::Duration,
};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use pagefork_backup::{
    BackupSelector, CreateOptions, EncryptionKey, FollowEvent, FollowOptions, Repository,
    RestoreOptions, create_backup, delete_backups, erase_tenants, find_tenants_to_erase,
    follow_cluster, list_expired_backups, restore_backup, verify_backup,
};

use super::{
    ClientOptions,
    confirmation::Consequence,
    duration::{parse_seconds, parse_time},
    output::Output,
};
use crate::process::listen_for_stop_signal;

pub const EXAMPLES: &str = "\
`create`, `follow` and `restore` require the admin token. The other commands need no cluster.
An s3:// location reads AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_SESSION_TOKEN, AWS_REGION and
AWS_ENDPOINT_URL.

Examples:
  pagefork backup create s3://bucket/pagefork
  pagefork backup create /mnt/backups --tenant acme
  pagefork backup follow s3://bucket/pagefork
  pagefork backup list s3://bucket/pagefork
  pagefork backup restore s3://bucket/pagefork
  pagefork backup restore s3://bucket/pagefork 12-5f3a09c4 --tenant acme --as acme-old
  pagefork backup restore s3://bucket/pagefork --timestamp '2 hours ago' --tenant acme --as acme-old
  pagefork backup verify s3://bucket/pagefork
  pagefork backup delete s3://bucket/pagefork --keep 30
  pagefork backup erase s3://bucket/pagefork --tenant acme";

const MAX_REPORTED_FAILURES: usize = 20;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Args)]
pub struct Location {
    /// s3://BUCKET[/PREFIX], or a directory.
    location: String,
    /// Encrypt the location with the key in this file. `openssl rand -hex 32` prints one.
    #[arg(long, value_name = "FILE", env = "PAGEFORK_BACKUP_KEY_FILE")]
    key_file: Option<PathBuf>,
}

impl Location {
    fn open_repository(&self, may_create: bool) -> Result<Arc<Repository>> {
        let key = self.key_file.as_deref().map(EncryptionKey::read_file).transpose()?;
        Repository::open(&self.location, may_create, key)
    }
}

#[derive(Args)]
pub struct Selection {
    #[command(flatten)]
    location: Location,
    /// An ID from `backup list`, or ID.NUMBER for one of its points [default: the newest that has the tenants]
    backup: Option<String>,
    /// Use the archive of `backup follow` at this time, such as 2027-01-06T08:00:00Z or '10 minutes ago'.
    #[arg(long, value_name = "TIME", conflicts_with = "backup", value_parser = parse_time)]
    timestamp: Option<jiff::Timestamp>,
    /// Only this tenant; can be repeated [default: all]
    #[arg(long = "tenant", value_name = "NAME")]
    tenants: Vec<String>,
}

impl Selection {
    fn create_selector(&self) -> BackupSelector {
        (self.backup.clone().map(BackupSelector::Id))
            .or(self.timestamp.map(BackupSelector::Time))
            .unwrap_or_default()
    }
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
    /// Back up all tenants, and then archive their changes every 5 seconds until it is stopped.
    Follow {
        #[command(flatten)]
        location: Location,
        /// Begin a new backup after this time. `backup delete` removes a backup together with its points.
        #[arg(long, value_name = "DURATION", value_parser = parse_seconds, default_value = "1h")]
        backup_interval: u64,
        /// Verify the objects that are shared with earlier backups once in this time.
        #[arg(long, value_name = "DURATION", value_parser = parse_seconds, default_value = "1d")]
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
        /// Keep the tenants' tokens. Needs an encrypted location, and a cluster with the join secret of its source.
        #[arg(long, conflicts_with = "new_name")]
        keep_tokens: bool,
    },
    /// Read a backup, and compare its branches with digests from their source.
    Verify(Selection),
    /// Delete backups, and the data that no other backup uses.
    Delete {
        #[command(flatten)]
        location: Location,
        /// IDs from `backup list`.
        #[arg(required_unless_present_any = ["keep", "keep_within"], conflicts_with_all = ["keep", "keep_within"])]
        backups: Vec<String>,
        /// Delete all but this many newest backups of the cluster, and of each selection of tenants.
        #[arg(long, value_name = "COUNT")]
        keep: Option<NonZeroUsize>,
        /// Also keep the backups and points of this period, such as 7d. Alone, it implies --keep 1.
        #[arg(long, value_name = "DURATION", value_parser = parse_seconds)]
        keep_within: Option<u64>,
    },
    /// Remove one tenant's data from every backup.
    Erase {
        #[command(flatten)]
        location: Location,
        /// The tenant's name.
        #[arg(long, value_name = "NAME")]
        tenant: String,
        /// Only the tenant with this ID from `backup list LOCATION BACKUP` [default: all that had the name]
        #[arg(long)]
        id: Option<u64>,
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
                let repository = location.open_repository(true)?;
                let verify_interval = Duration::from_secs(verify_interval);
                let options = CreateOptions { tenants, is_full: full, verify_interval };
                let backup = create_backup(&client, &repository, options);
                let report = show_progress(&repository, backup).await?;
                report.list_warnings().for_each(|warning| eprintln!("warning: {warning}"));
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
            Self::Follow { location, backup_interval, verify_interval } => {
                let client = options.create_client()?;
                let repository = location.open_repository(true)?;
                let [backup_interval, verify_interval] =
                    [backup_interval, verify_interval].map(Duration::from_secs);
                let options = FollowOptions { backup_interval, verify_interval };
                let print_event = &mut |event| match event {
                    FollowEvent::BackupCreated { id, tenant_count } => {
                        let message = format!(
                            "Created backup {id} of {tenant_count} tenants, and following their changes."
                        );
                        // A closed output must not end the archive.
                        let _ = output.print_message(
                            &serde_json::json!({ "id": id, "tenant_count": tenant_count }),
                            &message,
                        );
                        let _ = output.writer.flush();
                    }
                    FollowEvent::Warning(message) => eprintln!("warning: {message}"),
                };
                follow_cluster(
                    &client,
                    &repository,
                    options,
                    listen_for_stop_signal()?,
                    print_event,
                )
                .await?;
            }
            Self::List { location, backup } => {
                let repository = location.open_repository(false)?;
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
                        "archived_until",
                    ];
                    output.print_list(&repository.list_backups().await?, &fields)?;
                }
            }
            Self::Restore { selection, new_name, read_only, keep_tokens } => {
                let (selector, Selection { location, tenants, .. }) =
                    (selection.create_selector(), selection);
                let client = options.create_client()?;
                let repository = location.open_repository(false)?;
                let options = RestoreOptions {
                    selector,
                    tenants,
                    new_name,
                    is_read_only: read_only,
                    keeps_tokens: keep_tokens,
                };
                let report =
                    show_progress(&repository, restore_backup(&client, &repository, options))
                        .await?;
                let token_advice = match keep_tokens {
                    true => "",
                    false => {
                        "\nTokens are not restored: `pagefork token rotate TENANT` prints a new one."
                    }
                };
                let message = format!(
                    "Restored and verified {} tenants of backup {}, as of {}; {} had been restored before.{token_advice}",
                    report.restored_tenant_count,
                    report.id,
                    report.complete_until,
                    report.skipped_tenant_count
                );
                output.print_message(&report, &message)?;
            }
            Self::Verify(selection) => {
                let (selector, Selection { location, tenants, .. }) =
                    (selection.create_selector(), selection);
                let repository = location.open_repository(false)?;
                let verification = verify_backup(&repository, &selector, &tenants);
                let report = show_progress(&repository, verification).await?;
                let message = format!(
                    "Backup {} is intact: {} tenants, {} pages.",
                    report.id, report.tenant_count, report.verified_pages
                );
                output.print_message(&report, &message)?;
            }
            Self::Erase { location, tenant, id } => {
                let repository = location.open_repository(false)?;
                let tenants =
                    show_progress(&repository, find_tenants_to_erase(&repository, &tenant, id))
                        .await?;
                let description = format!(
                    "tenant {tenant:?} with the IDs {:?} from every backup",
                    tenants.list_ids()
                );
                output.confirm_action(&format!("Erase {description}"), Consequence::Permanent)?;
                let report =
                    show_progress(&repository, erase_tenants(&repository, tenants)).await?;
                output.print_message(
                    &report,
                    &format!("Erased {description}, and freed {}.", ByteSize(report.freed_bytes)),
                )?;
            }
            Self::Delete { location, mut backups, keep, keep_within } => {
                let keep = keep.or(keep_within.and(Some(NonZeroUsize::MIN)));
                let repository = location.open_repository(false)?;
                if let Some(kept_count) = keep {
                    let expired = list_expired_backups(
                        &repository,
                        kept_count.get(),
                        keep_within.map(Duration::from_secs),
                    )
                    .await?;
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
