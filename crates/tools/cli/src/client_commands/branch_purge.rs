//! `branch purge`, which repeats the bulk purge request until no batch remains.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Args;
use pagefork_sdk::{ApiClient, ListOptions, PurgeBranchesRequest};
use serde_json::json;

use super::{
    confirmation::{Consequence, restrict_to_tenant},
    duration::parse_time,
    output::Output,
};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// Without `--deleted-before`, this includes the latest deletions if the cluster's clock is ahead.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct PurgeCommand {
    tenant: String,
    /// Purge only those whose name starts with this text, such as ci/.
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    prefix: Option<String>,
    /// Purge only those deleted before this time, such as 2027-01-06T08:00:00Z or '1 hour ago'.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    deleted_before: Option<jiff::Timestamp>,
}

impl PurgeCommand {
    pub async fn run(self, client: &ApiClient, output: &mut Output) -> Result<()> {
        let Self { tenant, prefix, deleted_before } = self;
        // The answer must not apply to a branch that is deleted while the question is open.
        let start_time = jiff::Timestamp::now();
        let options = ListOptions { limit: Some(1), deleted: true, ..ListOptions::default() };
        let first_entry = client.list_branches(&tenant, &options).await?.branches.pop();
        let mut action =
            format!("Purge all deleted branches and replaced timelines of tenant {tenant}");
        action.extend(prefix.as_ref().map(|prefix| format!(" with the prefix {prefix}")));
        action.extend(deleted_before.map(|time| format!(" from before {time}")));
        output.confirm_action(&action, Consequence::Permanent)?;

        let request = PurgeBranchesRequest {
            prefix: prefix.unwrap_or_default(),
            deleted_before: deleted_before.unwrap_or(start_time + MAX_CLOCK_SKEW),
            cursor: None,
        };
        let purged_count = match first_entry {
            Some(entry) => {
                purge_batches(&restrict_to_tenant(client, entry.tenant_id), &tenant, request)
                    .await?
            }
            None => 0,
        };
        let message = format!("Purged {purged_count} deleted branches and replaced timelines.");
        Ok(output.print_message(&json!({ "purged_count": purged_count }), &message)?)
    }
}

/// Returns the number of purged timelines.
async fn purge_batches(
    client: &ApiClient,
    tenant: &str,
    mut request: PurgeBranchesRequest,
) -> Result<u64> {
    let (mut purged_count, mut report_time) = (0, Instant::now());
    loop {
        let response = (client.purge_deleted_branches(tenant, &request).await)
            .with_context(|| format!("the purge stopped after purged_count={purged_count}"))?;
        purged_count += response.purged_count;
        let Some(cursor) = response.next_cursor else { return Ok(purged_count) };
        request.cursor = Some(cursor);
        if report_time.elapsed() >= PROGRESS_INTERVAL {
            eprintln!("Purged {purged_count} so far.");
            report_time = Instant::now();
        }
    }
}
