use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::{ArgGroup, Subcommand};
use pagefork_sdk::{
    ApiClient, CreateTenantRequest, MoveTenantRequest, PageOptions, QuotaUpdate,
    UndeleteTenantRequest, UpdateTenantRequest,
};
use serde_json::json;

use super::{
    confirmation::{Consequence, restrict_to_tenant},
    detached_copy::create_tenant_from_template,
    duration::{create_update, parse_seconds},
    instance::InstanceOptions,
    output::Output,
};

pub const EXAMPLES: &str = "\
Every command but `usage TENANT`, `sessions` and `instance` requires the admin token.

Examples:
  pagefork tenant create acme --retention 7d
  pagefork tenant create shop --engine postgres
  pagefork tenant create shop-eu --template shop
  pagefork tenant list
  pagefork tenant show acme
  pagefork tenant update acme --default-ttl 1h
  pagefork tenant update acme --quota max_branches=500,write_bytes_per_second=20MiB
  pagefork tenant instance shop --memory 4GiB --idle-timeout 10m
  pagefork tenant usage acme --json
  pagefork tenant sessions acme --slow
  pagefork tenant top --limit 5
  pagefork tenant move acme --partition 2
  pagefork tenant delete acme && pagefork tenant undelete acme";

const TENANT_FIELDS: &[&str] = &[
    "name",
    "id",
    "engine",
    "partition_id",
    "retention_seconds",
    "default_ttl_seconds",
    "created_at",
    "url",
    "quota/read_pages_per_second",
    "quota/write_bytes_per_second",
    "quota/branch_ops_per_second",
    "quota/sql_cpu_millis_per_second",
    "quota/max_connections",
    "quota/max_branches",
    "quota/max_storage_bytes",
];
const USAGE_FIELDS: &[&str] = &[
    "logical_bytes",
    "physical_bytes",
    "storage_bytes",
    "connection_count",
    "branch_count",
    "restorable_branch_count",
    "fork_count",
    "commit_count",
    "written_bytes",
    "read_pages",
    "branch_ops",
    "sql_cpu_millis",
    "throttled_millis",
    "refusal_count",
];

const USAGE_LIST_FIELDS: &[&str] = &[
    "name",
    "storage_bytes",
    "branch_count",
    "commit_count",
    "written_bytes",
    "read_pages",
    "sql_cpu_millis",
];
const SESSION_FIELDS: &[&str] =
    &["id", "branch", "token_id", "state", "state_millis", "holds_write_lock", "sql"];
const SLOW_STATEMENT_FIELDS: &[&str] =
    &["age_seconds", "duration_millis", "stage_millis", "branch", "token_id", "sql"];
const TOP_FIELDS: &[&str] = &[
    "name",
    "utilization",
    "usage/read_pages_per_second",
    "usage/write_bytes_per_second",
    "usage/branch_ops_per_second",
    "usage/sql_cpu_millis_per_second",
    "usage/connection_count",
    "refusals_per_second",
];

#[derive(Subcommand)]
pub enum TenantCommand {
    /// Create a tenant with an empty branch `main`, and print its token.
    Create {
        /// ASCII letters, digits, '-', '_' and '.'.
        tenant: String,
        /// The database engine: sqlite or postgres [default: that of --template, or sqlite].
        #[arg(long)]
        engine: Option<pagefork_sdk::Engine>,
        /// Start `main` as a detached copy of this tenant's `main`.
        #[arg(long, value_name = "TENANT")]
        template: Option<String>,
        /// PostgreSQL's major version [default: that of the query node's first installation].
        #[arg(long, value_name = "N")]
        postgres_version: Option<u8>,
        /// How long history and deleted branches are kept, such as 3600 or 7d [default: 3d].
        #[arg(long, alias = "retention-seconds", value_name = "DURATION", value_parser = parse_seconds)]
        retention: Option<u64>,
        /// The TTL of a fork that does not state one.
        #[arg(long, alias = "default-ttl-seconds", value_name = "DURATION", value_parser = parse_seconds)]
        default_ttl: Option<u64>,
        /// Quotas that differ from the defaults, such as max_storage_bytes=10GiB.
        #[arg(long, value_name = "NAME=VALUE", value_delimiter = ',', value_parser = parse_quota)]
        quota: Vec<(String, u64)>,
    },
    /// List the tenants.
    List {
        /// List the deleted tenants that can be restored instead.
        #[arg(long)]
        deleted: bool,
    },
    /// Show a tenant's settings.
    Show { tenant: String },
    /// Change a tenant's settings.
    #[command(group(ArgGroup::new("changes").required(true).multiple(true)))]
    Update {
        tenant: String,
        /// How long history and deleted branches are kept, such as 3600 or 7d.
        #[arg(long, alias = "retention-seconds", value_name = "DURATION", value_parser = parse_seconds)]
        #[arg(group = "changes")]
        retention: Option<u64>,
        /// The TTL of a fork that does not state one.
        #[arg(long, alias = "default-ttl-seconds", value_name = "DURATION", value_parser = parse_seconds)]
        #[arg(group = "changes")]
        default_ttl: Option<u64>,
        /// Remove the default TTL.
        #[arg(long, group = "changes", conflicts_with = "default_ttl")]
        no_default_ttl: bool,
        /// The quotas to change, such as branch_ops_per_second=100. `tenant show` lists their names.
        #[arg(long, value_name = "NAME=VALUE", value_delimiter = ',', value_parser = parse_quota)]
        #[arg(group = "changes")]
        quota: Vec<(String, u64)>,
    },
    /// Show or change the settings of a PostgreSQL tenant's instances. Each takes them at its next start.
    Instance {
        tenant: String,
        #[command(flatten)]
        options: InstanceOptions,
    },
    /// Show a tenant's sizes and cumulative counters.
    Usage {
        /// Omit it to list all tenants.
        tenant: Option<String>,
    },
    /// List a tenant's open sessions, their statements, and which hold a write lock.
    Sessions {
        tenant: String,
        /// SQLite: list the recent statements that took at least a second instead.
        #[arg(long)]
        slow: bool,
        /// Stop this session's statement, and fail its transaction.
        #[arg(long, value_name = "ID", conflicts_with = "slow")]
        terminate: Option<String>,
    },
    /// List the tenants that use the largest fraction of a quota, over the last 5 to 10 seconds.
    Top {
        /// The most tenants to list, up to 1000.
        #[arg(long, value_name = "N", default_value_t = 20)]
        limit: u32,
    },
    /// Move a tenant to another log partition. Its writes pause briefly, and its sessions continue.
    Move {
        tenant: String,
        /// A partition from `cluster status` [default: the least loaded of the others].
        #[arg(long, value_name = "ID")]
        partition: Option<u32>,
    },
    /// Delete a tenant. It can be restored for its retention period.
    Delete {
        tenant: String,
        /// Delete it permanently. If no live tenant has the name, purge the last deleted one.
        #[arg(long)]
        purge: bool,
        /// Purge this entry of `tenant list --deleted`, and no live tenant.
        #[arg(long, requires = "purge")]
        id: Option<u64>,
    },
    /// Restore a deleted tenant with its branches and tokens.
    Undelete {
        tenant: String,
        /// An ID from `tenant list --deleted` [default: the last deleted with this name].
        #[arg(long)]
        id: Option<u64>,
    },
}

fn parse_quota(text: &str) -> Result<(String, u64)> {
    let (name, value) = text.split_once('=').context("expected NAME=VALUE")?;
    let (name, value) = (name.trim(), value.trim());
    let number = match value.parse() {
        Err(_) if name.contains("bytes") => value.parse().ok().map(|ByteSize(bytes)| bytes),
        result => result.ok(),
    };
    let number = number.context("expected a whole number, or for bytes a size such as 10GiB")?;
    Ok((name.to_owned(), number))
}

fn create_quota_update(values: Vec<(String, u64)>) -> Result<QuotaUpdate> {
    serde_json::from_value(values.into_iter().collect()).context("invalid --quota")
}

impl TenantCommand {
    pub async fn run(self, client: &ApiClient, output: &mut Output) -> Result<()> {
        match self {
            Self::Create {
                tenant,
                engine,
                template,
                postgres_version,
                retention,
                default_ttl,
                quota,
            } => {
                let request = CreateTenantRequest {
                    name: tenant,
                    engine,
                    postgres_version,
                    retention_seconds: retention,
                    default_ttl_seconds: default_ttl,
                    quota: Some(create_quota_update(quota)?),
                    initial_branch: None,
                };
                let fields = [TENANT_FIELDS, &["token_id", "token"]].concat();
                let tenant = match template {
                    Some(template) => {
                        create_tenant_from_template(client, request, &template).await?
                    }
                    None => client.create_tenant(&request).await?,
                };
                output.print_object(&tenant, &fields)?;
            }
            Self::List { deleted } => {
                let time_field = if deleted { "restorable_until" } else { "created_at" };
                let tenants = client.list_all_tenants(deleted).await?;
                output.print_list(&tenants, &["name", "id", "engine", time_field])?;
            }
            Self::Show { tenant } => {
                output.print_object(&client.get_tenant(&tenant).await?, TENANT_FIELDS)?;
            }
            Self::Update { tenant, retention, default_ttl, no_default_ttl, quota } => {
                let request = UpdateTenantRequest {
                    retention_seconds: retention,
                    default_ttl_seconds: create_update(default_ttl, no_default_ttl),
                    quota: Some(create_quota_update(quota)?),
                };
                output
                    .print_object(&client.update_tenant(&tenant, &request).await?, TENANT_FIELDS)?;
            }
            Self::Instance { tenant, options } => {
                options.run(client, output, (&tenant, None), false).await?
            }
            Self::Top { limit } => {
                output.print_list(&client.list_top_tenants(limit).await?.tenants, TOP_FIELDS)?;
            }
            Self::Sessions { tenant, terminate: Some(id), .. } => {
                ensure!(client.terminate_session(&tenant, &id).await?, "session {id} is not open");
                let message = format!("Terminated session {id}.");
                output.print_message(&json!({ "id": id, "terminated": true }), &message)?;
            }
            Self::Sessions { tenant, slow, terminate: None } => {
                let list = client.list_sessions(&tenant).await?;
                for node_id in list.unreachable_node_ids {
                    eprintln!("warning: query node {node_id} did not respond");
                }
                match slow {
                    true => output.print_list(&list.slow_statements, SLOW_STATEMENT_FIELDS)?,
                    false => output.print_list(&list.sessions, SESSION_FIELDS)?,
                }
            }
            Self::Usage { tenant: None } => {
                let mut list = client.list_usage(&PageOptions::default()).await?;
                while let cursor @ Some(_) = list.next_cursor {
                    let page = client.list_usage(&PageOptions { cursor, limit: None }).await?;
                    list.tenants.extend(page.tenants);
                    list.next_cursor = page.next_cursor;
                }
                output.print_list(&list.tenants, USAGE_LIST_FIELDS)?;
            }
            Self::Usage { tenant: Some(tenant) } => {
                output.print_object(&client.get_usage(&tenant).await?, USAGE_FIELDS)?;
            }
            Self::Move { tenant, partition } => {
                let request = MoveTenantRequest { partition_id: partition };
                output
                    .print_object(&client.move_tenant(&tenant, &request).await?, TENANT_FIELDS)?;
            }
            Self::Delete { tenant, purge, id } => {
                delete_tenant(client, output, &tenant, purge, id).await?;
                let message = format!("Deleted tenant {tenant}.");
                output.print_message(&json!({ "name": tenant, "deleted": true }), &message)?;
            }
            Self::Undelete { tenant, id } => {
                let restored =
                    client.undelete_tenant(&tenant, &UndeleteTenantRequest { id }).await?;
                output.print_object(&restored, TENANT_FIELDS)?;
            }
        }
        Ok(())
    }
}

async fn delete_tenant(
    client: &ApiClient,
    output: &Output,
    name: &str,
    purge: bool,
    mut deleted_id: Option<u64>,
) -> Result<()> {
    let (mut client, mut is_permanent) = (client.clone(), purge);
    if output.is_interactive() && deleted_id.is_none() {
        match client.get_tenant(name).await {
            Ok(tenant) => {
                is_permanent |= tenant.retention_seconds == 0;
                client = restrict_to_tenant(&client, tenant.id);
            }
            Err(error) if purge && error.get_code() == Some("tenant_not_found") => {
                let mut entries = client.list_all_tenants(true).await?;
                entries.retain(|entry| entry.name == name);
                let ids: Vec<_> = entries.iter().map(|entry| entry.id).collect();
                ensure!(
                    ids.len() <= 1,
                    "the deleted tenants {ids:?} have this name; select one with --id"
                );
                deleted_id = Some(*ids.first().ok_or(error)?);
            }
            // A tenant whose restore is incomplete refuses every request except its deletion.
            Err(error) if error.get_code() == Some("invalid_argument") => {
                let tenants = client.list_all_tenants(false).await?;
                let tenant = tenants.iter().find(|tenant| tenant.name == name).ok_or(error)?;
                client = restrict_to_tenant(&client, tenant.id);
            }
            Err(error) => return Err(error.into()),
        }
    }
    let action = match deleted_id {
        Some(id) => format!("Purge the deleted tenant {name} with ID {id}"),
        None => format!("Delete tenant {name} and all its branches"),
    };
    output.confirm_action(&action, Consequence::of_deletion(is_permanent))?;
    Ok(match deleted_id {
        Some(id) => client.purge_deleted_tenant(name, id).await,
        None => client.delete_tenant(name, purge).await,
    }?)
}
