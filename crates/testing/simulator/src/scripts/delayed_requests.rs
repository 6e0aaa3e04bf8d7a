//! A script that delivers copies of acknowledged requests after their outcomes have been forgotten.

use std::time::Duration;

use pagefork_protocol::{
    cluster::NodeRole,
    directory::{CreateTenant, DeleteTenant},
    record::{Fork, MIN_GENERATION_DURATION, Record},
    tenant::{Engine, Position},
};
use pagefork_types::MAIN_BRANCH;
use rand::RngExt;
use tokio::time::{Instant, sleep, sleep_until};

use super::ScriptRunner;
use crate::{membership_changes::wait_until_balanced, workload::Tenant};

/// The log forgets an idle client after this many generations. The controller forgets sooner.
const GENERATION_COUNT: u32 = 2;
/// Leaves time for the cluster's recovery after each generation.
pub const REQUEST_DELAY: Duration = MIN_GENERATION_DURATION
    .saturating_add(Duration::from_secs(25))
    .saturating_mul(GENERATION_COUNT);
const HOP_DELAY: Duration = Duration::from_millis(20);
/// The name of a tenant and of a branch, each of which is deleted and then created again.
const REUSED_NAME: &str = "reused";

impl ScriptRunner<'_, '_> {
    /// The first copy of each deletion stays in its connection, and a retry succeeds on a new one. The
    /// final checks find a successor that the first copy has deleted.
    pub(super) async fn deliver_expired_requests(&mut self) {
        self.purge_tenant_with_delayed_copy().await;
        self.worker.create_tenant(REUSED_NAME).await;

        let tenant = self.worker.workload.list_live_tenants().remove(0);
        self.fork_main_branch(&tenant, REUSED_NAME).await;
        self.delay_requests_to_role(NodeRole::Log);
        let delivery_time = Instant::now() + REQUEST_DELAY;
        let record = Record::DeleteBranch { name: REUSED_NAME.into(), purge: false };
        assert!(self.worker.create_sibling().change_branch(&tenant, record).await);
        self.fork_main_branch(&tenant, REUSED_NAME).await;

        for index in 0..GENERATION_COUNT {
            // Paused processes take no CPU time to simulate.
            let nodes = || self.injector.nodes.iter().chain([self.client_node]);
            nodes().for_each(|node| node.host.pause_process());
            sleep(MIN_GENERATION_DURATION).await;
            nodes().for_each(|node| node.host.resume_process());
            wait_until_balanced(&self.cluster, false).await;
            // Only a record starts the next generation.
            self.fork_main_branch(&tenant, &format!("generation-{index}")).await;
        }
        assert!(Instant::now() < delivery_time, "the copies arrived before the cluster recovered");
        sleep_until(delivery_time).await;
    }

    /// The model never learns of this tenant.
    async fn purge_tenant_with_delayed_copy(&mut self) {
        let creation = CreateTenant {
            request_key: self.random.random(),
            name: REUSED_NAME.into(),
            engine: Engine::Sqlite,
            settings: Default::default(),
        };
        let name =
            self.worker.submit_to_controller(&creation).await.1.expect("the name is unused").name;
        let deletion = DeleteTenant { request_key: self.random.random(), name, purge: true };
        // The delay begins while the request for the deletion's ticket is on its way.
        self.simulation.set_network_delay(HOP_DELAY..=HOP_DELAY);
        let delay_deletion = async {
            sleep(HOP_DELAY).await;
            self.delay_requests_to_role(NodeRole::Controller);
            self.injector.end_faults();
        };
        let ((_, result), ()) =
            tokio::join!(biased; self.worker.submit_to_controller(&deletion), delay_deletion);
        assert_eq!(result, Ok(()), "{deletion:?}");
    }

    fn delay_requests_to_role(&self, role: NodeRole) {
        for node in self.injector.list_servers().filter(|node| node.role == role) {
            self.record_step("delayed_connections", node);
            self.simulation.delay_requests(&self.client_node.host, &node.host, REQUEST_DELAY);
        }
    }

    async fn fork_main_branch(&mut self, tenant: &Tenant, name: &str) {
        let fork = Fork {
            name: Some(name.into()),
            parent: MAIN_BRANCH.into(),
            position: Position::Head,
            ttl_seconds: None,
            if_not_exists: false,
        };
        assert!(self.worker.change_branch(tenant, Record::Fork(fork)).await, "cannot fork {name}");
    }
}
