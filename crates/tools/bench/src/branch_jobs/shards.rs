//! Divides one run among several load generators, its *shards*.
//!
//! Invariants:
//! - Every shard computes the arrivals of the whole run, and starts those of its own tenants. Together they run
//!   exactly the jobs of a single generator with the same flags.
//! - One shard sends all requests of a tenant, so its model of that tenant is complete.
//! - Shards exchange no messages. Each listens on no port, and reaches only the query nodes.

use std::{str::FromStr, time::Duration};

use anyhow::{Result, ensure};
use pagefork_sdk::ApiClient;
use serde::{Deserialize, Serialize};
use tokio::time::{self, Instant};

use super::backend::Backend;

const START_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The longest wait for the other shards to load their tenants.
const START_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub index: usize,
    pub count: usize,
}

impl Default for Shard {
    fn default() -> Self {
        Self { index: 0, count: 1 }
    }
}

impl FromStr for Shard {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_pair = |(index, count): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let shard = text.split_once('/').and_then(parse_pair).filter(|it| it.index < it.count);
        shard.ok_or("expected INDEX/COUNT, with INDEX from 0 to COUNT - 1")
    }
}

impl Shard {
    pub fn has_tenant(self, tenant_index: usize) -> bool {
        tenant_index % self.count == self.index
    }

    /// Returns the indexes of the query nodes whose metrics this shard reads.
    pub fn list_sampled_nodes(self, node_count: usize) -> impl Iterator<Item = usize> {
        (self.index..node_count).step_by(self.count)
    }

    /// Announces the end of this shard's load by creating an empty tenant, and waits for those of the others.
    pub async fn wait_for_other_shards(
        self,
        seed: u64,
        client: &ApiClient,
        backend: &dyn Backend,
    ) -> Result<()> {
        let format_name = |index| format!("bench-seed-{seed}-shard-{index}");
        backend.create_tenant(&format_name(self.index)).await?;
        let deadline = Instant::now() + START_TIMEOUT;
        for index in 0..self.count {
            while let Err(error) = client.get_tenant(&format_name(index)).await {
                ensure!(
                    Instant::now() < deadline,
                    "shard {index} has not loaded its tenants within {START_TIMEOUT:?}: {error}"
                );
                time::sleep(START_POLL_INTERVAL).await;
            }
        }
        Ok(())
    }
}
