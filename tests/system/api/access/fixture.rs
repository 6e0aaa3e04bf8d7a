use futures_util::{SinkExt, StreamExt};
use pagefork_sdk::{
    ApiClient, CreateBranchRequest, CreateTenantRequest, CreateTokenRequest, CreatedTenant, Token,
    TokenAccess,
};
use pagefork_test_support::{
    TEST_TIMEOUT, TestCluster, capture_output, create_client_command, use_single_nodes,
};
use serde_json::{Value, json};
use tokio::{net::TcpStream, time};
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream, tungstenite::Message};

pub const BINARY_PATH: &str = env!("CARGO_BIN_EXE_pagefork");
pub const READ_MARKER: &str = "SELECT marker FROM markers";

/// Two query nodes, and one node of each other role.
pub async fn start_cluster() -> TestCluster {
    TestCluster::start_with_config(BINARY_PATH, |config| {
        use_single_nodes(config);
        config.query.node_count = Some(2);
    })
    .await
}

pub async fn run_pagefork(url: &str, token: &str, arguments: &[&str]) -> Result<String, String> {
    capture_output(create_client_command(BINARY_PATH, url, token).args(arguments)).await
}

/// Creates a tenant whose branches `main` and `target` hold `marker`, and whose branch `empty` holds nothing.
pub async fn create_tenant(admin: &ApiClient, name: &str, marker: &str) -> CreatedTenant {
    let tenant = admin.create_tenant(&CreateTenantRequest::new(name)).await.unwrap();
    create_branch(admin, name, "empty").await;
    let sql = format!("CREATE TABLE markers AS SELECT '{marker}' AS marker");
    admin.execute_sql(name, "main", sql).await.unwrap();
    create_branch(admin, name, "target").await;
    tenant
}

pub async fn create_branch(client: &ApiClient, tenant: &str, name: &str) {
    client.create_branch(tenant, &CreateBranchRequest::new(name, "main")).await.unwrap();
}

/// Creates a token of the tenant `acme`.
pub async fn create_token(client: &ApiClient, access: TokenAccess, branch: Option<&str>) -> Token {
    let request = CreateTokenRequest { access, branch: branch.map(Into::into), ttl_seconds: None };
    client.create_token("acme", &request).await.unwrap()
}

pub async fn read_marker(
    client: &ApiClient,
    tenant: &str,
    branch: &str,
) -> pagefork_sdk::Result<String> {
    let result = client.execute_sql(tenant, branch, READ_MARKER).await?;
    Ok(result.rows[0][0].as_text().unwrap().to_owned())
}

pub struct Socket(WebSocketStream<MaybeTlsStream<TcpStream>>);

impl Socket {
    /// Sends a hello, and requests that open a stream and read the marker.
    pub async fn request_marker(url: &str, path: &str, token: &str) -> Self {
        let url = format!("{}{path}", url.replace("http", "ws"));
        let mut socket = tokio_tungstenite::connect_async(url).await.unwrap().0;
        let requests = [
            json!({"type": "open_stream", "stream_id": 1}),
            json!({"type": "execute", "stream_id": 1, "stmt": {"sql": READ_MARKER}}),
        ];
        let requests = (1..).zip(requests).map(|(request_id, request): (i32, Value)| {
            json!({"type": "request", "request_id": request_id, "request": request})
        });
        let hello = json!({"type": "hello", "jwt": Some(token).filter(|it| !it.is_empty())});
        for message in [hello].into_iter().chain(requests) {
            socket.feed(Message::text(message.to_string())).await.unwrap();
        }
        socket.flush().await.unwrap();
        Self(socket)
    }

    /// Returns the messages up to the response to the last request, or up to the close reason.
    pub async fn read_responses(&mut self) -> String {
        let mut text = String::new();
        while !text.contains(r#""request_id":2"#) {
            let message =
                time::timeout(TEST_TIMEOUT, self.0.next()).await.unwrap().unwrap().unwrap();
            text += message.to_text().unwrap();
            if message.is_close() {
                break;
            }
        }
        text
    }
}
