//! A repair that takes longer than `replica_stall_timeout`, as that of a large segment does.

use std::time::Duration;

use pagefork_controller::ControllerConfig;
use pagefork_log::{LogConfig, start_log_node};
use pagefork_membership::NodeContext;
use pagefork_node::{NodeConfig, start_controller_node, start_node};
use pagefork_protocol::{
    cluster::{NodeDescriptor, NodeRole},
    directory::CreateTenant,
    tenant::{Engine, Position, Principal, TenantSettings, TimelineAttributes},
    verification::CountSegments,
};
use pagefork_simulated_platform::{Host, SeededRandom, run_simulation};
use pagefork_storage::{StorageConfig, start_storage_node};
use pagefork_store_client::{BranchAddress, Client, CommitBuilder};
use pagefork_types::MAIN_BRANCH;
use prometheus_client::registry::Registry;
use rand::{RngExt, SeedableRng};
use tokio::time;

/// With `REPAIR_BYTES_PER_SECOND`, copying and verifying this many pages takes about two minutes.
const PAGE_COUNT: u32 = 1024;
const REPAIR_BYTES_PER_SECOND: u64 = 64 << 10;
const MEMORY_BUDGET_BYTES: u64 = 256 << 20;

/// Returns the context of a query node.
async fn start_process(
    host: &Host,
    role: NodeRole,
    memory_budget_bytes: u64,
) -> Option<NodeContext> {
    let (environment, name) = (host.start_process(), host.get_name().to_owned());
    let address = format!("{name}:1");
    let listener = environment.network.listen(&address).await.unwrap();
    let config = NodeConfig {
        release: Default::default(),
        descriptor: NodeDescriptor { role, address, failure_domain: name, public_url: None },
        join_addresses: vec!["controller:1".into()],
        cluster_id: 1,
        data_directory: "/data".into(),
        memory_budget_bytes,
        isolation: Default::default(),
    };
    let start = async move {
        if role == NodeRole::Controller {
            let controller_config = ControllerConfig {
                log_replica_count: 1,
                partition_count: pagefork_controller::PartitionCount::Fixed(1),
                ..ControllerConfig::default()
            };
            start_controller_node(environment, listener, config, controller_config).await.unwrap();
            return None;
        }
        let storage_config = StorageConfig {
            repair_bytes_per_second: REPAIR_BYTES_PER_SECOND,
            store: pagefork_storage::StoreOptions { step_bytes: 64 << 10, ..Default::default() },
            ..StorageConfig::default()
        };
        let node = start_node(environment, listener, config, async move |context, router| {
            match role {
                NodeRole::Log => drop(start_log_node(context, LogConfig::default(), router).await?),
                NodeRole::Storage => {
                    drop(start_storage_node(context, storage_config, router).await?)
                }
                _ => return Ok(Some(context)),
            }
            Ok(None)
        });
        node.await.unwrap()
    };
    host.run_task(start).await
}

async fn write_pages(client: &Client, branch: &BranchAddress, page_count: u32) {
    let snapshot = client.open_snapshot(branch, Position::Head).await.unwrap();
    let info = *snapshot.get_info();
    let mut random = SeededRandom::seed_from_u64(info.lsn.0);
    let mut builder = CommitBuilder::new(snapshot, Principal::Admin, Vec::new());
    for page_number in 0..page_count {
        let mut page = vec![0; info.layout.page_size as usize];
        random.fill(&mut page[..]);
        builder.write_page(page_number, page.into()).await.unwrap();
    }
    let attributes = TimelineAttributes { page_count: PAGE_COUNT, engine_tag: 0 };
    builder.commit(attributes, None).await.unwrap();
}

#[test]
fn finish_a_slow_repair_while_the_segment_is_written() {
    check_repair(MEMORY_BUDGET_BYTES, 1);
}

#[test]
fn finish_a_repair_during_which_the_backlog_reaches_its_limit() {
    check_repair(2 << 20, 4);
}

/// With compaction, the source writes new layers faster than they are copied, until the tenant is slowed.
#[test]
fn finish_a_repair_while_writes_reach_two_fifths_of_the_copy_rate() {
    check_repair(2 << 20, 10);
}

/// Commits every 5 s during the repair of an emptied storage node.
fn check_repair(log_memory_bytes: u64, pages_per_commit: u32) {
    run_simulation(1, async |simulation| {
        start_process(
            &simulation.add_host("controller"),
            NodeRole::Controller,
            MEMORY_BUDGET_BYTES,
        )
        .await;
        start_process(&simulation.add_host("log"), NodeRole::Log, log_memory_bytes).await;
        let storage_hosts = [0, 1, 2].map(|index| simulation.add_host(&format!("storage{index}")));
        for host in &storage_hosts {
            start_process(host, NodeRole::Storage, MEMORY_BUDGET_BYTES).await;
        }
        let query_host = simulation.add_host("query");
        let NodeContext { environment, cluster, .. } =
            start_process(&query_host, NodeRole::Query, MEMORY_BUDGET_BYTES).await.unwrap();
        let request = CreateTenant {
            request_key: 1,
            name: "tenant".into(),
            engine: Engine::Sqlite,
            settings: TenantSettings::default(),
        };
        let tenant_id = cluster.submit_to_controller(&request).await.unwrap().id;
        let client = Client::new(environment, cluster.clone(), 1 << 20, &mut Registry::default());
        let branch =
            BranchAddress { tenant_id, principal: Principal::Admin, name: MAIN_BRANCH.into() };
        write_pages(&client, &branch, PAGE_COUNT).await;

        let partition_id = tenant_id.get_initial_partition_id();
        let write_and_count_degraded = async |duration_seconds| {
            for _ in 0..duration_seconds / 5 {
                write_pages(&client, &branch, pages_per_commit).await;
                time::sleep(Duration::from_secs(5)).await;
            }
            let counts =
                cluster.query_partition(partition_id, &CountSegments { partition_id }).await;
            counts.unwrap().degraded_count
        };
        assert_eq!(write_and_count_degraded(30).await, 0);
        storage_hosts[0].crash_process();
        storage_hosts[0].get_disk().wipe_content();
        start_process(&storage_hosts[0], NodeRole::Storage, MEMORY_BUDGET_BYTES).await;
        assert_eq!(write_and_count_degraded(60).await, 1);
        assert_eq!(write_and_count_degraded(900).await, 0, "the repair did not finish");
    });
}
