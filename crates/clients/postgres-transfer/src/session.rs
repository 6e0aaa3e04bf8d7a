//! What every script needs from its connection: the session's settings, and the server's error messages.

use anyhow::Result;
use tokio_postgres::Client;

use crate::splitter::{EncodedStatement, PostgresSplitter};

/// Splits off the next statement by the session's `standard_conforming_strings` and `client_encoding`.
pub async fn take_statement(
    splitter: &mut PostgresSplitter,
    client: &Client,
) -> Result<Option<EncodedStatement>> {
    if splitter.needs_backslash_escapes() {
        let (has_standard_strings, encoding) = tokio::try_join!(
            read_setting(client, "standard_conforming_strings"),
            read_setting(client, "client_encoding")
        )?;
        splitter.set_backslash_escapes(has_standard_strings == "off");
        splitter.set_encoding(&encoding);
    }
    splitter.take_statement()
}

/// Unlike a query, this takes no snapshot, so that `SET TRANSACTION` can follow.
pub async fn read_setting(client: &Client, name: &str) -> Result<String> {
    let row = client.query_typed_one(&format!("SHOW {name}"), &[]).await;
    Ok(row.map_err(convert_error)?.try_get(0)?)
}

/// Overrides the stored settings that would restrict the session.
pub async fn enable_writes(client: &Client) -> Result<()> {
    let settings = "SET default_transaction_read_only = off; SET ROLE NONE";
    client.batch_execute(settings).await.map_err(convert_error)
}

pub fn convert_error(error: tokio_postgres::Error) -> anyhow::Error {
    match error.as_db_error() {
        Some(error) => error.clone().into(),
        None => error.into(),
    }
}
