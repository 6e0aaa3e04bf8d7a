//! `pagefork bench deleted-branches`: the memory that one tenant's restorable branches take.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, Result, ensure};
use pagefork_launcher::NodeRole;
use pagefork_protocol::{quota::Quota, record::Record, tenant::Position};
use pagefork_sdk::{QuotaUpdate, UpdateTenantRequest};
use pagefork_types::{MAIN_BRANCH, PageNumber, mix_bits};
use serde::Serialize;

use super::{
    page_cluster::{PageCluster, PageTenant},
    pages::{PAGES_PER_MEGABYTE, PageVersion},
};
use crate::{
    closed_loop::{Throughput, run_closed_loop},
    harness::GeneratorOptions,
    targets::{Target, TargetReport},
    temporary_cluster::{ClusterOptions, TemporaryCluster},
};

const RETENTION_SECONDS: u64 = 3 * 24 * 60 * 60;
const PAGE_COUNT: u32 = 10 * PAGES_PER_MEGABYTE;
const CONCURRENCY: usize = 512;
const UNDELETE_COUNT: u64 = 1000;
const MAX_LOG_NODE_MEBIBYTES: f64 = 1024.0;

#[derive(Clone, Debug, clap::Args)]
pub struct DeletedBranchesOptions {
    /// The number of branches that are forked without a TTL, written and deleted.
    #[arg(long, default_value_t = 4_500_000, value_parser = clap::value_parser!(u32).range(1..))]
    branches: u32,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    pub generator: GeneratorOptions,
}

#[derive(Debug, Serialize)]
pub struct DeletedBranchesFigures {
    restorable_branch_count: u64,
    jobs: Throughput,
    /// The largest of each role's nodes.
    peak_resident_bytes: BTreeMap<&'static str, u64>,
}

/// Adjacent names share only a prefix, like those that end with a Git commit's hash.
fn format_branch_name(index: u64) -> String {
    format!("ci/pr-{}/{:08x}-{}", index / 64, mix_bits(index) as u32, index % 64)
}

fn get_edit(index: u64) -> (PageNumber, u32) {
    (mix_bits(index) as u32 % PAGE_COUNT, index as u32 + 1)
}

async fn run_job(tenant: Arc<PageTenant>, index: u64) -> Result<()> {
    let (name, (page_number, edit)) = (format_branch_name(index), get_edit(index));
    tenant.fork_branch(&name, MAIN_BRANCH).await?;
    tenant.edit_pages(&name, page_number..page_number + 1, edit).await?;
    tenant.append_record(Record::DeleteBranch { name, purge: false }).await?;
    if (index + 1).is_multiple_of(250_000) {
        eprintln!("Deleted {} branches", index + 1);
    }
    Ok(())
}

async fn verify_undelete(tenant: &PageTenant, index: u64) -> Result<()> {
    let (name, (page_number, edit)) = (format_branch_name(index), get_edit(index));
    tenant
        .append_record(Record::RestoreBranch {
            name: name.clone(),
            timeline_id: None,
            new_name: None,
        })
        .await?;
    let snapshot = tenant.open_snapshot(&name, Position::Head).await?;
    tenant.verify_page(&snapshot, page_number, PageVersion::from_edit(edit)).await.map(drop)
}

fn read_peak_resident_bytes(cluster: &TemporaryCluster, role: NodeRole) -> Result<u64> {
    cluster.nodes.get_description().list_nodes(role).try_fold(0, |max_bytes, node| {
        let usage = cluster.nodes.read_resource_usage(node.id);
        Ok(usage
            .with_context(|| format!("node {} has exited", node.id))?
            .peak_resident_bytes
            .max(max_bytes))
    })
}

pub async fn run_deleted_branches(
    options: DeletedBranchesOptions,
) -> Result<TargetReport<DeletedBranchesFigures>> {
    let temporary = TemporaryCluster::start(&options.cluster).await?;
    let cluster = PageCluster::connect(temporary, options.generator.seed).await?;
    let tenant = Arc::new(cluster.load_tenant("ci".into(), PAGE_COUNT, RETENTION_SECONDS).await?);
    // Only the rates stay raised, so that three days take minutes.
    let Quota { max_branches, max_storage_bytes, .. } = Quota::default();
    let quota = QuotaUpdate {
        max_branches: Some(max_branches),
        max_storage_bytes: Some(max_storage_bytes),
        ..Default::default()
    };
    let (api_client, branch_count) = (&cluster.api_clients[0], u64::from(options.branches));
    api_client
        .update_tenant(
            &tenant.name,
            &UpdateTenantRequest { quota: Some(quota), ..Default::default() },
        )
        .await?;

    let jobs = run_closed_loop(&tenant, CONCURRENCY, branch_count, run_job).await?;
    let restorable_branch_count = api_client.get_usage(&tenant.name).await?.restorable_branch_count;
    ensure!(
        restorable_branch_count == branch_count,
        "WRONG ANSWER: restorable_branch_count={restorable_branch_count}, expected {branch_count}"
    );
    for index in (0..branch_count).step_by(branch_count.div_ceil(UNDELETE_COUNT) as usize) {
        verify_undelete(&tenant, index).await?;
    }
    let log_bytes = read_peak_resident_bytes(&cluster.temporary, NodeRole::Log)?;
    let storage_bytes = read_peak_resident_bytes(&cluster.temporary, NodeRole::Storage)?;
    let target = Target::require_at_most(
        "peak MiB of a log node",
        (log_bytes >> 20) as f64,
        MAX_LOG_NODE_MEBIBYTES,
    );
    let peak_resident_bytes = [("log", log_bytes), ("storage", storage_bytes)].into();
    let figures = DeletedBranchesFigures { restorable_branch_count, jobs, peak_resident_bytes };
    Ok(TargetReport::new(
        "deleted-branches",
        figures,
        cluster.get_verified_page_count(),
        vec![target],
    ))
}
