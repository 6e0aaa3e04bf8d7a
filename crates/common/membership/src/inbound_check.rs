//! Finds out whether this node accepts connections.

use std::time::Duration;

use futures_util::future::{join, join_all};
use pagefork_protocol::cluster::Ping;
use pagefork_rpc::format_relayed_address;
use pagefork_types::PartitionId;

use crate::Cluster;

const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

impl Cluster {
    /// Returns whether this node connects to most of the partition's log nodes, and none of them connects to
    /// `own_address`. The faults of a minority of them therefore never give `true`.
    pub async fn is_inbound_blocked(&self, partition_id: PartitionId, own_address: &str) -> bool {
        let relays = self.get_map().list_replica_addresses(partition_id);
        // Open connections may survive the fault, so each check has new ones.
        let rpc = self.0.rpc.create_client_with_idle_timeout(IDLE_TIMEOUT);
        let results = join_all(relays.iter().map(|relay| {
            let own_route = format_relayed_address(own_address, relay);
            join(rpc.send_request(relay, &Ping), rpc.send_request(&own_route, &Ping))
        }))
        .await;
        let reached_count = results.iter().filter(|(relay_result, _)| relay_result.is_ok()).count();
        reached_count > relays.len() / 2
            && results.iter().all(|(_, own_result)| own_result.is_err())
    }
}
