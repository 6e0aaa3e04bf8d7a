//! Gives the target of an import the dump's locale. PostgreSQL cannot alter a database's locale, so a
//! new database takes the name of the target.
//!
//! Invariant: the former database is dropped only if it has no objects after it has lost its name.

use anyhow::{Context, Result, ensure};
use pagefork_sdk::ApiClient;
use tokio_postgres::Client;

use crate::client_commands::{
    postgres_export::select_database,
    postgres_properties::{
        DatabaseLocale, connect_for_catalog_queries, list_property_statements, quote_identifier,
    },
    postgres_sql::convert_error,
};

/// A session cannot rename its own database.
const MAINTENANCE_DATABASE: &str = "template1";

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

    /// Keeps the owner, connection limit, settings and grants. Fails if the database has objects or sessions.
    pub async fn replace_locale(&self, locale: &DatabaseLocale) -> Result<()> {
        let properties = {
            let client = self.connect_to_database(&self.name).await?;
            ensure!(!has_objects(&client).await?, "the database is not empty");
            list_property_statements(&client).await?
        };
        let suffix = jiff::Timestamp::now().as_nanosecond();
        let [new_name, old_name] = ["new", "old"].map(|kind| format!("pagefork_{kind}_{suffix}"));
        let (name, options) = (quote_identifier(&self.name), locale.format_options());
        let client = self.connect_to_database(MAINTENANCE_DATABASE).await?;
        let execute_sql = async |sql: &str| client.batch_execute(sql).await.map_err(convert_error);
        execute_sql(&format!("CREATE DATABASE {new_name} TEMPLATE template0{options}")).await?;
        let exchange_names = async {
            let new_client = self.connect_to_database(&new_name).await?;
            new_client.batch_execute(&properties).await.map_err(convert_error)?;
            drop(new_client);
            // One request is one transaction.
            execute_sql(&format!(
                "ALTER DATABASE {name} RENAME TO {old_name}; ALTER DATABASE {new_name} RENAME TO {name}"
            ))
            .await
        };
        if let Err(error) = exchange_names.await {
            let result = execute_sql(&format!("DROP DATABASE {new_name}")).await;
            result.with_context(|| format!("{error:#}; the empty database {new_name} remains"))?;
            return Err(error);
        }
        ensure!(
            !has_objects(&self.connect_to_database(&old_name).await?).await?,
            "another session has created objects meanwhile, which are now in database {old_name}"
        );
        execute_sql(&format!("DROP DATABASE {old_name}")).await
    }

    async fn connect_to_database(&self, name: &str) -> Result<Client> {
        connect_for_catalog_queries(self.api_client, &select_database(self.url, Some(name))).await
    }
}

async fn has_objects(client: &Client) -> Result<bool> {
    client.query_one_scalar(include_str!("has_objects.sql"), &[]).await.map_err(convert_error)
}
