//! The loss of a whole site under load, and its recovery from the archive in a bucket.

use std::{
    cell::RefCell,
    time::{Duration, Instant},
};

use anyhow::Result;
use futures_util::future::join_all;
use jiff::Timestamp;
use pagefork_sdk::{ApiClient, CreateTenantRequest, Engine};
use pagefork_test_support::TestCluster;
use tokio_postgres::{Client, Config, NoTls};

use crate::{
    fixture::*,
    s3::{SECRET_KEY, start_server},
};

const LOAD_DURATION: Duration = Duration::from_secs(15);
const COMMIT_INTERVAL: Duration = Duration::from_millis(10);

enum Connection {
    Sqlite(ApiClient, String),
    Postgres(Client),
}

impl Connection {
    async fn open(cluster: &TestCluster, tenant: &str, token: &str) -> Self {
        let client = cluster.create_client(0, token);
        let Ok(mut config) = client.get_branch(tenant, "main").await.unwrap().url.parse::<Config>()
        else {
            return Self::Sqlite(client, tenant.to_owned());
        };
        let (client, connection) = config.password(token).connect(NoTls).await.unwrap();
        tokio::spawn(connection);
        Self::Postgres(client)
    }

    /// Returns the text in the first row, if there is one.
    async fn run_query(&self, sql: &str) -> Result<Option<String>> {
        Ok(match self {
            Self::Sqlite(client, tenant) => {
                let rows = client.execute_sql(tenant, "main", sql).await?.rows;
                rows.first().and_then(|row| row[0].as_text()).map(str::to_owned)
            }
            Self::Postgres(client) => client.query_opt(sql, &[]).await?.map(|row| row.get(0)),
        })
    }
}

struct Writer {
    tenant: String,
    token: String,
    /// The time at which the insertion of each ID from 1 on was acknowledged.
    commit_times: RefCell<Vec<Timestamp>>,
}

impl Writer {
    async fn insert_until_failure(&self, cluster: &TestCluster) {
        let connection = Connection::open(cluster, &self.tenant, &self.token).await;
        for id in 1.. {
            if connection.run_query(&format!("INSERT INTO t VALUES ({id})")).await.is_err() {
                return;
            }
            self.commit_times.borrow_mut().push(Timestamp::now());
            tokio::time::sleep(COMMIT_INTERVAL).await;
        }
    }
}

/// Prints the seconds that each tenant has lost.
pub async fn lose_every_disk_under_load() {
    let (mut location, _server) = start_server().await;
    location.variables.push(("AWS_SECRET_ACCESS_KEY", SECRET_KEY.into()));
    location.generate_key();
    let (source, mut writers) = (TestCluster::start(BINARY_PATH).await, Vec::new());
    for (index, engine) in
        [[Engine::Sqlite; 6].as_slice(), &[Engine::Postgres; 2]].concat().into_iter().enumerate()
    {
        let tenant = format!("{engine:?}-{index}").to_lowercase();
        let request =
            CreateTenantRequest { engine: Some(engine), ..CreateTenantRequest::new(&tenant) };
        let token = source.client.create_tenant(&request).await.unwrap().token;
        let connection = Connection::open(&source, &tenant, &token).await;
        connection.run_query("CREATE TABLE t (id integer PRIMARY KEY)").await.unwrap();
        writers.push(Writer { tenant, token, commit_times: RefCell::default() });
    }
    let mut follower = location.start_follower(&source, "");
    location.wait_for_point(&source).await;

    let node_ids = Vec::from_iter(source.get_description().nodes.iter().map(|node| node.id));
    let load_start_time = Timestamp::now();
    let lose_site = async {
        tokio::time::sleep(LOAD_DURATION.mul_f64(1.0 + rand::random::<f64>() / 3.0)).await;
        let failure_time = Timestamp::now();
        follower.start_kill().unwrap();
        source.kill_nodes(&node_ids).await;
        failure_time
    };
    let load = async {
        join_all(writers.iter().map(|writer| writer.insert_until_failure(&source))).await;
        std::future::pending().await
    };
    let failure_time = tokio::select! { time = lose_site => time, time = load => time };
    for node_id in node_ids {
        source.erase_node(node_id).await.unwrap();
    }

    let start_time = Instant::now();
    let target = start_replacement_cluster(&source).await;
    let report = location.run_command(&target, "restore --keep-tokens").await;
    println!("the new cluster serves after {:.1?}", start_time.elapsed());
    let complete_time: Timestamp = report["complete_until"].as_str().unwrap().parse().unwrap();
    assert!(complete_time > load_start_time, "no point was written under load");
    for Writer { tenant, token, commit_times } in writers {
        let (connection, commit_times) =
            (Connection::open(&target, &tenant, &token).await, commit_times.into_inner());
        let sql = "SELECT CAST(count(*) AS text) FROM t HAVING count(*) = max(id)";
        let row_count: usize =
            connection.run_query(sql).await.unwrap().expect("the IDs have a gap").parse().unwrap();
        let min_count = commit_times.partition_point(|&time| time < complete_time);
        assert!(
            (min_count..=commit_times.len() + 1).contains(&row_count),
            "{tenant}: row_count={row_count}, min_count={min_count}"
        );
        let lost_duration =
            commit_times.get(row_count).map(|&time| failure_time.duration_since(time));
        println!(
            "{tenant} has {row_count} of {} commits, and lost {:.1} s",
            commit_times.len(),
            lost_duration.unwrap_or_default().as_secs_f64()
        );
        connection.run_query("INSERT INTO t VALUES (0)").await.unwrap();
    }
}
