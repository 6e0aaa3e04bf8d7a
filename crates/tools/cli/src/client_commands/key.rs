use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{
    Args, Subcommand,
    builder::{PossibleValuesParser, TypedValueParser},
};
use pagefork_auth::TokenSigner;
use pagefork_launcher::{connect_to_controllers, read_join_secret};
use pagefork_protocol::keys::GetTokenKeys;
use pagefork_sdk::{ApiClient, KeyKind, RotateKeyRequest};
use serde_json::json;

use super::{confirmation::Consequence, duration::parse_seconds, output::Output};
use crate::node_options::parse_node_address;

pub const EXAMPLES: &str = "\
Every command but `recover` requires the admin token.

Examples:
  pagefork key list
  pagefork key rotate admin --overlap 10m
  pagefork key rotate signing --overlap 30d
  pagefork key retire 2
  pagefork key recover --secret-file join-secret --join 10.0.0.1:7710";

const KEY_FIELDS: &[&str] = &["id", "kind", "current", "created_at", "retires_at"];

#[derive(Subcommand)]
pub enum KeyCommand {
    #[command(flatten)]
    Api(ApiKeyCommand),
    /// Print the current admin token, also a new cluster's first. Needs the join secret and the controllers.
    Recover(RecoverCommand),
}

#[derive(Subcommand)]
pub enum ApiKeyCommand {
    /// List the keys whose tokens are accepted.
    List,
    /// Replace the admin token, or the key that signs tenants' tokens.
    Rotate {
        /// `admin` prints a new admin token. `signing` changes the key of new tenant tokens.
        #[arg(value_parser = PossibleValuesParser::new(["admin", "signing"])
            .try_map(|name| serde_json::from_value::<KeyKind>(name.into())))]
        kind: KeyKind,
        /// How long older tokens stay valid [default: 0 for admin; until `key retire` for signing]
        #[arg(long, value_name = "DURATION", value_parser = parse_seconds)]
        overlap: Option<u64>,
    },
    /// Retire a replaced key now, which invalidates every token that it signed.
    Retire {
        /// An ID from `key list`.
        id: u64,
    },
}

impl ApiKeyCommand {
    pub async fn run(self, client: &ApiClient, output: &mut Output) -> Result<()> {
        match self {
            Self::List => output.print_list(&client.list_keys().await?, KEY_FIELDS)?,
            Self::Rotate { kind, overlap } => {
                let (action, extra_fields): (_, &[_]) = match kind {
                    KeyKind::Admin => {
                        (Some("Replace the admin token, and end the named ones"), &["admin_token"])
                    }
                    KeyKind::Signing => {
                        (overlap.map(|_| "End every tenant's tokens after the overlap"), &[])
                    }
                };
                if let Some(action) = action {
                    output.confirm_action(action, Consequence::Permanent)?;
                }
                let key =
                    client.rotate_key(&RotateKeyRequest { kind, overlap_seconds: overlap }).await?;
                output.print_object(&key, &[&["id", "kind"], extra_fields].concat())?;
                if !key.confirmed {
                    eprintln!(
                        "warning: a log node has not stored the new key, so query nodes without a \
                         controller may still use the old one; `key retire` succeeds once none can"
                    );
                }
            }
            Self::Retire { id } => {
                output.confirm_action(
                    &format!("Invalidate every token of key {id}"),
                    Consequence::Permanent,
                )?;
                client.retire_key(id).await?;
                output.print_message(
                    &json!({ "id": id, "retired": true }),
                    &format!("Retired key {id}."),
                )?;
            }
        }
        Ok(())
    }
}

#[derive(Args)]
pub struct RecoverCommand {
    /// The file that holds the join secret.
    #[arg(long, value_name = "FILE", env = "PAGEFORK_SECRET_FILE")]
    secret_file: PathBuf,
    /// The addresses of controllers, separated by commas.
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_node_address, value_delimiter = ',', required = true)]
    join: Vec<String>,
}

impl RecoverCommand {
    pub async fn run(self, output: &mut Output) -> Result<()> {
        let secret = read_join_secret(&self.secret_file)?;
        let cluster = connect_to_controllers(&secret, &self.join)?;
        let keys = cluster.query_controller(&GetTokenKeys).await.context(
            "cannot read the keys; check that --join names running controllers, and that \
             --secret-file belongs to their cluster",
        )?;
        let admin_token = TokenSigner::new(&secret, keys).create_admin_token();
        Ok(output.print_message(&json!({ "admin_token": admin_token }), &admin_token)?)
    }
}
