//! Obtains a client's token. There are three forms, of which Neon's clients need the last two:
//!
//! | User name | Password |
//! |---|---|
//! | `TENANT~BRANCH` | The token, in cleartext |
//! | One of [`OWNER_USER_NAMES`] | `TENANT~BRANCH~TOKEN`, in cleartext |
//! | `TENANT~BRANCH~~pagefork_token_LABEL.HEADER.CLAIMS` | The token, with SCRAM. The node computes its signature |

use std::net::IpAddr;

use pagefork_platform::Stream;
use pagefork_types::{Result, ensure};

use crate::{
    Service,
    role_login::verify_token_proof,
    user_name::parse_user_name,
    wire::{self, Parameters, send_bytes},
};

pub const OWNER_USER_NAMES: [&str; 2] = ["neondb_owner", "postgres"];
pub const ENDPOINT_OPTION: &str = "endpoint=";

pub struct TokenLogin {
    pub tenant_name: String,
    pub branch_name: String,
    /// It has not been verified.
    pub token: String,
}

/// `selector` is the user name without its role, and `token_role` is that role without its prefix.
pub async fn request_token(
    service: &Service,
    stream: &mut Box<dyn Stream>,
    client_ip: IpAddr,
    selector: &[u8],
    token_role: Option<&str>,
) -> Result<TokenLogin> {
    if token_role.is_none() && OWNER_USER_NAMES.iter().any(|name| name.as_bytes() == selector) {
        let password = request_password(stream).await?;
        let (names, token) = password.rsplit_once('~').unwrap_or_default();
        // The error must not quote the password.
        let (tenant_name, branch_name) =
            parse_user_name(names.as_bytes()).or_else(|_| parse_user_name(selector))?;
        return Ok(TokenLogin {
            tenant_name: tenant_name.into(),
            branch_name,
            token: token.into(),
        });
    }
    let (tenant_name, branch_name) = parse_user_name(selector)?;
    let token = match token_role {
        Some(role) => {
            let (_, unsigned_token) = role.split_once('.').unwrap_or_default();
            Box::pin(verify_token_proof(service, stream, client_ip, (tenant_name, unsigned_token)))
                .await?
        }
        None => request_password(stream).await?,
    };
    Ok(TokenLogin { tenant_name: tenant_name.into(), branch_name, token })
}

async fn request_password(stream: &mut Box<dyn Stream>) -> Result<String> {
    send_bytes(stream, &wire::encode_password_request()).await?;
    let (message_type, body) = wire::read_message(stream).await?;
    ensure!(message_type == wire::PASSWORD_MESSAGE, InvalidArgument, "expected a password message");
    let password = body.strip_suffix(b"\0").unwrap_or(&body);
    Ok(String::from_utf8_lossy(password).trim().to_owned())
}

/// Removes `endpoint=ID` from the startup parameter `options`, and returns whether that ID selects the pooler.
/// Neon's clients derive a pooled URL only by appending `-pooler` to the ID.
pub fn remove_endpoint_option(parameters: &mut Parameters) -> bool {
    let mut is_pooled = false;
    for (_, options) in parameters.iter_mut().filter(|(name, _)| name == "options") {
        if let Some(rest) = options.strip_prefix(ENDPOINT_OPTION.as_bytes()) {
            let id = rest.split(u8::is_ascii_whitespace).next().unwrap_or_default();
            is_pooled = id.ends_with(b"-pooler");
            *options = options.slice(ENDPOINT_OPTION.len() + id.len()..);
        }
    }
    is_pooled
}
