use anyhow::Result;
use clap::Subcommand;
use pagefork_sdk::{ApiClient, CreateTokenRequest, TokenAccess};
use serde_json::json;

use super::{
    confirmation::{Consequence, restrict_to_tenant},
    duration::parse_seconds,
    output::Output,
    paging::collect_pages,
};

pub const EXAMPLES: &str = "\
`create`, `list` and `revoke` require the tenant token or the admin token; `rotate` requires the admin token.

Examples:
  pagefork token create acme --access read --branch main --ttl 30d
  pagefork token create acme --access fork --branch main --json
  pagefork token list acme
  pagefork token revoke acme 5f0c2a9e41d7b3688c1d04aa
  pagefork token rotate acme";

#[derive(Subcommand)]
pub enum TokenCommand {
    /// Create a token. It is printed only once.
    Create {
        tenant: String,
        /// read, write, fork (fork a parent, and use, fork, reset and delete only those forks), run (like
        /// fork, and also read and write the parent), tenant (manage every branch and token) or replication
        /// (read, and use PostgreSQL's logical replication slots).
        #[arg(long, value_parser = parse_access)]
        access: TokenAccess,
        /// Restrict the token to this branch, or a fork token to this parent.
        #[arg(long)]
        branch: Option<String>,
        /// Expire the token after this time, such as 3600 or 30d.
        #[arg(long, alias = "ttl-seconds", value_name = "DURATION", value_parser = parse_seconds)]
        ttl: Option<u64>,
    },
    /// List the tokens that can be revoked by ID, oldest first.
    List { tenant: String },
    /// Revoke a token, on open connections too.
    Revoke {
        tenant: String,
        /// The `id` from `token create` or `token list`, or the `token_id` from `tenant create`.
        id: String,
    },
    /// Revoke every token of a tenant, and print a new tenant token. Use it after a leak.
    Rotate { tenant: String },
}

fn parse_access(name: &str) -> serde_json::Result<TokenAccess> {
    serde_json::from_value(name.into())
}

impl TokenCommand {
    pub async fn run(self, client: &ApiClient, output: &mut Output) -> Result<()> {
        match self {
            Self::Create { tenant, access, branch, ttl } => {
                let request = CreateTokenRequest { access, branch, ttl_seconds: ttl };
                let token = client.create_token(&tenant, &request).await?;
                output.print_object(&token, &["id", "access", "branch", "expires_at", "token"])?;
            }
            Self::List { tenant } => {
                let tokens = collect_pages(u32::MAX, async |options| {
                    let page = client.list_tokens(&tenant, &options).await?;
                    Ok((page.tokens, page.next_cursor))
                });
                let mut tokens = tokens.await?;
                tokens.sort_by_key(|token| token.created_at);
                let fields = ["id", "access", "branch", "creator_id", "created_at", "expires_at"];
                output.print_list(&tokens, &fields)?;
            }
            Self::Rotate { tenant } => {
                let client = match output.is_interactive() {
                    true => restrict_to_tenant(client, client.get_tenant(&tenant).await?.id),
                    false => client.clone(),
                };
                let action = format!("Revoke every token of tenant {tenant}");
                output.confirm_action(&action, Consequence::Permanent)?;
                output.print_object(
                    &client.rotate_tokens(&tenant).await?,
                    &["id", "access", "token"],
                )?;
            }
            Self::Revoke { tenant, id } => {
                let action = format!("Revoke token {id} and every token that was created from it");
                output.confirm_action(&action, Consequence::Routine)?;
                client.revoke_token(&tenant, &id).await?;
                let message = format!("Revoked token {id}.");
                output.print_message(&json!({ "id": id, "revoked": true }), &message)?;
            }
        }
        Ok(())
    }
}
