//! A client's connection up to its authentication.
//!
//! Invariant: on a node with a certificate, no password is requested without TLS.

use std::{net::IpAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use pagefork_platform::Stream;
use pagefork_protocol::revocations::TokenIdentity;
use pagefork_store_client::BranchAddress;
use pagefork_types::{Result, TenantId, ensure, error};
use tokio::time::{Instant, timeout_at};

use crate::{
    Service, cancellation,
    logical_replication::check_replication_access,
    replication_commands::filter_commands,
    role_login::authenticate_role,
    session::serve_session,
    session_request::SessionRequest,
    token_login::{TokenLogin, remove_endpoint_option, request_token},
    user_name::{
        DEFAULT_DATABASE, POOLED_PREFIX, TOKEN_ROLE_PREFIX, parse_user_name, split_role_name,
    },
    wire::{self, Packet, Parameters, remove_parameter, send_bytes},
};

/// Bounds the whole handshake. `psql` reconnects after it has prompted for a password.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// Refusals of GSS and of TLS can precede the startup packet, once each.
const MAX_PACKET_COUNT: usize = 3;

pub async fn serve_connection(
    service: &Arc<Service>,
    mut stream: Box<dyn Stream>,
    client_ip: IpAddr,
    mut has_tls: bool,
    set_tenant: impl FnOnce(TenantId),
) {
    let deadline = Instant::now() + HANDSHAKE_TIMEOUT;
    for _ in 0..MAX_PACKET_COUNT {
        let Ok(packet) = timeout_at(deadline, wire::read_packet(&mut stream)).await else { return };
        let error = match (packet, &service.tls_acceptor) {
            (Ok(Packet::SslRequest), Some(acceptor)) if !has_tls => {
                let Ok(()) = send_bytes(&mut stream, b"S").await else { return };
                let handshake = Box::pin(timeout_at(deadline, acceptor.accept(stream)));
                let Ok(Ok(tls_stream)) = handshake.await else { return };
                (stream, has_tls) = (Box::new(tls_stream), true);
                continue;
            }
            (Ok(Packet::SslRequest | Packet::GssRequest), _) => {
                let Ok(()) = send_bytes(&mut stream, b"N").await else { return };
                continue;
            }
            // Clients before version 17 send it without TLS. It has no response.
            (Ok(Packet::Cancel(key)), _) => {
                let _ =
                    timeout_at(deadline, cancellation::cancel_statement(service, key, client_ip))
                        .await;
                return wire::close_stream(&mut stream).await;
            }
            (Ok(Packet::Startup { .. }), Some(_)) if !has_tls => {
                error!(PermissionDenied, "this port requires TLS; connect with sslmode=verify-full")
            }
            (Ok(Packet::Startup { minor_version, parameters }), _) => {
                let start =
                    authenticate_client(service, &mut stream, client_ip, minor_version, parameters);
                match timeout_at(deadline, start).await {
                    Ok(Ok(request)) => {
                        set_tenant(request.branch.tenant_id);
                        if request.is_replication {
                            stream = filter_commands(stream);
                        }
                        return serve_session(service, stream, request).await;
                    }
                    Ok(Err(error)) => error,
                    Err(_) => error!(Unavailable, "no login within {HANDSHAKE_TIMEOUT:?}"),
                }
            }
            (Err(error), _) => error,
        };
        return wire::send_fatal_error(&mut stream, &error).await;
    }
}

/// Returns the session that the client asks for.
async fn authenticate_client(
    service: &Arc<Service>,
    stream: &mut Box<dyn Stream>,
    client_ip: IpAddr,
    minor_version: u16,
    mut parameters: Parameters,
) -> Result<SessionRequest> {
    let user_name = remove_parameter(&mut parameters, "user").unwrap_or_default();
    let pooled_name = user_name.strip_prefix(POOLED_PREFIX.as_bytes());
    let (branch_selector, role_name) = split_role_name(pooled_name.unwrap_or(&user_name))?;
    let is_pooled = remove_endpoint_option(&mut parameters) || pooled_name.is_some();
    // libpq's default database name is the user name.
    let database = remove_parameter(&mut parameters, "database")
        .filter(|name| !name.is_empty() && *name != user_name)
        .unwrap_or(DEFAULT_DATABASE.into());
    let replication = remove_parameter(&mut parameters, "replication");
    let is_replication = replication.as_deref() == Some(b"database");
    ensure!(
        is_replication
            || replication
                .is_none_or(|value| matches!(&value[..], b"false" | b"off" | b"no" | b"0")),
        InvalidArgument,
        "physical replication connections are not supported; use replication=database, or fork the branch"
    );
    ensure!(
        !is_replication || role_name.is_none(),
        PermissionDenied,
        "a replication connection needs a token as its password, and no role in its user name"
    );
    ensure!(
        !(is_replication && is_pooled),
        InvalidArgument,
        "a replication connection cannot be pooled; use the branch's url"
    );
    // The backend would compare it with the verifier of the token's role, without a rate limit.
    ensure!(
        !parameters.iter().any(|(name, value)| [name, value].into_iter().any(mentions_verifier)),
        PermissionDenied,
        "a client cannot set pagefork.login_verifier"
    );

    let options = Vec::from_iter(parameters.extract_if(.., |(name, _)| name.starts_with(b"_pq_.")));
    if minor_version > 0 || !options.is_empty() {
        send_bytes(stream, &wire::encode_version_negotiation(&options)).await?;
    }
    let token_role = role_name.and_then(|name| name.strip_prefix(TOKEN_ROLE_PREFIX));
    let (branch, token, role_login) = if let (Some(role_name), None) = (role_name, token_role) {
        let (tenant_name, branch_name) = parse_user_name(branch_selector)?;
        let names = (tenant_name, branch_name.as_str(), role_name);
        let (branch, token, login) =
            Box::pin(authenticate_role(service, stream, client_ip, names)).await?;
        (branch, token, Some(login))
    } else {
        let TokenLogin { tenant_name, branch_name, token } =
            request_token(service, stream, client_ip, branch_selector, token_role).await?;
        let access = service.authenticator.authenticate(Some(&token), &tenant_name).await?;
        let (tenant_id, principal) = (access.tenant_id, access.principal);
        let key_id = service.authenticator.get_key(Some(&token))?.id;
        let token = (token, TokenIdentity { principal, key_id });
        (BranchAddress { tenant_id, principal, name: branch_name }, Some(token), None)
    };
    if is_replication {
        check_replication_access(branch.principal)?;
    }
    Ok(SessionRequest {
        branch,
        token,
        role_login,
        is_replication,
        is_pooled,
        must_publish_verifiers: false,
        password_source: None,
        must_apply_settings: false,
        client_ip: Some(client_ip),
        database,
        settings: parameters,
        forward_count: 0,
    })
}

/// In `options`, the server removes backslashes and reads `-` as `_`. It ignores a name's case.
fn mentions_verifier(text: &Bytes) -> bool {
    let letters = text.iter().filter(|byte| byte.is_ascii_alphabetic());
    String::from_iter(letters.map(|byte| char::from(byte.to_ascii_lowercase())))
        .contains("pageforkloginverifier")
}
