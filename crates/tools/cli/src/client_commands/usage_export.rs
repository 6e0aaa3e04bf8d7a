//! `pagefork usage export`

use std::{io::Write, time::Duration};

use anyhow::{Result, ensure};
use clap::Subcommand;
use jiff::Timestamp;
use pagefork_backup::open_location;
use pagefork_sdk::ApiClient;
use pagefork_usage_export::export_usage;
use tokio::time;

use super::{duration::parse_seconds, output::Output};

pub const EXAMPLES: &str = "\
Requires an admin token of any role but `backup`.

Examples:
  pagefork usage export /var/lib/billing
  pagefork usage export s3://billing/pagefork --interval 1h";

const RETRY_DELAY: Duration = Duration::from_secs(10);

#[derive(Subcommand)]
pub enum UsageCommand {
    /// Write one JSON line for each tenant, with its usage since the previous export to LOCATION.
    Export {
        /// s3://BUCKET[/PREFIX] or a directory.
        location: String,
        /// Keep running, and export again at each multiple of this duration in UTC, such as 1h.
        #[arg(long, value_name = "DURATION", value_parser = parse_seconds)]
        interval: Option<u64>,
    },
}

impl UsageCommand {
    pub async fn run(self, client: &ApiClient, output: &mut Output) -> Result<()> {
        let Self::Export { location, interval } = self;
        ensure!(interval != Some(0), "--interval must be at least 1 second");
        let store = open_location(&location)?;
        let mut run_export = async || {
            match export_usage(client, &*store).await? {
                Some(report) => {
                    let message =
                        format!("wrote {}: tenant_count={}", report.file, report.tenant_count);
                    output.print_message(&report, &message)?;
                }
                None => {
                    eprintln!("warning: another export to {location:?} has written this interval")
                }
            }
            anyhow::Ok(output.writer.flush()?)
        };
        // An error at the start is probably one of the configuration.
        run_export().await?;
        let Some(interval) = interval.map(Duration::from_secs) else { return Ok(()) };
        loop {
            let elapsed_millis = Timestamp::now().as_millisecond() as u128 % interval.as_millis();
            time::sleep(interval - Duration::from_millis(elapsed_millis as u64)).await;
            while let Err(error) = run_export().await {
                eprintln!("warning: cannot export the usage, and will retry: {error:#}");
                time::sleep(RETRY_DELAY.min(interval)).await;
            }
        }
    }
}
