use anyhow::{Context, Result};
use clap::{ArgGroup, Subcommand};
use pagefork_sdk::{
    ApiClient, CreateBranchRequest, Precondition, ResetBranchRequest, UndeleteBranchRequest,
    UpdateBranchRequest, UpdateInstanceRequest,
};
use serde_json::json;

use super::{
    branch_diff::DiffCommand,
    branch_purge::PurgeCommand,
    branch_run::RunCommand,
    branch_setup::SetupOptions,
    branch_tree::print_tree,
    branch_upgrade::UpgradeCommand,
    branch_url::UrlCommand,
    confirmation::{Consequence, create_removal_precondition, restrict_to_tenant},
    detached_copy::create_detached_branch,
    duration::{create_update, parse_seconds},
    instance::InstanceOptions,
    output::Output,
    paging::collect_pages,
    position::PositionOptions,
};

pub const EXAMPLES: &str = "\
Examples:
  pagefork branch create acme feature/login --ttl 2h
  pagefork branch create acme before-outage --timestamp 2027-01-06T08:00:00Z
  pagefork branch create acme masked --parent masking --detach
  pagefork branch run acme -- npm test
  pagefork branch run acme --parent staging -- sh -c 'echo $DATABASE_URL'
  pagefork branch run acme --setup-key v42 --setup 'npm run migrate' -- npm test
  pagefork branch list acme --deleted
  pagefork branch tree acme
  pagefork branch show acme feature/login --json
  pagefork branch url acme feature/login
  pagefork branch history acme main
  pagefork branch diff acme feature/login
  pagefork branch update acme staging --protected
  pagefork branch delete acme feature/login
  pagefork branch purge acme --prefix ci/ --deleted-before '1 hour ago' --yes
  pagefork branch reset acme staging
  pagefork branch reset acme staging --lsn 1042
  pagefork branch reset acme staging --source main
  pagefork branch upgrade shop main --postgres-version 18
  pagefork branch undelete acme staging --new-name staging-before-reset";

const BRANCH_FIELDS: &[&str] = &[
    "name",
    "parent",
    "fork_lsn",
    "head_lsn",
    "logical_bytes",
    "protected",
    "created_at",
    "expires_at",
    "url",
];
const LIST_FIELDS: &[&str] =
    &["name", "parent", "fork_lsn", "head_lsn", "logical_bytes", "protected", "expires_at"];
const DELETED_LIST_FIELDS: &[&str] = &[
    "name",
    "timeline_id",
    "head_lsn",
    "deletion/replaced",
    "deletion/deleted_at",
    "deletion/restorable_until",
];

#[derive(Subcommand)]
pub enum BranchCommand {
    #[command(flatten)]
    Single(SingleBranchCommand),
    /// Fork a branch, run a command on the fork, delete the fork, and exit with the command's status.
    ///
    /// The command gets the fork's URL in DATABASE_URL, and a token for that fork and its own forks in
    /// PAGEFORK_TOKEN, and for PostgreSQL in PGPASSWORD. DATABASE_URL_WITH_TOKEN holds both.
    Run(RunCommand),
    /// Run a setup command unless its key has a result, and print the name of the branch that holds the result.
    #[command(mut_arg("setup_key", |argument| argument.required(true)))]
    Setup(SetupOptions),
    /// Show how a branch's schema and rows differ from its fork point, or from another branch.
    Diff(DiffCommand),
}

/// The commands that print one result.
#[derive(Subcommand)]
pub enum SingleBranchCommand {
    /// Fork a branch, without copying data.
    Create {
        tenant: String,
        /// Any Git branch name [default: a generated name].
        branch: Option<String>,
        /// The branch to fork [default: the fork of the enclosing `branch run`, or main].
        #[arg(long)]
        parent: Option<String>,
        #[command(flatten)]
        position: PositionOptions,
        /// Delete the fork permanently after this time, such as 3600 or 1h.
        #[arg(long, alias = "ttl-seconds", value_name = "DURATION", value_parser = parse_seconds)]
        ttl: Option<u64>,
        /// If the branch exists with this parent, renew its TTL instead of failing.
        #[arg(long)]
        if_not_exists: bool,
        /// Copy the parent's rows into a branch without a parent, which has none of the values that the
        /// parent has overwritten or deleted. The time and space follow the size of the data.
        #[arg(long, conflicts_with = "if_not_exists")]
        detach: bool,
        /// Like --detach, but copy no rows.
        #[arg(long, conflicts_with = "if_not_exists")]
        schema_only: bool,
        /// Keep the fork on one query node, which answers without asking the log. Requires a TTL.
        #[arg(long, conflicts_with_all = ["detach", "schema_only", "postgres_version"])]
        pinned: bool,
        /// Like --detach, but the copy runs this major version of PostgreSQL. Use it to rehearse an upgrade.
        #[arg(long, value_name = "N", conflicts_with = "if_not_exists")]
        postgres_version: Option<u8>,
    },
    /// List a tenant's branches.
    List {
        tenant: String,
        /// List the deleted branches and replaced timelines that can be restored instead.
        #[arg(long)]
        deleted: bool,
    },
    /// Show a tenant's branches under their parents.
    Tree { tenant: String },
    /// Show a branch and its URL.
    Show { tenant: String, branch: String },
    /// Print a branch's URL for a stock client. It contains no password.
    Url(UrlCommand),
    /// Show a branch's schema changes and a sample of its other commits, newest first.
    ///
    /// To undo a commit, fork or reset with --lsn at its PREVIOUS_LSN.
    History {
        tenant: String,
        branch: String,
        /// The most entries to show.
        #[arg(long, value_name = "N", default_value_t = 50)]
        limit: u32,
    },
    /// Show a PostgreSQL branch's recent errors, slow statements, starts and stops, oldest first.
    Logs { tenant: String, branch: String },
    /// Show or change the settings of a PostgreSQL branch's instance, which takes them at its next start.
    Instance {
        tenant: String,
        branch: String,
        #[command(flatten)]
        options: InstanceOptions,
        /// If the instance runs with other settings, restart it now. Its sessions end.
        #[arg(long)]
        restart: bool,
    },
    /// Change a branch's TTL, protection or logical replication.
    #[command(group(ArgGroup::new("changes").required(true).multiple(true)))]
    Update {
        tenant: String,
        branch: String,
        /// Delete the branch this long from now, such as 3600 or 1h.
        #[arg(long, alias = "ttl-seconds", value_name = "DURATION", value_parser = parse_seconds)]
        #[arg(group = "changes")]
        ttl: Option<u64>,
        /// Remove the TTL.
        #[arg(long, group = "changes", conflicts_with = "ttl")]
        no_ttl: bool,
        /// Protect the branch from deletion and reset, which also removes its TTL.
        #[arg(long, group = "changes", num_args = 0..=1, default_missing_value = "true")]
        protected: Option<bool>,
        /// PostgreSQL: let clients create slots and stream changes. A change restarts the branch's instance, and
        /// `false` drops the slots.
        #[arg(long, group = "changes", num_args = 0..=1, default_missing_value = "true")]
        logical_replication: Option<bool>,
    },
    /// Replace a branch's data, and keep its name, URL and tokens. `undelete` restores the old data.
    Reset {
        tenant: String,
        branch: String,
        /// The branch to take the data from [default: the parent, or BRANCH itself with --lsn or --timestamp].
        #[arg(long)]
        source: Option<String>,
        #[command(flatten)]
        position: PositionOptions,
    },
    /// Move a PostgreSQL branch to a later major version, and keep its URL, tokens and passwords.
    ///
    /// It builds a copy while the application runs, blocks writes until the copy has the last commit, and ends the
    /// sessions. `undelete` restores the data of the former version.
    Upgrade(UpgradeCommand),
    /// Delete a branch. Unless it has had a TTL since its creation, it can be restored for the retention period.
    Delete {
        tenant: String,
        branch: String,
        /// Delete it permanently, also if it is already deleted.
        #[arg(long)]
        purge: bool,
        /// Purge this entry of `branch list --deleted`, and no live branch.
        #[arg(long, requires = "purge")]
        timeline_id: Option<u64>,
    },
    /// Permanently delete many entries of `branch list --deleted`. Live branches are unaffected.
    Purge(PurgeCommand),
    /// Restore a deleted branch, or the data that a reset replaced.
    Undelete {
        tenant: String,
        branch: String,
        /// Restore it under this name. Required while BRANCH exists, as after a reset.
        #[arg(long)]
        new_name: Option<String>,
        /// An ID from `branch list --deleted` [default: the last deleted with this name].
        #[arg(long)]
        timeline_id: Option<u64>,
    },
}

impl SingleBranchCommand {
    pub async fn run(self, client: &ApiClient, output: &mut Output) -> Result<()> {
        let branch = match self {
            Self::Create {
                tenant,
                branch,
                parent,
                position,
                ttl,
                if_not_exists,
                detach,
                schema_only,
                pinned,
                postgres_version,
            } => {
                let request = CreateBranchRequest {
                    name: branch,
                    parent,
                    lsn: position.lsn,
                    timestamp: position.timestamp,
                    ttl_seconds: ttl,
                    if_not_exists,
                    pinned,
                    postgres_version,
                    ..CreateBranchRequest::default()
                };
                match detach || schema_only || postgres_version.is_some() {
                    true => create_detached_branch(client, &tenant, request, schema_only).await?,
                    false => client.create_branch(&tenant, &request).await?,
                }
            }
            Self::List { tenant, deleted } => {
                let fields = if deleted { DELETED_LIST_FIELDS } else { LIST_FIELDS };
                let branches = client.list_all_branches(&tenant, deleted).await?;
                return Ok(output.print_list(&branches, fields)?);
            }
            Self::Tree { tenant } => {
                return Ok(print_tree(&client.list_all_branches(&tenant, false).await?, output)?);
            }
            Self::Show { tenant, branch } => client.get_branch(&tenant, &branch).await?,
            Self::Url(command) => return command.run(client, output).await,
            Self::Instance { tenant, branch, options, restart } => {
                return options.run(client, output, (&tenant, Some(&branch)), restart).await;
            }
            Self::History { tenant, branch, limit } => {
                let entries = collect_pages(limit, async |options| {
                    let page = client.list_history(&tenant, &branch, &options).await?;
                    Ok((page.entries, page.next_cursor))
                });
                let fields = ["time", "event", "lsn", "previous_lsn", "logical_bytes"];
                let entries = entries.await?;
                // The oldest entry is the creation, fork or reset, which has no `previous_lsn`.
                if entries.last().is_some_and(|entry| entry.previous_lsn.is_some()) {
                    eprintln!("note: --limit={limit} omits older entries");
                }
                return Ok(output.print_list(&entries, &fields)?);
            }
            Self::Logs { tenant, branch } => {
                let logs = client.list_logs(&tenant, &branch).await?;
                if let count @ 1.. = logs.unreachable_node_count {
                    eprintln!("warning: entries may be missing: unreachable_node_count={count}");
                }
                let lines =
                    logs.entries.iter().map(|entry| format!("{:.3} {}", entry.time, entry.message));
                return Ok(output.print_message(&logs, &Vec::from_iter(lines).join("\n"))?);
            }
            Self::Update { tenant, branch, ttl, no_ttl, protected, logical_replication } => {
                if logical_replication.is_some() {
                    let request =
                        UpdateInstanceRequest { logical_replication, ..Default::default() };
                    client.update_instance(&tenant, Some(&branch), &request).await?;
                }
                match (create_update(ttl, no_ttl), protected) {
                    (None, None) => client.get_branch(&tenant, &branch).await?,
                    (ttl_seconds, protected) => {
                        let request = UpdateBranchRequest { ttl_seconds, protected };
                        client.update_branch(&tenant, &branch, &request).await?
                    }
                }
            }
            Self::Reset {
                tenant,
                branch,
                source,
                position: PositionOptions { lsn, timestamp },
            } => {
                let source = source
                    .or_else(|| (lsn.is_some() || timestamp.is_some()).then(|| branch.clone()));
                let mut client = client.clone();
                if output.is_interactive() {
                    let target = client.get_branch(&tenant, &branch).await?;
                    let source_timeline_id = match &source {
                        Some(source) => Some(client.get_branch(&tenant, source).await?.timeline_id),
                        None => None,
                    };
                    let source = source.as_deref().unwrap_or("its parent");
                    let precondition =
                        create_removal_precondition(&client, &tenant, &target, false).await;
                    let action = format!(
                        "Replace the data of branch {branch} of tenant {tenant} with that of {source}"
                    );
                    // The replaced data of a throwaway stays restorable until the branch expires.
                    let is_permanent = !precondition.restorable && !target.is_throwaway();
                    output.confirm_action(&action, Consequence::of_deletion(is_permanent))?;
                    client = client
                        .with_precondition(&Precondition { source_timeline_id, ..precondition });
                }
                let request = ResetBranchRequest { source, lsn, timestamp };
                client.reset_branch(&tenant, &branch, &request).await?
            }
            Self::Delete { tenant, branch, purge, timeline_id } => {
                delete_branch(client, output, &tenant, &branch, purge, timeline_id).await?;
                let message = format!("Deleted branch {branch}.");
                let result = json!({ "name": branch, "deleted": true });
                return Ok(output.print_message(&result, &message)?);
            }
            Self::Upgrade(command) => Box::pin(command.run(client, output)).await?,
            Self::Purge(command) => return command.run(client, output).await,
            Self::Undelete { tenant, branch, new_name, timeline_id } => {
                let request = UndeleteBranchRequest { timeline_id, new_name };
                client.undelete_branch(&tenant, &branch, &request).await?
            }
        };
        let version_field = branch.postgres_version.map(|_| "postgres_version");
        let fields = Vec::from_iter(BRANCH_FIELDS.iter().copied().chain(version_field));
        Ok(output.print_object(&branch, &fields)?)
    }
}

async fn delete_branch(
    client: &ApiClient,
    output: &Output,
    tenant: &str,
    name: &str,
    purge: bool,
    timeline_id: Option<u64>,
) -> Result<()> {
    let action = format!("Delete branch {name} of tenant {tenant}");
    if !output.is_interactive() {
        output.confirm_action(&action, Consequence::of_deletion(purge))?;
        return Ok(match timeline_id {
            Some(id) => client.purge_timeline(tenant, name, id).await,
            None => client.delete_branch(tenant, name, purge).await,
        }?);
    }
    if timeline_id.is_none() {
        match client.get_branch(tenant, name).await {
            Err(error) if purge && error.get_code() == Some("branch_not_found") => {}
            result => {
                let precondition =
                    create_removal_precondition(client, tenant, &result?, purge).await;
                output
                    .confirm_action(&action, Consequence::of_deletion(!precondition.restorable))?;
                return Ok(client
                    .with_precondition(&precondition)
                    .delete_branch(tenant, name, purge)
                    .await?);
            }
        }
    }
    let entry = (client.list_all_branches(tenant, true).await?.into_iter())
        .filter(|entry| entry.name == name && timeline_id.is_none_or(|id| id == entry.timeline_id))
        .max_by_key(|entry| (entry.deletion.as_ref().map(|it| it.deleted_at), entry.timeline_id))
        .with_context(|| format!("branch {name:?} does not exist, or is already purged"))?;
    let action = format!(
        "Purge timeline {} of the former branch {name} of tenant {tenant}",
        entry.timeline_id
    );
    output.confirm_action(&action, Consequence::Permanent)?;
    Ok(restrict_to_tenant(client, entry.tenant_id)
        .purge_timeline(tenant, name, entry.timeline_id)
        .await?)
}
