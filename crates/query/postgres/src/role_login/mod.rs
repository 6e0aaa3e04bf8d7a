//! Authenticates a tenant's own role by its password.
//!
//! The server's library copies each role's verifier to a file that is committed with the WAL; see
//! `crates/query/postgres-library/src/hooks/passwords.rs`. Any query node reads that file from the branch's
//! head, so a failed login needs no instance.
//!
//! Invariant: the backend compares the verifier that the client has matched with `pg_authid`, so an
//! outdated file or a reset during the login admits nobody.

mod failure_limit;
mod lookup_limit;
mod password_copy;
mod scram;

use std::{net::IpAddr, sync::Arc};

use bytes::Bytes;
use pagefork_auth::TenantGrant;
use pagefork_platform::Stream;
use pagefork_protocol::{
    passwords::{CheckPassword, PasswordOrigin, PasswordStatus},
    revocations::TokenIdentity,
    tenant::{Engine, Position, Principal},
};
use pagefork_store_client::BranchAddress;
use pagefork_types::{Error, ErrorCode, Result, TenantId, ensure, error};
use pagefork_volume::read_committed_files;
use quick_cache::sync::Cache;

pub use self::password_copy::copy_passwords;
use self::{
    failure_limit::FailureLimit,
    lookup_limit::LookupLimit,
    scram::{Exchange, Verifier, format_mechanisms},
};
use crate::{
    Service,
    password_origin::parse_password_origin,
    server::Role,
    session::route_session,
    session_request::{RoleLogin, SessionRequest},
    token_lease::{convert_to_password_error, create_password_error},
    wire::{self, encode_message, send_bytes},
};

const VERIFIER_DIRECTORY: &str = "pg_wal/pagefork.verifiers";
/// Exists while the directory matches `pg_authid`.
const MARKER_PATH: &str = "pg_wal/pagefork.verifiers.complete";
const MAX_KNOWN_SOURCE_COUNT: usize = 65_536;
const MAX_PUBLICATION_COUNT: usize = 8;
const SASL_CODE: u32 = 10;
const SASL_CONTINUE_CODE: u32 = 11;
const SASL_FINAL_CODE: u32 = 12;

pub struct RoleLogins {
    failure_limit: FailureLimit,
    lookup_limit: LookupLimit,
    /// The tenant name, role name and address of successful logins. `lookup_limit` exempts them.
    known_sources: Cache<(String, String, IpAddr), ()>,
    mock_secret: [u8; 32],
}

/// A password that is valid on a branch, unless its token is revoked.
struct Password {
    verifier: Bytes,
    origin: Option<PasswordOrigin>,
    status: PasswordStatus,
}

impl RoleLogins {
    pub fn new() -> Self {
        Self {
            failure_limit: FailureLimit::new(),
            lookup_limit: LookupLimit::new(),
            known_sources: Cache::new(MAX_KNOWN_SOURCE_COUNT),
            mock_secret: rand::random(),
        }
    }
}

/// Runs the SASL exchange, except for `AuthenticationOk`. A missing tenant, branch or role gives the
/// same error as a wrong password.
pub async fn authenticate_role(
    service: &Arc<Service>,
    stream: &mut Box<dyn Stream>,
    client_ip: IpAddr,
    (tenant_name, branch_name, role_name): (&str, &str, &str),
) -> Result<(BranchAddress, Option<(String, TokenIdentity)>, RoleLogin)> {
    let first_message = FirstMessage::request(service, stream).await?;

    let RoleLogins { failure_limit, lookup_limit, known_sources, mock_secret } =
        &service.role_logins;
    let source = (tenant_name.to_owned(), role_name.to_owned(), client_ip);
    let tenant_id = service.authenticator.get_cached_tenant_id(tenant_name);
    let is_known = || known_sources.get(&source).is_some();
    let lookup_permit = lookup_limit.acquire_permit(tenant_id, client_ip, is_known).await?;
    let lookup = service.authenticator.run_with_tenant_id(tenant_name, |tenant_id| async move {
        let branch =
            BranchAddress { tenant_id, principal: Principal::Admin, name: branch_name.into() };
        Ok(find_password(service, &branch, role_name).await?.map(|password| (branch, password)))
    });
    let account = match lookup.await {
        Err(Error { code: ErrorCode::TenantNotFound | ErrorCode::BranchNotFound, .. }) => None,
        result => result?,
    };
    let verifier =
        account.as_ref().and_then(|(_, it)| Verifier::parse(&it.verifier)).unwrap_or_else(|| {
            Verifier::create_mock(mock_secret, format!("{tenant_name}~{role_name}").as_bytes())
        });
    let (exchange, proof) = first_message.request_proof(stream, verifier).await?;
    let check_password = || exchange.verify_proof(&proof);
    let verifier_text = account.as_ref().map(|(_, it)| it.verifier.clone()).unwrap_or_default();
    let signature = failure_limit
        .run_attempt(tenant_name, role_name, verifier_text, client_ip, check_password)
        .await?;
    let (signature, (branch, password)) = signature.zip(account).ok_or_else(|| {
        error!(
            Unauthenticated,
            "password authentication failed for user {role_name:?} on branch {branch_name:?} of \
             tenant {tenant_name:?}"
        )
    })?;
    if password.status == PasswordStatus::Revoked {
        return Err(create_password_error(role_name));
    }
    let mut token = None;
    if let PasswordStatus::Valid(Some(identity)) = password.status {
        let result = create_session_token(service, identity, branch.tenant_id, tenant_name).await;
        token = Some((result.map_err(|it| convert_to_password_error(it, role_name))?, identity));
    }
    if let Some(permit) = lookup_permit {
        permit.refund_lookup();
        known_sources.insert(source, ());
    }
    send_challenge(stream, SASL_FINAL_CODE, &signature).await?;
    Ok((branch, token, RoleLogin { role_name: role_name.into(), verifier: password.verifier }))
}

/// Runs the SASL exchange, except for `AuthenticationOk`, and returns the token that begins with `unsigned_token`
/// if the client has it. A token cannot be guessed, so the limit of failures only bounds their CPU time.
pub async fn verify_token_proof(
    service: &Service,
    stream: &mut Box<dyn Stream>,
    client_ip: IpAddr,
    (tenant_name, unsigned_token): (&str, &str),
) -> Result<String> {
    let (authenticator, logins) = (&service.authenticator, &service.role_logins);
    let first_message = FirstMessage::request(service, stream).await?;
    let verifier = Verifier::create_mock(&logins.mock_secret, unsigned_token.as_bytes());
    let (mut exchange, proof) = first_message.request_proof(stream, verifier).await?;
    let tenant_id = authenticator.get_cached_tenant_id(tenant_name);
    let source = (tenant_name.to_owned(), unsigned_token.to_owned(), client_ip);
    let is_known = || logins.known_sources.get(&source).is_some();
    let lookup_permit = logins.lookup_limit.acquire_permit(tenant_id, client_ip, is_known).await?;
    authenticator.wait_for_keys(Some(&format!("{unsigned_token}."))).await?;
    let tokens = authenticator.get_signer().complete_token(unsigned_token);
    for token in tokens {
        exchange.set_password(&token);
        let Some(signature) = exchange.verify_proof(&proof)? else { continue };
        if let Some(permit) = lookup_permit {
            permit.refund_lookup();
            logins.known_sources.insert(source, ());
        }
        return send_challenge(stream, SASL_FINAL_CODE, &signature).await.map(|()| token);
    }
    Err(error!(Unauthenticated, "the password is not the valid token that the user name describes"))
}

/// A client's `SASLInitialResponse`.
struct FirstMessage {
    certificate_hash: Option<Vec<u8>>,
    mechanism: String,
    text: String,
}

impl FirstMessage {
    async fn request(service: &Service, stream: &mut Box<dyn Stream>) -> Result<Self> {
        let certificate_hash = service.certificate.as_ref().and_then(|it| it.get_channel_binding());
        send_challenge(stream, SASL_CODE, &format_mechanisms(certificate_hash.is_some())).await?;
        let response = read_response(stream).await?;
        let (mechanism, text) = parse_initial_response(&response)
            .ok_or_else(|| error!(InvalidArgument, "the SASLInitialResponse is malformed"))?;
        Ok(Self { certificate_hash, mechanism: mechanism.into(), text: text.into() })
    }

    /// Also returns the client's final message.
    async fn request_proof(
        self,
        stream: &mut Box<dyn Stream>,
        verifier: Verifier,
    ) -> Result<(Exchange, String)> {
        let (Self { certificate_hash, mechanism, text }, nonce) =
            (self, rand::random::<[u8; 18]>());
        let exchange =
            Exchange::begin(verifier, certificate_hash.as_deref(), &mechanism, &text, &nonce)?;
        send_challenge(stream, SASL_CONTINUE_CODE, &exchange.server_first_message).await?;
        Ok((exchange, String::from_utf8_lossy(&read_response(stream).await?).into_owned()))
    }
}

async fn find_password(
    service: &Arc<Service>,
    branch: &BranchAddress,
    role_name: &str,
) -> Result<Option<Password>> {
    let Some(file) = find_verifier(service, branch, role_name).await? else { return Ok(None) };
    let (verifier, origin_text) = split_verifier_file(&file);
    let verifier = file.slice_ref(verifier);
    let origin = match origin_text.map(parse_password_origin) {
        // A process without a client, such as autovacuum, has an empty origin.
        Some(None) => return Ok(None),
        origin => origin.flatten(),
    };
    let request =
        CheckPassword { tenant_id: branch.tenant_id, branch: branch.name.clone(), origin };
    let status = service.cluster.query_tenant(&request).await?;
    Ok((status != PasswordStatus::Protected).then_some(Password {
        verifier,
        origin: request.origin,
        status,
    }))
}

/// Returns a token that is revoked together with that of `identity`, and does not expire. No client
/// receives it. Fails with `Unauthenticated` if it is already revoked.
async fn create_session_token(
    service: &Service,
    TokenIdentity { principal, key_id }: TokenIdentity,
    tenant_id: TenantId,
    tenant_name: &str,
) -> Result<String> {
    let authenticator = &service.authenticator;
    if authenticator.get_signer().get_keys().is_unknown_key(key_id) {
        authenticator.read_current_keys().await?;
    }
    let grant = principal.get_token().map(|(token_id, scope)| TenantGrant {
        tenant_id,
        tenant_name: tenant_name.into(),
        token_id,
        scope,
        creators: principal.get_creators(),
        default_parent: None,
    });
    let token = authenticator.get_signer().sign_with_key(key_id, grant)?;
    authenticator.create_lease(&token, tenant_id, principal).confirm_not_revoked().await?;
    Ok(token)
}

/// Returns the verifier, and its origin unless an earlier release set the password.
fn split_verifier_file(file: &[u8]) -> (&[u8], Option<&[u8]>) {
    let mut fields = file.splitn(2, |&byte| byte == b' ');
    (fields.next().unwrap_or_default(), fields.next())
}

/// Returns the content of the role's file.
async fn find_verifier(
    service: &Arc<Service>,
    branch: &BranchAddress,
    role_name: &str,
) -> Result<Option<Bytes>> {
    if Role::ALL.iter().any(|role| role.get_name() == role_name) {
        return Ok(None);
    }
    let path = format!("{VERIFIER_DIRECTORY}/{}", hex::encode(role_name));
    for publication_count in 0..MAX_PUBLICATION_COUNT {
        let snapshot = service.client.open_snapshot(branch, Position::Head).await?;
        if snapshot.get_info().engine == Engine::Sqlite {
            return Ok(None);
        }
        let [marker, verifier] = read_committed_files(&snapshot, [MARKER_PATH, &path]).await?;
        // The next change to a role may have begun, and removed the file to write it again.
        let is_complete = || {
            verifier.as_deref().and_then(|it| Verifier::parse(split_verifier_file(it).0)).is_some()
        };
        if marker.is_some() || (publication_count > 0 && is_complete()) {
            return Ok(verifier);
        }
        // An earlier release wrote the branch, or its head is within the commit of a change to a role.
        let request = SessionRequest {
            must_publish_verifiers: true,
            ..SessionRequest::create_internal(branch.clone())
        };
        route_session(service, &request).await?;
    }
    Err(error!(
        Unavailable,
        "the branch's roles changed {MAX_PUBLICATION_COUNT} times during the login"
    ))
}

async fn send_challenge(stream: &mut Box<dyn Stream>, code: u32, text: &str) -> Result<()> {
    let body = [&code.to_be_bytes(), text.as_bytes()].concat();
    send_bytes(stream, &encode_message(b'R', &body)).await
}

async fn read_response(stream: &mut Box<dyn Stream>) -> Result<Bytes> {
    let (message_type, body) = wire::read_message(stream).await?;
    ensure!(message_type == wire::PASSWORD_MESSAGE, InvalidArgument, "expected a SASL response");
    Ok(body)
}

/// Returns the mechanism, and the message that follows its length.
fn parse_initial_response(body: &[u8]) -> Option<(&str, &str)> {
    let mechanism = std::ffi::CStr::from_bytes_until_nul(body).ok()?.to_str().ok()?;
    let (length, message) = body[mechanism.len() + 1..].split_first_chunk()?;
    let has_length = u32::from_be_bytes(*length) as usize == message.len();
    Some((mechanism, str::from_utf8(message).ok().filter(|_| has_length)?))
}
