//! The clients that run inside a query node.

use pagefork_query::LocalConnector;
use pagefork_sdk::{ApiClient, ApiError, LocalTransport};
use tokio::io::DuplexStream;

struct NodeTransport(LocalConnector);

impl LocalTransport for NodeTransport {
    fn connect_http(&self) -> DuplexStream {
        self.0.connect_http()
    }

    fn connect_postgres(&self) -> DuplexStream {
        self.0.connect_postgres()
    }
}

/// The node puts `host` into the URLs that it returns.
pub fn create_local_client(
    connector: LocalConnector,
    host: &str,
    token: &str,
) -> Result<ApiClient, ApiError> {
    ApiClient::new(&format!("http://{host}"), token)?.with_local_transport(NodeTransport(connector))
}

pub fn create_neon_router(connector: LocalConnector) -> axum::Router {
    pagefork_neon_api::create_neon_router(move |host, token| {
        create_local_client(connector.clone(), host, token)
    })
}
