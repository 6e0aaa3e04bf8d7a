//! Stops a query node without failing the requests that it can finish soon.
//!
//! Nothing depends on it for safety: a node that is killed instead loses only its open transactions.

use std::time::Duration;

use pagefork_hrana::WorkTracker;
use pagefork_membership::Cluster;
use pagefork_postgres::PostgresService;
use pagefork_store_client::Client;
use tokio::time;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::readiness::ReadinessCheck;

const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// A busy node admits all work for this long, while its clients move to other nodes.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
const INSTANCE_STOP_TIMEOUT: Duration = Duration::from_secs(30);
/// Lets the last responses reach WebSockets, and the query nodes that forwarded their requests.
const FLUSH_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Default)]
pub(crate) struct ShutdownState {
    /// Once cancelled, the health check fails.
    pub stopping: CancellationToken,
    /// Once cancelled, the listener closes, and each connection after its next response.
    pub closing: CancellationToken,
    pub connections: TaskTracker,
    pub sql_work: WorkTracker,
}

/// A handle to a running query node. Dropping it does not stop the node.
pub struct QueryNode {
    pub(crate) cluster: Cluster,
    pub(crate) client: Client,
    pub(crate) shutdown: ShutdownState,
    pub(crate) postgres: PostgresService,
    pub readiness: ReadinessCheck,
}

impl QueryNode {
    /// Returns when the process can exit, after at most about 55 s.
    pub async fn finish_requests(self) {
        let ShutdownState { stopping, closing, connections, sql_work } = self.shutdown;
        stopping.cancel();
        connections.close();
        // Without the announcement, the controller notices after its failure timeout.
        let _ = tokio::join!(
            time::timeout(ANNOUNCEMENT_TIMEOUT, self.cluster.announce_shutdown()),
            time::timeout(IDLE_TIMEOUT, sql_work.wait_until_idle()),
        );
        let finish_work = async {
            sql_work.finish_http_transactions().await;
            closing.cancel();
            connections.wait().await;
            self.postgres.wait_for_forwarded_sessions().await;
            sql_work.finish_all_work().await;
        };
        if time::timeout(REQUEST_TIMEOUT, finish_work).await.is_err() {
            let (connection_count, transaction_count) =
                (connections.len(), sql_work.get_work_count());
            tracing::warn!(connection_count, transaction_count, "stopping with work in progress");
        }
        let (stop_result, _) = tokio::join!(
            time::timeout(INSTANCE_STOP_TIMEOUT, self.postgres.stop_instances()),
            time::timeout(INSTANCE_STOP_TIMEOUT, self.client.release_pinned_branches()),
        );
        if stop_result.is_err() {
            tracing::warn!(
                "stopping with running PostgreSQL instances; their next starts are recoveries"
            );
        }
        time::sleep(FLUSH_DELAY).await;
    }
}
