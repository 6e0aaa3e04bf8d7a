use anyhow::{Context, Result, ensure};
use clap::{
    Subcommand,
    builder::{PossibleValuesParser, TypedValueParser},
};
use pagefork_sdk::{AdminRole, ApiClient, CreateAdminTokenRequest};
use serde_json::json;

use super::output::Output;

pub const EXAMPLES: &str = "\
Examples:
  pagefork admin-token create prometheus --role metrics
  pagefork admin-token list
  pagefork admin-token revoke prometheus";

#[derive(Subcommand)]
pub enum AdminTokenCommand {
    /// Create a token and print it. Requires the cluster's unnamed admin token.
    Create {
        /// Identifies its holder in the audit log.
        name: String,
        /// `metrics` and `provisioning` can run no SQL and read no pages.
        #[arg(long, value_parser = PossibleValuesParser::new(["metrics", "backup", "provisioning", "full"])
            .try_map(|name| serde_json::from_value::<AdminRole>(name.into())))]
        role: AdminRole,
    },
    /// List the tokens, without their secrets.
    List,
    /// Revoke a token, on open connections too.
    Revoke {
        /// A name from `admin-token list`.
        name: String,
    },
}

impl AdminTokenCommand {
    pub async fn run(self, client: &ApiClient, output: &mut Output) -> Result<()> {
        match self {
            Self::Create { name, role } => {
                let token =
                    client.create_admin_token(&CreateAdminTokenRequest { name, role }).await?;
                output.print_object(&token, &["id", "name", "role", "token"])?;
            }
            Self::List => {
                let fields = ["id", "name", "role", "created_at", "expires_at"];
                output.print_list(&client.list_admin_tokens().await?, &fields)?;
            }
            Self::Revoke { name } => {
                // During a rotation's overlap, two tokens can have one name.
                let mut tokens = client.list_admin_tokens().await?;
                tokens.retain(|token| token.name == name);
                ensure!(!tokens.is_empty(), "no admin token has the name {name:?}");
                for id in tokens.iter().map(|token| token.id) {
                    let result = client.revoke_admin_token(id).await;
                    result.with_context(|| {
                        format!("repeat the revocation with `pagefork key retire {id}`")
                    })?;
                }
                let message = format!("Revoked admin token {name}.");
                output.print_message(&json!({ "name": name, "revoked": true }), &message)?;
            }
        }
        Ok(())
    }
}
