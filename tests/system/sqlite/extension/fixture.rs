use pagefork_sdk::{CreateTenantRequest, Value};
use pagefork_test_support::{TestCluster, use_single_nodes};

pub const BINARY_PATH: &str = env!("CARGO_BIN_EXE_pagefork");

/// A cluster with two query nodes, and the tenant `acme`.
pub struct Fixture {
    pub cluster: TestCluster,
    pub token: String,
    /// Of `main` on the second query node. `cluster.client` uses the first.
    pub url: String,
}

impl Fixture {
    pub async fn start() -> Self {
        let cluster = TestCluster::start_with_config(BINARY_PATH, |config| {
            use_single_nodes(config);
            config.query.node_count = Some(2);
        })
        .await;
        let token =
            cluster.client.create_tenant(&CreateTenantRequest::new("acme")).await.unwrap().token;
        let url = format!("{}/db/acme/main/", cluster.get_description().query_urls[1]);
        Self { cluster, token, url }
    }

    pub async fn query_value(&self, sql: &str) -> Value {
        self.cluster.client.execute_sql("acme", "main", sql).await.unwrap().rows[0][0].clone()
    }
}
