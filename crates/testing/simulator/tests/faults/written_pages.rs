//! The lists of written pages, with which a query node shares cached pages between a fork and its parent.

use std::time::Duration;

use bytes::Bytes;
use pagefork_protocol::tenant::{Position, Principal};
use pagefork_simulated_platform::run_simulation;
use pagefork_store_client::{BranchAddress, CommitBuilder};
use tokio::time;

use crate::{
    cluster::TestCluster,
    tenant::{TestTenant, create_client, create_client_with_cache, generate_page},
};

#[test]
fn keep_a_list_that_arrives_after_its_read_has_continued() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..3, 0).await.unwrap();
        tenant.fork_branch("fork").await.unwrap();
        let address = BranchAddress { name: "fork".to_owned(), ..tenant.get_main_address() };
        let base = tenant.client.open_snapshot(&address, Position::Head).await.unwrap();
        tenant.commit_pages(base, 2..3, 1).await.unwrap();
        flush_tenant_events(&tenant).await;

        tenant.client = create_client(&cluster.query_host, cluster.cluster.clone());
        let fork = tenant.client.open_snapshot(&address, Position::Head).await.unwrap();
        for node in &cluster.log_nodes {
            simulation.delay_responses(&cluster.query_host, &node.host, Duration::from_millis(50));
        }
        tenant.open_head().await.unwrap().read_pages(1..3).await.unwrap();
        time::sleep(Duration::from_secs(1)).await;
        assert!(fork.read_page(0).await.unwrap() == generate_page(0, 0));
        assert!(fork.get_cached_page(1).is_none(), "the read waited for the list");

        time::sleep(Duration::from_secs(1)).await;
        assert!(fork.get_cached_page(1) == Some(generate_page(1, 0)), "the list was discarded");
        assert!(fork.read_page(2).await.unwrap() == generate_page(2, 1));
    });
}

#[test]
#[should_panic(expected = "the read waited for the list again")]
fn expect_failure_small_cache_requests_a_list_at_every_miss() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..3, 0).await.unwrap();
        tenant.fork_branch("fork").await.unwrap();
        let address = BranchAddress { name: "fork".to_owned(), ..tenant.get_main_address() };
        let base = tenant.client.open_snapshot(&address, Position::Head).await.unwrap();
        tenant.commit_pages(base, 3..2003, 1).await.unwrap();
        flush_tenant_events(&tenant).await;

        let client =
            create_client_with_cache(&cluster.query_host, cluster.cluster.clone(), 24 << 10);
        let fork = client.open_snapshot(&address, Position::Head).await.unwrap();
        simulation.set_network_delay(Duration::ZERO..=Duration::ZERO);
        for node in &cluster.log_nodes {
            simulation.delay_responses(&cluster.query_host, &node.host, Duration::from_millis(50));
        }
        for page_number in 0..2 {
            fork.read_page(page_number).await.unwrap();
            time::sleep(Duration::from_secs(1)).await;
        }
        // A read waits this long for a list that it has requested.
        let read = time::timeout(Duration::from_millis(9), fork.read_page(2));
        read.await.expect("the read waited for the list again").unwrap();
    });
}

/// The log sends a new client only the tenant's last 4,096 events.
async fn flush_tenant_events(tenant: &TestTenant) {
    for index in 0..4096 {
        tenant.fork_branch(&format!("other-{index}")).await.unwrap();
    }
}

/// Changes a few bytes of page 0 of `main`, and returns the page.
async fn commit_small_change(tenant: &TestTenant, version: u8) -> Bytes {
    let base = tenant.open_head().await.unwrap();
    let (mut page, attributes) =
        (base.read_page(0).await.unwrap().to_vec(), base.get_info().attributes);
    page[8 * usize::from(version)..][..8].fill(version);
    let mut commit = CommitBuilder::new(base, Principal::Admin, Vec::new());
    commit.write_page(0, page.clone().into()).await.unwrap();
    commit.commit(attributes, None).await.unwrap();
    page.into()
}

#[test]
fn derive_the_pages_of_a_parent_that_another_node_has_changed() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let mut writer = TestTenant::create(&cluster, 1).await;
        writer.write_pages(0..1, 0).await.unwrap();
        writer.fork_branch("first").await.unwrap();
        let reader = create_client(&cluster.query_host, cluster.cluster.clone());
        let main_address = writer.get_main_address();
        let open_head = async |name: &str| {
            let address = BranchAddress { name: name.to_owned(), ..main_address.clone() };
            reader.open_snapshot(&address, Position::Head).await.unwrap()
        };
        commit_small_change(&writer, 1).await;
        assert!(open_head("main").await.get_cached_page(0).is_none(), "no version is cached");
        open_head("first").await.read_page(0).await.unwrap();

        let forked_page = commit_small_change(&writer, 2).await;
        writer.fork_branch("second").await.unwrap();
        let head_page = commit_small_change(&writer, 3).await;
        assert!(open_head("main").await.get_cached_page(0) == Some(head_page));
        assert!(open_head("second").await.get_cached_page(0) == Some(forked_page));

        // The event of this commit has no writes, so the next delta has no base.
        writer.write_pages(0..1, 1).await.unwrap();
        let head_page = commit_small_change(&writer, 4).await;
        let head = open_head("main").await;
        assert!(head.get_cached_page(0).is_none(), "a delta was applied to an older version");
        assert!(head.read_page(0).await.unwrap() == head_page);
    });
}
