//! Connections to the branches of PostgreSQL tenants.

use tokio_postgres::{Client, Config, NoTls};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::ApiClient;

/// Returns whether a branch's `url` is for a PostgreSQL client.
pub fn is_postgres_url(url: &str) -> bool {
    url.starts_with("postgresql://")
}

impl ApiClient {
    /// Connects to a branch's `url` with this client's token and trusted certificates. A spawned task
    /// performs the connection's I/O until the result is dropped.
    pub async fn connect_postgres(&self, url: &str) -> Result<Client, tokio_postgres::Error> {
        let mut config: Config = url.parse()?;
        config.password(self.get_token());
        let Some(connector) = self.get_tls_connector() else {
            let (client, connection) = config.connect(NoTls).await?;
            tokio::spawn(connection);
            return Ok(client);
        };
        let connector = MakeRustlsConnect::new((**connector.config()).clone());
        let (client, connection) = config.connect(connector).await?;
        tokio::spawn(connection);
        Ok(client)
    }
}
