//! `pagefork branch url`

use anyhow::{Context, Result, ensure};
use clap::{Args, builder::NonEmptyStringValueParser};
use pagefork_sdk::{ApiClient, encode_path_segment, is_postgres_url};
use serde_json::json;

use super::output::Output;

#[derive(Args)]
pub struct UrlCommand {
    tenant: String,
    branch: String,
    /// PostgreSQL: log in as this role, with its own password instead of a token.
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
    role: Option<String>,
    /// PostgreSQL: the database to connect to.
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    database: Option<String>,
    /// PostgreSQL: share server processes with other clients between transactions.
    #[arg(long)]
    pooled: bool,
}

impl UrlCommand {
    pub async fn run(self, client: &ApiClient, output: &mut Output) -> Result<()> {
        let branch = client.get_branch(&self.tenant, &self.branch).await?;
        let mut url = branch.pooled_url.filter(|_| self.pooled).unwrap_or(branch.url);
        ensure!(
            is_postgres_url(&url)
                || (self.role.is_none() && self.database.is_none() && !self.pooled),
            "--role, --database and --pooled apply only to a PostgreSQL tenant"
        );
        if let Some(role) = &self.role {
            let (user, location) = url.split_once('@').context("the URL has no user name")?;
            url = format!("{user}~~{}@{location}", encode_path_segment(role));
        }
        if let Some(database) = &self.database {
            let start = url.rfind('/').context("the URL has no database name")? + 1;
            let end = url.find('?').unwrap_or(url.len());
            url.replace_range(start..end, &encode_path_segment(database).to_string());
        }
        Ok(output.print_message(&json!({ "url": url }), &url)?)
    }
}
