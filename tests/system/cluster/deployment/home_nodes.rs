//! Requests through a healthy query node while their tenant's nodes fail or stop.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
};

use futures_util::future::join_all;
use pagefork_sdk::{ApiClient, ApiError, CreateBranchRequest, CreateTenantRequest, Value};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, TestCluster, wait_until};

use crate::deployment::query_nodes::start_cluster;

const WRITER_COUNT: usize = 8;
const READER_COUNT: usize = 4;

struct Fixture {
    cluster: TestCluster,
    /// Of a node that is not one of the tenant's.
    client: ApiClient,
    home_ids: Vec<u32>,
}

impl Fixture {
    async fn start() -> Self {
        let cluster = start_cluster(4).await;
        let (description, node_ids) =
            (cluster.get_description(), cluster.list_node_ids(NodeRole::Query));
        let request = CreateTenantRequest::new("acme");
        let home_urls = cluster.client.create_tenant(&request).await.unwrap().tenant.query_urls;
        let (home_indexes, other_indexes): (Vec<_>, Vec<_>) =
            (0..4).partition(|&index| home_urls.contains(&description.query_urls[index]));
        let client = cluster.create_client(other_indexes[0], &description.admin_token);
        client.execute_sql("acme", "main", "CREATE TABLE items (id)").await.unwrap();
        let home_ids = home_indexes.into_iter().map(|index| node_ids[index]).collect();
        Self { cluster, client, home_ids }
    }

    /// Runs `fault` during the load, and returns the errors of the inserts. Asserts that every
    /// read succeeds and is current, and that each insert applies as its response says, and at most once.
    async fn run_load_during(&self, fault: impl Future<Output = ()>) -> Vec<ApiError> {
        let execute_sql = async |sql: &str| self.client.execute_sql("acme", "main", sql).await;
        let (last_id, is_finished) = (Cell::new(0), Cell::new(false));
        let (committed_ids, errors) = (RefCell::new(BTreeSet::new()), RefCell::new(Vec::new()));
        let run_writer = async |_| {
            while !is_finished.get() {
                let id = last_id.replace(last_id.get() + 1);
                match execute_sql(&format!("INSERT INTO items VALUES ({id})")).await {
                    Ok(_) => assert!(committed_ids.borrow_mut().insert(id)),
                    Err(error) => errors.borrow_mut().push((id, error)),
                }
            }
        };
        let run_reader = async |_| {
            while !is_finished.get() {
                let min_count = committed_ids.borrow().len() as i64;
                let rows = execute_sql("SELECT count(*) FROM items").await.unwrap().rows;
                assert!(matches!(rows[0][0], Value::Integer(count) if count >= min_count));
            }
        };
        let inject_fault = async {
            wait_until(async || committed_ids.borrow().len() > 500, TEST_TIMEOUT).await;
            fault.await;
            let last_initial_id = last_id.get();
            wait_until(async || last_id.get() > last_initial_id + 100, TEST_TIMEOUT).await;
            is_finished.set(true);
        };
        let writers = join_all((0..WRITER_COUNT).map(run_writer));
        tokio::join!(writers, join_all((0..READER_COUNT).map(run_reader)), inject_fault);

        let rows = execute_sql("SELECT id FROM items").await.unwrap().rows;
        let count_rows = |id| rows.iter().filter(|row| row[0] == Value::Integer(id)).count();
        for id in committed_ids.take() {
            assert_eq!(count_rows(id), 1, "id={id}");
        }
        let check_error = |(id, error): (i64, ApiError)| {
            assert!(count_rows(id) <= usize::from(error.may_be_applied()), "id={id}: {error}");
            error
        };
        errors.take().into_iter().map(check_error).collect()
    }
}

#[tokio::test]
async fn fail_no_request_when_the_homes_are_killed() {
    let fixture = Fixture::start().await;
    let kill_homes = async {
        join_all(fixture.home_ids.iter().map(|&id| fixture.cluster.kill_node(id))).await;
    };
    assert_eq!(fixture.run_load_during(kill_homes).await, []);
}

#[tokio::test]
async fn fail_no_request_when_the_homes_are_paused() {
    let fixture = Fixture::start().await;
    let pause_homes =
        async { fixture.home_ids.iter().for_each(|&id| fixture.cluster.pause_node(id).unwrap()) };
    assert_eq!(fixture.run_load_during(pause_homes).await, []);
}

#[tokio::test]
async fn fail_no_request_when_the_homes_stop() {
    let fixture = Fixture::start().await;
    let stop_homes = async {
        for &node_id in &fixture.home_ids {
            fixture.cluster.stop_node(node_id).await.unwrap();
        }
    };
    assert_eq!(fixture.run_load_during(stop_homes).await, []);
}

#[tokio::test]
async fn keep_forks_on_the_answering_node_of_a_small_cluster() {
    let cluster = start_cluster(3).await;
    let description = cluster.get_description();
    cluster.client.create_tenant(&CreateTenantRequest::new("acme")).await.unwrap();
    for (index, base_url) in description.query_urls.iter().enumerate() {
        let client = cluster.create_client(index, &description.admin_token);
        let request = CreateBranchRequest::default();
        for fork in join_all((0..60).map(|_| client.create_branch("acme", &request))).await {
            assert_eq!(fork.unwrap().url.split_once("/db/").unwrap().0, base_url);
        }
    }
}
