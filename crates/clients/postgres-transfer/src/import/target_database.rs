//! Gives the target of an import the dump's locale. PostgreSQL cannot alter a database's locale, so a
//! new database takes the name of the target.
//!
//! Invariants:
//! - The names are exchanged only if no session has written to the former database since it had no objects,
//!   and if both databases have the same properties.
//! - The former database is dropped only if it has no objects after it has lost its name.

use std::time::SystemTime;

use anyhow::{Context, Result, anyhow, bail, ensure};
use pagefork_sdk::ApiClient;
use tokio_postgres::{Client, error::SqlState};

use crate::{
    export::select_database,
    properties::{
        DatabaseLocale, connect_for_catalog_queries, list_property_statements, quote_identifier,
    },
    session::convert_error,
};

/// A session cannot rename its own database.
const MAINTENANCE_DATABASE: &str = "template1";
/// Autovacuum and rolled-back transactions also count as writes.
const MAX_EXCHANGE_ATTEMPTS: usize = 5;
const NOT_EMPTY_MESSAGE: &str = "the database is not empty\n\
    hint: import into a new tenant, or run CREATE DATABASE and name it in --database";

/// The state before the import.
pub struct TargetDatabase<'a> {
    api_client: &'a ApiClient,
    url: &'a str,
    pub name: String,
    pub locale: DatabaseLocale,
    pub has_objects: bool,
}

impl<'a> TargetDatabase<'a> {
    pub async fn read_state(api_client: &'a ApiClient, url: &'a str) -> Result<Self> {
        let client = connect_for_catalog_queries(api_client, url).await?;
        let name = client.query_one_scalar("SELECT current_database()", &[]).await;
        Ok(Self {
            api_client,
            url,
            name: name.map_err(convert_error)?,
            locale: DatabaseLocale::read_current(&client).await?,
            has_objects: has_objects(&client).await?,
        })
    }

    /// First ends the import's backend, which continues an interrupted statement.
    pub async fn restore_locale(&self, backend_id: Option<(i32, SystemTime)>) -> Result<()> {
        const TERMINATE_BACKEND: &str = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = $1 AND backend_start = $2";
        if let Some((pid, start_time)) = &backend_id {
            let client = self.connect_to_database(MAINTENANCE_DATABASE).await?;
            client.execute(TERMINATE_BACKEND, &[pid, start_time]).await.map_err(convert_error)?;
        }
        self.replace_locale(&self.locale).await
    }

    /// Keeps the owner, comment, connection limit, settings and grants. Fails if the database has objects or sessions.
    pub async fn replace_locale(&self, locale: &DatabaseLocale) -> Result<()> {
        const FORMAT_COMMENT: &str = "SELECT format('COMMENT ON DATABASE %I IS %L;', $1::text,
            shobj_description(oid, 'pg_database')) FROM pg_database WHERE datname = current_database()";
        let suffix = jiff::Timestamp::now().as_nanosecond();
        let [new_name, old_name] = ["new", "old"].map(|kind| format!("pagefork_{kind}_{suffix}"));
        let properties = {
            let client = self.connect_to_database(&self.name).await?;
            ensure!(!has_objects(&client).await?, NOT_EMPTY_MESSAGE);
            query_text(&client, FORMAT_COMMENT, &new_name).await?
                + &list_property_statements(&client).await?
        };
        let options = locale.format_options();
        let client = &self.connect_to_database(MAINTENANCE_DATABASE).await?;
        execute_sql(client, &format!("CREATE DATABASE {new_name} TEMPLATE template0{options}"))
            .await?;
        let replacement = async {
            execute_sql(&self.connect_to_database(&new_name).await?, &properties).await?;
            self.exchange_names(client, &new_name, &old_name).await
        };
        if let Err(error) = replacement.await {
            let cleanup = async {
                execute_sql(client, "ROLLBACK").await?;
                execute_sql(client, &format!("DROP DATABASE {new_name}")).await
            };
            let result = cleanup.await;
            result.with_context(|| format!("{error:#}; the empty database {new_name} remains"))?;
            return Err(error);
        }
        ensure!(
            !has_objects(&self.connect_to_database(&old_name).await?).await?,
            "another session has created objects meanwhile, which are now in database {old_name}"
        );
        execute_sql(client, &format!("DROP DATABASE {old_name}")).await
    }

    /// A rename waits for the database's sessions, which report their statistics as they end, and then blocks
    /// logins until its transaction ends. `has_objects` needs a login, so the statistics cover the interval
    /// between the two. A failure can leave the transaction of `client` open.
    async fn exchange_names(&self, client: &Client, new_name: &str, old_name: &str) -> Result<()> {
        const COUNT_WRITES: &str = "SELECT (tup_inserted + tup_updated + tup_deleted)::text
            FROM pg_stat_database WHERE datname = $1";
        const DESCRIBE_PROPERTIES: &str = include_str!("describe_properties.sql");
        let name = quote_identifier(&self.name);
        let rename_sql = format!(
            "BEGIN; ALTER DATABASE {name} RENAME TO {old_name}; ALTER DATABASE {new_name} RENAME TO {name}"
        );
        for _ in 0..MAX_EXCHANGE_ATTEMPTS {
            let write_count = query_text(client, COUNT_WRITES, &self.name).await?;
            ensure!(
                !has_objects(&self.connect_to_database(&self.name).await?).await?,
                NOT_EMPTY_MESSAGE
            );
            execute_sql(client, &rename_sql).await?;
            let old_properties = query_text(client, DESCRIBE_PROPERTIES, old_name).await?;
            let new_properties = query_text(client, DESCRIBE_PROPERTIES, &self.name).await?;
            ensure!(
                old_properties == new_properties,
                "its properties {old_properties} would become {new_properties}\n\
                 hint: undo the difference before the import, and apply it again afterwards"
            );
            if query_text(client, COUNT_WRITES, old_name).await? == write_count {
                return execute_sql(client, "COMMIT").await;
            }
            execute_sql(client, "ROLLBACK").await?;
        }
        bail!("other sessions wrote to it during each of {MAX_EXCHANGE_ATTEMPTS} attempts")
    }

    async fn connect_to_database(&self, name: &str) -> Result<Client> {
        connect_for_catalog_queries(self.api_client, &select_database(self.url, Some(name))).await
    }
}

pub async fn has_objects(client: &Client) -> Result<bool> {
    client.query_one_scalar(include_str!("has_objects.sql"), &[]).await.map_err(convert_error)
}

async fn query_text(client: &Client, sql: &str, database_name: &str) -> Result<String> {
    client.query_one_scalar(sql, &[&database_name]).await.map_err(convert_error)
}

/// Adds the remedy to the expected errors of `CREATE DATABASE` and of a rename.
async fn execute_sql(client: &Client, sql: &str) -> Result<()> {
    client.batch_execute(sql).await.map_err(|error| {
        let hint = match error.code() {
            Some(&SqlState::WRONG_OBJECT_TYPE) => {
                "install the locale on every query node, and repeat the import. On Debian or Ubuntu, \
                 run `apt-get install locales-all`"
            }
            Some(&SqlState::OBJECT_IN_USE) => "close its other sessions, and repeat the import",
            _ => return convert_error(error),
        };
        anyhow!("{}\nhint: {hint}", convert_error(error))
    })
}
