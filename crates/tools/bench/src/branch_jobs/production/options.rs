//! The flags of `production`, and the runs of `branch-jobs` that they stand for.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use clap::Parser;

use crate::{
    branch_jobs::{BranchJobsOptions, PEAK_RATE},
    harness::{GeneratorOptions, parse_positive_number, parse_seconds},
};

const TENANT_COUNT: f64 = 40_000.0;
/// Of the tenants, and of the jobs.
const POSTGRES_SHARE: f64 = 0.1;
const LARGE_DATABASE_JOB_SHARE: f64 = 0.02;
/// With it, one row fills one page.
const PADDING_BYTES: u16 = 3650;

#[derive(Clone, Debug, clap::Args)]
pub struct ProductionOptions {
    /// All query nodes of the cluster. PAGEFORK_TOKEN holds its admin token.
    #[arg(long, value_delimiter = ',', required = true)]
    pub url: Vec<String>,
    /// Multiplies the tenants, their sizes and the arrival rate.
    #[arg(long, default_value_t = 1.0, value_parser = parse_positive_number, value_name = "FACTOR")]
    pub scale: f64,
    /// The arrival rate at the peak, in jobs per second [default: 500 times --scale]
    #[arg(long, value_parser = parse_positive_number)]
    rate: Option<f64>,
    /// The size of the large database [default: 200000 times --scale]
    #[arg(long, value_name = "MEGABYTES")]
    large_megabytes: Option<u32>,
    /// The size of the load during the peak [default: 50000 times --scale]
    #[arg(long, value_name = "MEGABYTES")]
    load_megabytes: Option<u32>,
    /// The time from the start of the peak until that load begins.
    #[arg(long, default_value = "60", value_parser = parse_seconds, value_name = "SECONDS")]
    pub load_delay: Duration,
    /// After loading the tenants, wait until this file exists, so that the machines can be checked before the peak.
    #[arg(long, value_name = "FILE")]
    pub start_file: Option<PathBuf>,
    /// Do not purge the tenants at the end.
    #[arg(long)]
    pub keep_data: bool,
    #[command(flatten)]
    pub generator: GeneratorOptions,
    /// Flags of `branch-jobs` for every group of tenants, such as --duration.
    #[arg(last = true, value_name = "JOB_FLAGS")]
    job_flags: Vec<String>,
}

impl ProductionOptions {
    fn scale_count(&self, count: f64) -> u64 {
        (count * self.scale).ceil() as u64
    }

    /// Returns the name and the options of each group of tenants that runs jobs.
    pub fn list_groups(&self) -> Result<[(&'static str, BranchJobsOptions); 3]> {
        let format_tenants = |share: f64, deep_count, megabytes| {
            let [count, deep_count, megabytes] =
                [TENANT_COUNT * share, deep_count, megabytes].map(|it| self.scale_count(it));
            format!("--tenants {count} --deep-tenants {deep_count} --data-megabytes {megabytes}")
        };
        let sqlite = format_tenants(1.0 - POSTGRES_SHARE, 500.0, 8000.0);
        let postgres = format_tenants(POSTGRES_SHARE, 100.0, 2000.0) + " --engine postgres";
        let large = self.format_padded_tenant(self.large_megabytes, 200_000.0);
        let sqlite_share = 1.0 - POSTGRES_SHARE - LARGE_DATABASE_JOB_SHARE;
        Ok([
            ("sqlite", self.parse_group(0, sqlite_share, &sqlite)?),
            ("postgres", self.parse_group(1, POSTGRES_SHARE, &postgres)?),
            ("large", self.parse_group(2, LARGE_DATABASE_JOB_SHARE, &large)?),
        ])
    }

    /// Returns the options of the tenant that loads during the peak. It runs no job.
    pub fn get_bulk_load(&self) -> Result<BranchJobsOptions> {
        self.parse_group(3, 1.0, &self.format_padded_tenant(self.load_megabytes, 50_000.0))
    }

    fn format_padded_tenant(&self, megabytes: Option<u32>, full_megabytes: f64) -> String {
        let megabytes = megabytes.map_or(self.scale_count(full_megabytes), u64::from);
        format!("--tenants 1 --data-megabytes {megabytes} --padding-bytes {PADDING_BYTES}")
    }

    fn parse_group(&self, index: u64, job_share: f64, flags: &str) -> Result<BranchJobsOptions> {
        let (url, rate) =
            (self.url.join(","), self.rate.unwrap_or(PEAK_RATE * self.scale) * job_share);
        let flags =
            format!("branch-jobs --url {url} --follow-urls --profile peak --rate {rate} {flags}");
        let flags = flags.split(' ').chain(self.job_flags.iter().map(String::as_str));
        let mut options = BranchJobsOptions::try_parse_from(flags)?;
        options.generator = self.generator.clone();
        options.generator.seed = self.generator.seed.wrapping_mul(4).wrapping_add(index);
        Ok(options)
    }
}
