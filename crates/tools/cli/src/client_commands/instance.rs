//! `pagefork tenant instance` and `pagefork branch instance`

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use pagefork_sdk::{ApiClient, UpdateInstanceRequest};

use super::{duration::parse_seconds, output::Output};

/// `None` stands for `default`.
#[derive(Clone, Copy)]
struct Setting(Option<u64>);

#[derive(Args)]
pub struct InstanceOptions {
    /// The memory limit, such as 8GiB, or `default`. It requires the admin token.
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    memory: Option<Setting>,
    /// The most sessions, up to 1000, or `default`.
    #[arg(long, value_name = "N", value_parser = |text: &str| parse_setting(text, str::parse))]
    max_sessions: Option<Setting>,
    /// How long an instance runs without a connection, such as 15m, or `default`.
    #[arg(long, value_name = "DURATION", value_parser = |text: &str| parse_setting(text, parse_seconds))]
    idle_timeout: Option<Setting>,
}

fn parse_setting<E>(text: &str, parse_value: fn(&str) -> Result<u64, E>) -> Result<Setting, E> {
    (text != "default").then(|| parse_value(text)).transpose().map(Setting)
}

fn parse_size(text: &str) -> Result<Setting, String> {
    parse_setting(text, |text| text.parse().map(|ByteSize(byte_count)| byte_count))
}

impl InstanceOptions {
    pub async fn run(
        self,
        client: &ApiClient,
        output: &mut Output,
        (tenant, branch): (&str, Option<&str>),
        restart: bool,
    ) -> Result<()> {
        let values = [self.memory, self.max_sessions, self.idle_timeout].map(|it| Some(it?.0));
        let [memory_bytes, max_sessions, idle_timeout_seconds] = values;
        let request = UpdateInstanceRequest {
            memory_bytes,
            max_sessions,
            idle_timeout_seconds,
            logical_replication: None,
            restart,
        };
        let settings = match restart || values.iter().any(Option::is_some) {
            true => client.update_instance(tenant, branch, &request).await?,
            false => client.get_instance(tenant, branch).await?,
        };
        let fields =
            ["memory_bytes", "max_sessions", "idle_timeout_seconds", "logical_replication"];
        Ok(output.print_object(&settings, &fields[..if branch.is_some() { 4 } else { 3 }])?)
    }
}
