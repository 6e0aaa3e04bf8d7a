//! Connections to the branches of PostgreSQL tenants.

use std::{
    env, ffi::OsStr, future::poll_fn, os::unix::ffi::OsStrExt, path::PathBuf, process::Command,
};

use tokio::io::{AsyncRead, AsyncWrite};
use tokio_postgres::{
    AsyncMessage, Client, Config, Connection, NoTls, config::SslMode, error::DbError,
};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::{ApiClient, encode_path_segment};

/// Returns whether a branch's `url` is for a PostgreSQL client.
pub fn is_postgres_url(url: &str) -> bool {
    url.starts_with("postgresql://")
}

impl ApiClient {
    /// Returns the URL of a branch on this client's query node, without a request.
    pub fn format_postgres_url(&self, tenant: &str, branch: &str) -> String {
        let ((host, port), branch) = (self.get_host_and_port(), branch.replace('/', "~"));
        let (host, branch) = (encode_path_segment(host), encode_path_segment(&branch));
        let query = if self.get_tls_connector().is_some() { "?sslmode=verify-full" } else { "" };
        format!("postgresql://{tenant}~{branch}@{host}:{port}/postgres{query}")
    }

    /// Makes a program such as `pg_dump` connect like [`Self::connect_postgres`]. The token stays out
    /// of its arguments, which other users can read.
    pub fn set_libpq_target(&self, command: &mut Command, url: &str) {
        command.env("PGPASSWORD", OsStr::from_bytes(self.get_token()));
        command.arg(format!("--dbname={url}"));
        command.envs(self.get_tls_connector().map(|_| ("PGSSLMODE", "verify-full")));
        self.set_libpq_certificates(command);
    }

    /// Makes libpq trust this client's CA file. Without one, it keeps `PGSSLROOTCERT`, or else uses the
    /// system's certificates, which libpq does not by itself.
    pub fn set_libpq_certificates(&self, command: &mut Command) {
        command.envs(self.find_libpq_ca_file().map(|path| ("PGSSLROOTCERT", path)));
    }

    pub fn find_libpq_ca_file(&self) -> Option<PathBuf> {
        (self.get_absolute_ca_file())
            .or_else(|| env::var_os("PGSSLROOTCERT").map(Into::into))
            .or_else(|| openssl_probe::probe().cert_file)
    }

    pub(crate) fn parse_postgres_config(&self, url: &str) -> Result<Config, tokio_postgres::Error> {
        // This library has no such mode, because the connector verifies the certificate and host name.
        let mut config: Config = url.replace("sslmode=verify-full", "sslmode=require").parse()?;
        config.password(self.get_token());
        Ok(config)
    }

    /// Connects to a branch's `url` with this client's token and trusted certificates. A spawned task
    /// performs the connection's I/O until the result is dropped.
    pub async fn connect_postgres(&self, url: &str) -> Result<Client, tokio_postgres::Error> {
        self.connect_postgres_with_notices(url, drop).await
    }

    /// Calls `handle_notice` for each notice or warning, before its statement returns.
    pub async fn connect_postgres_with_notices(
        &self,
        url: &str,
        handle_notice: impl FnMut(DbError) + Send + 'static,
    ) -> Result<Client, tokio_postgres::Error> {
        let mut config = self.parse_postgres_config(url)?;
        if let Some(transport) = self.get_local_transport() {
            config.ssl_mode(SslMode::Disable);
            let (client, connection) =
                config.connect_raw(transport.connect_postgres(), NoTls).await?;
            tokio::spawn(run_connection(connection, handle_notice));
            return Ok(client);
        }
        let Some(connector) = self.get_tls_connector() else {
            let (client, connection) = config.connect(NoTls).await?;
            tokio::spawn(run_connection(connection, handle_notice));
            return Ok(client);
        };
        let connector = MakeRustlsConnect::new((**connector.config()).clone());
        // The default mode would send the token in plaintext to a server that declines TLS.
        let (client, connection) = config.ssl_mode(SslMode::Require).connect(connector).await?;
        tokio::spawn(run_connection(connection, handle_notice));
        Ok(client)
    }
}

pub(crate) async fn run_connection(
    mut connection: Connection<
        impl AsyncRead + AsyncWrite + Unpin,
        impl AsyncRead + AsyncWrite + Unpin,
    >,
    mut handle_notice: impl FnMut(DbError),
) {
    while let Some(Ok(message)) = poll_fn(|context| connection.poll_message(context)).await {
        if let AsyncMessage::Notice(notice) = message {
            handle_notice(notice);
        }
    }
}
