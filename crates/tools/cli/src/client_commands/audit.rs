use anyhow::Result;
use pagefork_sdk::{ApiClient, AuditOptions};

use super::{output::Output, paging::collect_pages};

pub const EXAMPLES: &str = "\
Examples:
  pagefork audit
  pagefork audit --tenant acme --limit 5000 --json";

#[derive(clap::Args)]
pub struct AuditCommand {
    /// Show only the actions on this tenant.
    #[arg(long)]
    tenant: Option<String>,
    /// The most events to show.
    #[arg(long, value_name = "N", default_value_t = 50)]
    limit: u32,
}

impl AuditCommand {
    pub async fn run(self, client: &ApiClient, output: &mut Output) -> Result<()> {
        let events = collect_pages(self.limit, async |page| {
            let options = AuditOptions {
                tenant: self.tenant.clone(),
                limit: page.limit,
                cursor: page.cursor,
            };
            let page = client.list_audit_events(&options).await?;
            Ok((page.events, page.next_cursor))
        });
        Ok(output.print_list(&events.await?, &["time", "actor", "outcome", "action", "detail"])?)
    }
}
