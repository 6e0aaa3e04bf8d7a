//! Opens the sessions of an import, with settings under which a value's text is exact and the same on both servers.

use std::sync::Mutex;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use pagefork_sdk::ApiClient;
use tokio_postgres::Client;

use super::{replication::ReplicationConnection, source_server::SourceServer};
use crate::session::convert_error;

/// It also overrides the stored settings that would restrict a session.
const SETTINGS: &str = "SET ROLE NONE; SET search_path = pg_catalog; SET timezone = 'UTC'; SET datestyle = 'ISO';
    SET intervalstyle = postgres; SET extra_float_digits = 3; SET bytea_output = hex; SET lc_monetary = 'C';
    SET xmloption = content; SET pagefork.raw_xml = on; SET array_nulls = on; SET quote_all_identifiers = off;
    SET standard_conforming_strings = on; SET row_security = off; SET default_transaction_read_only = off;
    SET default_transaction_isolation = 'read committed'; SET synchronous_commit = local; SET jit = off;
    SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('statement_timeout', 'lock_timeout',
        'transaction_timeout', 'idle_in_transaction_session_timeout', 'idle_session_timeout')";
/// Triggers and foreign keys have already acted on the source.
const TARGET_SETTINGS: &str = "SET session_replication_role = replica";

pub struct Sessions<'a> {
    pub server: &'a SourceServer,
    pub api_client: &'a ApiClient,
    pub target_url: &'a str,
    pub job_count: usize,
    pub source_version: u8,
    pub source_encoding: String,
    /// That of rows in transit. A conversion can merge characters, so there is none between equal encodings.
    pub encoding: String,
    /// The functions of indexes and constraints may depend on it.
    search_path: String,
}

impl<'a> Sessions<'a> {
    /// Also returns a session of the source for catalog queries. The encoding is the source's until
    /// [`Self::select_encoding`].
    pub async fn connect(
        server: &'a SourceServer,
        api_client: &'a ApiClient,
        target_url: &'a str,
        job_count: usize,
    ) -> Result<(Self, Client)> {
        const READ_PROPERTIES: &str = "SELECT pg_catalog.current_setting('server_version_num'),
            pg_catalog.getdatabaseencoding(), pg_catalog.array_to_string(ARRAY(
                SELECT pg_catalog.quote_ident(pg_catalog.unnest(pg_catalog.current_schemas(false)))), ', ')";
        let source = server.connect().await?;
        let row = source.query_one(READ_PROPERTIES, &[]).await.map_err(convert_error)?;
        source.batch_execute(SETTINGS).await.map_err(convert_error)?;
        let sessions = Self {
            server,
            api_client,
            target_url,
            job_count,
            source_version: (row.try_get::<_, &str>(0)?.parse::<u32>()? / 10_000).try_into()?,
            source_encoding: row.try_get(1)?,
            encoding: row.try_get(1)?,
            search_path: format!("pg_catalog, {}", row.try_get::<_, &str>(2)?)
                .trim_end_matches([',', ' '])
                .into(),
        };
        Ok((sessions, source))
    }

    pub async fn select_encoding(&mut self, target: &Client) -> Result<()> {
        let encoding = target.query_one_scalar::<String, _>("SELECT getdatabaseencoding()", &[]);
        if encoding.await.map_err(convert_error)? != self.source_encoding {
            self.encoding = "UTF8".into();
        }
        Ok(())
    }

    /// Returns a session in a read-only transaction with the exported snapshot `snapshot_id`.
    pub async fn read_source(&self, snapshot_id: &str) -> Result<Client> {
        let source = self.server.connect().await?;
        self.configure_session(&source).await?;
        import_snapshot(&source, snapshot_id).await.map(|()| source)
    }

    pub async fn connect_to_target(&self) -> Result<Client> {
        let target = self.api_client.connect_postgres(self.target_url).await;
        let target = target.map_err(convert_error).context("cannot connect to the branch")?;
        self.configure_session(&target).await?;
        target.batch_execute(TARGET_SETTINGS).await.map_err(convert_error).map(|()| target)
    }

    pub async fn connect_for_replication(&self) -> Result<ReplicationConnection> {
        let settings = format!("{SETTINGS}; SET client_encoding = '{}'", self.encoding);
        ReplicationConnection::connect(self.server, &settings).await
    }

    async fn configure_session(&self, client: &Client) -> Result<()> {
        client.batch_execute(SETTINGS).await.map_err(convert_error)?;
        let sql = format!("SET search_path = {}", self.search_path);
        client.batch_execute(&sql).await.map_err(convert_error)
    }

    /// Runs up to `job_count` workers. Each takes items from the iterator that it gets, until none remains.
    pub async fn run_workers<T>(
        &self,
        items: Vec<T>,
        run_worker: impl AsyncFn(&mut dyn Iterator<Item = T>) -> Result<()>,
    ) -> Result<()> {
        let worker_count = self.job_count.min(items.len());
        let queue = Mutex::new(items.into_iter());
        let take_item = || queue.lock().expect("no holder panics").next();
        let workers = (0..worker_count)
            .map(|_| async { run_worker(&mut std::iter::from_fn(take_item)).await });
        try_join_all(workers).await.map(drop)
    }
}

/// Begins a read-only transaction, and returns the ID of its snapshot.
pub async fn export_snapshot(client: &Client) -> Result<String> {
    let sql = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
    client.batch_execute(sql).await.map_err(convert_error)?;
    client.query_one_scalar("SELECT pg_export_snapshot()", &[]).await.map_err(convert_error)
}

pub async fn import_snapshot(client: &Client, snapshot_id: &str) -> Result<()> {
    let sql = format!(
        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT '{snapshot_id}'"
    );
    client.batch_execute(&sql).await.map_err(convert_error)
}
