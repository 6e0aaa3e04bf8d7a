//! Moves tenants between partitions. See docs/internals/tenant-moves.md.
//!
//! Invariant: the two leaders end every move that has begun, so a frozen tenant never waits for the controller.

mod departed_copies;
mod partition_discovery;
mod recovery;
mod replica_checks;
mod source;
mod target;

use std::{sync::Arc, time::Duration};

use futures_util::future::join_all;
use pagefork_catalog::{Command, MoveStep};
use pagefork_membership::{Cluster, NodeContext};
use pagefork_protocol::{
    Request,
    tenant_moves::{GetMoveState, TakePartitionLoad},
};
use pagefork_rpc::Router;
use pagefork_types::{PartitionId, Result, TenantId, error};
use tokio::time::{self, Instant};

pub(crate) use self::recovery::correct_locations;
use crate::{node::LogNode, partition::Partition};

/// An attempt of a move is cancelled if its target takes longer for one request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const RECORD_WAIT_TIMEOUT: Duration = Duration::from_secs(3);
const RECORD_POLL_INTERVAL: Duration = Duration::from_millis(5);
const RESOLUTION_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) fn add_routes(node: &Arc<LogNode>, router: &mut Router) {
    source::add_routes(node, router);
    target::add_routes(node, router);
    router.add_route(node.clone(), recovery::list_tenant_locations);
    router.add_route(node.clone(), recovery::cede_tenant);
    router.add_route(node.clone(), departed_copies::restore_departed_copy);
    router.add_route(node.clone(), recovery::get_tenant_residences);
    router.add_route(node.clone(), async |node: Arc<LogNode>, request: GetMoveState| {
        let partition = node.confirm_partition(request.partition_id).await?;
        let catalog = partition.machine.0.read().catalog.clone();
        Ok(catalog.compute_move_state())
    });
    router.add_route(node.clone(), async |node: Arc<LogNode>, request: TakePartitionLoad| {
        let partition = node.find_led_partition(request.partition_id)?;
        let catalog = partition.machine.0.read().catalog.clone();
        let take_load = move || partition.tenant_loads.take_load(&catalog);
        Ok(node.context.environment.run_blocking(take_load).await)
    });
}

impl Partition {
    /// Delays a record that the catalog would refuse until a move of its tenant has ended.
    pub async fn wait_for_move(&self, tenant_id: TenantId) {
        let is_moving = || {
            let catalog = &self.machine.0.read().catalog;
            catalog.is_frozen(tenant_id)
                || (catalog.has_incoming_copy(tenant_id) && catalog.get_tenant(tenant_id).is_none())
        };
        let mut start_time = None;
        while is_moving()
            && start_time.get_or_insert_with(Instant::now).elapsed() < RECORD_WAIT_TIMEOUT
        {
            Box::pin(time::sleep(RECORD_POLL_INTERVAL)).await;
        }
    }

    async fn propose_move_step(&self, step: MoveStep) -> Result<()> {
        self.group.propose(Command::MoveTenant(step)).await?.map(drop)
    }
}

/// `request` must be idempotent. A timeout gives `PreconditionFailed`, so that the controller repeats the move.
async fn query_peer<R: Request>(
    cluster: &Cluster,
    partition_id: PartitionId,
    request: &R,
) -> Result<R::Response> {
    time::timeout(REQUEST_TIMEOUT, cluster.query_partition(partition_id, request)).await.map_err(
        |_| {
            error!(
                PreconditionFailed,
                "partition {partition_id} did not answer within {REQUEST_TIMEOUT:?}"
            )
        },
    )?
}

/// Ends the moves that a failure has interrupted, and applies those that it has lost. Runs until its future is dropped.
pub(crate) async fn resolve_interrupted_moves(partition: &Partition, context: &NodeContext) {
    let cancel_outgoing_moves = async {
        loop {
            let mut moves =
                Vec::from_iter(partition.machine.0.read().catalog.list_outgoing_moves());
            moves.retain(|it| partition.running_moves.lock().get(&it.tenant_id) != Some(it));
            join_all(moves.into_iter().map(|it| source::cancel_move(partition, it))).await;
            time::sleep(RESOLUTION_INTERVAL).await;
        }
    };
    let resolve_incoming_moves = async {
        loop {
            let moves = Vec::from_iter(partition.machine.0.read().catalog.list_incoming_moves());
            join_all(moves.into_iter().map(|it| target::resolve_move(partition, context, it)))
                .await;
            time::sleep(RESOLUTION_INTERVAL).await;
        }
    };
    tokio::join!(
        biased;
        cancel_outgoing_moves,
        resolve_incoming_moves,
        recovery::run_location_checks(partition, &context.cluster),
        departed_copies::maintain_departed_copies(partition, &context.cluster),
        partition_discovery::request_readmission(partition, &context.cluster),
    );
}
